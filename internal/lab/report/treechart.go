package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/forktree/forktree/internal/telemetry/plot"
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
	time    plot.Axis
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
	t.time = plot.LinearAxis(min(first, last), last, 8, instancesColumn+30, treeWidth-60)
	t.indent = min(22, 300/float64(max(t.depth, 1)))
	bottom := float64(treeTop + rowHeight*len(t.holders))

	var c plot.Canvas
	c.Heading(0, 16, title)
	c.Legend(treeWidth-16, 16,
		plot.Swatch{Name: "held it before", Colour: plot.Muted},
		plot.Swatch{Name: "full fork", Colour: plot.Blue},
		plot.Swatch{Name: "lazy fork", Colour: plot.Amber})
	c.Text(instancesColumn, treeTop-10, "end", plot.Muted, "instances")
	for row := 0; row < len(t.holders); row += 2 {
		c.Rect(0, float64(treeTop+row*rowHeight), treeWidth, rowHeight, "#f8f9fb", "")
	}
	if first <= last {
		for _, tick := range t.time.Ticks {
			c.Line(t.time.At(tick), treeTop-4, t.time.At(tick), bottom, plot.Rule, "")
			c.Text(t.time.At(tick), treeTop-10, "middle", plot.Muted, fmt.Sprintf("%.5g s", tick))
		}
	}
	for _, root := range t.roots {
		t.drawBranch(&c, root, 0)
	}
	return c.SVG(treeWidth, bottom+4, title)
}

// drawBranch draws a holder's row, and then those of its descendants.
func (t *treeChart) drawBranch(c *plot.Canvas, i, depth int) {
	h := t.holders[i]
	x, y := 12+t.indent*float64(depth), t.nextRow()
	t.rows++
	label := h.Node
	if t.members != nil {
		label = fmt.Sprintf("%s, %d nodes", h.Site, len(t.members[h.Site]))
	}
	c.Text(x+11, y+4, "start", plot.Ink, label)
	c.Text(instancesColumn, y+4, "end", plot.Ink, plot.Grouped(int64(h.Instances)))
	t.drawTransfers(c, t.transfers(h), y)

	for _, child := range t.children[i] {
		c.Printf(`<path d="M%.1f %.1fV%.1fh%.1f" fill="none" stroke="#a5adbb"/>`, x, y, t.nextRow(), t.indent)
		if t.holders[child].Site != h.Site {
			c.Line(x, t.nextRow(), x+t.indent, t.nextRow(), plot.Ink, `stroke-width="2"`)
		}
		t.drawBranch(c, child, depth+1)
	}
	c.Printf(`<circle cx="%.1f" cy="%.1f" r="5" fill="%s"/>`, x, y, modeColour(h))
}

// nextRow is the middle of the first row not yet drawn.
func (t *treeChart) nextRow() float64 { return treeTop + rowHeight*(float64(t.rows)+0.5) }

func (t *treeChart) drawTransfers(c *plot.Canvas, transfers []Holder, y float64) {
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
		from := t.time.At(h.StartS)
		c.Rect(from, y-height/2+each*float64(i), max(t.time.At(h.WholeS)-from, 2), each, modeColour(h), "")
		last, whole = max(last, h.StartS, h.WholeS), whole && h.WholeS > h.StartS
	}
	if whole {
		c.Text(t.time.At(last)+6, y+4, "start", plot.Muted, fmt.Sprintf("%.2f s", last-first))
	}
}

func modeColour(h Holder) string {
	switch {
	case h.Parent == "":
		return plot.Muted
	case h.Mode == "lazy":
		return plot.Amber
	}
	return plot.Blue
}
