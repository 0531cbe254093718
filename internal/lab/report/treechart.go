package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// maxNodeRows is the most nodes that are shown a row each at first sight. A
// larger tree is shown by site.
const maxNodeRows = 48

// A treeChart draws the fork tree as an outline, and beside each row the time
// in which its image arrived. Unlike a drawing of boxes and arrows it stays
// readable for both a long chain and a wide star, and it shows children
// receiving while their parents still are.
type treeChart struct {
	forest
	members map[string][]Holder // when a row is a site: its nodes
	time    axis
	indent  float64
	rows    int // drawn so far
}

const (
	treeWidth, treeTop, rowHeight = 1080, 56, 22
	instancesColumn               = 470 // where the counts end
)

func byStart(holders []Holder) []Holder {
	return slices.SortedStableFunc(slices.Values(holders), func(a, b Holder) int { return cmp.Compare(a.StartS, b.StartS) })
}

func nodeTree(holders []Holder) string {
	return (&treeChart{forest: newForest(byStart(holders))}).svg("Fork tree: who got the image from whom, and when")
}

// siteTree shows each site under the one that fed its first holder.
func siteTree(holders []Holder) string {
	siteOf := map[string]string{}
	for _, h := range holders {
		siteOf[h.Node] = h.Site
	}
	members := map[string][]Holder{}
	var sites []Holder
	for _, h := range byStart(holders) {
		if members[h.Site] = append(members[h.Site], h); len(members[h.Site]) == 1 {
			sites = append(sites, Holder{Node: h.Site, Site: h.Site, StartS: h.StartS})
		}
	}
	for i := range sites {
		site := &sites[i]
		entered := false
		for _, h := range members[site.Site] {
			site.Instances += h.Instances
			if !entered && siteOf[h.Parent] != h.Site {
				entered, site.Parent, site.Mode = true, siteOf[h.Parent], h.Mode
			}
		}
	}
	return (&treeChart{forest: newForest(sites), members: members}).svg("Fork tree by site: a stripe for each node")
}

// transfers returns the copies of the image that a row stands for.
func (t *treeChart) transfers(row Holder) []Holder {
	nodes := []Holder{row}
	if t.members != nil {
		nodes = slices.Clone(t.members[row.Site])
	}
	return slices.DeleteFunc(nodes, func(h Holder) bool { return h.Parent == "" || h.StartS < 0 })
}

func (t *treeChart) svg(title string) string {
	first, last := math.Inf(1), 0.0
	for _, row := range t.holders {
		for _, h := range t.transfers(row) {
			first, last = min(first, h.StartS), max(last, h.StartS, h.WholeS)
		}
	}
	t.time = linearAxis(min(first, last), last, 8, instancesColumn+30, treeWidth-60)
	t.indent = min(22, 300/float64(max(t.depth, 1)))
	bottom := float64(treeTop + rowHeight*len(t.holders))

	var c canvas
	c.heading(0, 16, title)
	c.legend(treeWidth-16, 16, swatch{"held it before", muted}, swatch{"full fork", blue}, swatch{"lazy fork", amber})
	c.text(instancesColumn, treeTop-10, "end", muted, "instances")
	for row := 0; row < len(t.holders); row += 2 {
		c.rect(0, float64(treeTop+row*rowHeight), treeWidth, rowHeight, "#f8f9fb", "")
	}
	if first <= last {
		for _, tick := range t.time.ticks {
			c.line(t.time.at(tick), treeTop-4, t.time.at(tick), bottom, rule, "")
			c.text(t.time.at(tick), treeTop-10, "middle", muted, fmt.Sprintf("%.5g s", tick))
		}
	}
	for _, root := range t.roots {
		t.drawBranch(&c, root, 0)
	}
	return c.svg(treeWidth, bottom+4, title)
}

// drawBranch draws a holder's row, and then those of its descendants.
func (t *treeChart) drawBranch(c *canvas, i, depth int) {
	h := t.holders[i]
	x, y := 12+t.indent*float64(depth), t.nextRow()
	t.rows++
	label := h.Node
	if t.members != nil {
		label = fmt.Sprintf("%s, %d nodes", h.Site, len(t.members[h.Site]))
	}
	c.text(x+11, y+4, "start", ink, label)
	c.text(instancesColumn, y+4, "end", ink, grouped(int64(h.Instances)))
	t.drawTransfers(c, t.transfers(h), y)

	for _, child := range t.children[i] {
		c.printf(`<path d="M%.1f %.1fV%.1fh%.1f" fill="none" stroke="#a5adbb"/>`, x, y, t.nextRow(), t.indent)
		if t.holders[child].Site != h.Site {
			c.line(x, t.nextRow(), x+t.indent, t.nextRow(), ink, `stroke-width="2"`)
		}
		t.drawBranch(c, child, depth+1)
	}
	c.printf(`<circle cx="%.1f" cy="%.1f" r="5" fill="%s"/>`, x, y, modeColour(h))
}

// nextRow is the middle of the first row not yet drawn.
func (t *treeChart) nextRow() float64 { return treeTop + rowHeight*(float64(t.rows)+0.5) }

func (t *treeChart) drawTransfers(c *canvas, transfers []Holder, y float64) {
	if len(transfers) == 0 {
		return
	}
	height := 12.0
	if t.members != nil {
		height = 18
	}
	each := height / float64(len(transfers))
	first, last, whole := transfers[0].StartS, 0.0, true
	for i, h := range transfers {
		from := t.time.at(h.StartS)
		c.rect(from, y-height/2+each*float64(i), max(t.time.at(h.WholeS)-from, 2), each, modeColour(h), "")
		last, whole = max(last, h.StartS, h.WholeS), whole && h.WholeS > h.StartS
	}
	if whole {
		c.text(t.time.at(last)+6, y+4, "start", muted, fmt.Sprintf("%.2f s", last-first))
	}
}

func modeColour(h Holder) string {
	switch {
	case h.Parent == "":
		return muted
	case h.Mode == "lazy":
		return amber
	}
	return blue
}
