package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// recovery is how long after a fault a node may still be passed over as the
// second site's holder.
const recovery = 10 * time.Second

// A claim is a moment at which the system said that a snapshot was published.
type claim struct {
	snapshot string
	at       time.Time
	how      string
}

// judgeCopies checks the disks against every claim, and at the end of the run.
func judgeCopies(h *History, v *Verdict) {
	for _, c := range claims(h) {
		holders := h.holders(c.snapshot, c.at)
		switch {
		case len(holders) < 2:
			v.add(PublishedTwice, 1, "%s snapshot %s at %s, when the nodes with an intact copy were %v%s",
				c.how, short(c.snapshot), clock(c.at), holders, h.describeCopies(c.snapshot))
		case h.secondSiteMissed(c, holders):
			v.add(PublishedTwice, 1, "%s snapshot %s at %s, when its copies %v were all in one site though another was up",
				c.how, short(c.snapshot), clock(c.at), holders)
		}
	}
	for _, f := range h.Config.Functions {
		snapshot := h.lastSnapshot(f.Name)
		var holders []string
		for _, c := range h.Copies {
			if c.Snapshot == snapshot && c.Until.IsZero() && c.Defect == "" {
				holders = append(holders, c.Node)
			}
		}
		if snapshot != "" && len(holders) < 2 {
			v.add(PublishedTwice, 1, "when the run ended, the nodes with an intact copy of %s's snapshot %s were %v%s",
				f.Name, short(snapshot), holders, h.describeCopies(snapshot))
		}
	}
}

// claims returns the earliest claim about each snapshot, in order of time.
func claims(h *History) []claim {
	first := map[string]claim{}
	note := func(c claim) {
		if earlier, seen := first[c.snapshot]; c.snapshot != "" && (!seen || c.at.Before(earlier.at)) {
			first[c.snapshot] = c
		}
	}
	for _, d := range h.Deploys {
		note(claim{d.Snapshot, d.Ended, "a deploy returned"})
	}
	for _, r := range h.Reads {
		note(claim{r.Snapshot, r.Ended, r.Node + " showed"})
	}
	for _, s := range h.Served {
		note(claim{s.Snapshot, s.First, "an answer came from"})
	}
	return slices.SortedFunc(maps.Values(first), func(a, b claim) int { return a.at.Compare(b.at) })
}

// holders returns the nodes that had an intact copy at a moment, or would have
// but for a fault that damaged their disk after the copy was made.
func (h *History) holders(snapshot string, at time.Time) []string {
	var nodes []string
	for _, c := range h.Copies {
		if c.Snapshot != snapshot || c.From.After(at) || slices.Contains(nodes, c.Node) {
			continue
		}
		intact := c.Defect == "" && (c.Until.IsZero() || c.Until.After(at))
		damaged := !c.Until.IsZero() && slices.ContainsFunc(h.Faults, func(f Fault) bool {
			// The change is noticed a scan later, perhaps after the fault's end.
			return f.DiskDamaged && f.hit(c.Node, c.Until.Add(-time.Second), c.Until)
		})
		if intact || damaged {
			nodes = append(nodes, c.Node)
		}
	}
	return nodes
}

// secondSiteMissed reports whether all holders are in one site, although one of
// them and a node elsewhere were healthy throughout the deploy.
func (h *History) secondSiteMissed(c claim, holders []string) bool {
	from := c.at
	for _, d := range h.deploysOf(c.snapshot) {
		if d.Began.Before(from) {
			from = d.Began
		}
	}
	healthy := func(n Node) bool {
		return !h.struck(n.Name, from.Add(-recovery), c.at, Kill, Pause, Partition, SlowLink, Stop)
	}
	var holding []Node
	for _, n := range h.Config.Nodes {
		if slices.Contains(holders, n.Name) {
			holding = append(holding, n)
		}
	}
	elsewhere := func(n Node) bool { return n.Site != holding[0].Site }
	return slices.ContainsFunc(holding, healthy) && !slices.ContainsFunc(holding, elsewhere) &&
		slices.ContainsFunc(h.Config.Nodes, func(n Node) bool { return elsewhere(n) && healthy(n) })
}

// lastSnapshot returns the function's snapshot at the end, or "". Of two deploys
// at once either may have won, so a read made after all of them decides.
// Without one it is the snapshot that was the last to appear.
func (h *History) lastSnapshot(function string) string {
	for _, r := range slices.Backward(readsInOrder(h)) {
		later := func(d Deploy) bool { return d.Function == function && d.Ended.After(r.Began) }
		if r.Function == function && !r.Cached && !slices.ContainsFunc(h.Deploys, later) {
			return r.Snapshot
		}
	}
	functionOf := h.functionsBySnapshot()
	for _, c := range slices.Backward(claims(h)) {
		if functionOf[c.snapshot] == function {
			return c.snapshot
		}
	}
	return ""
}

func (h *History) functionsBySnapshot() map[string]string {
	functionOf := map[string]string{}
	for _, s := range h.Served {
		functionOf[s.Snapshot] = s.Function
	}
	for _, r := range h.Reads {
		functionOf[r.Snapshot] = r.Function
	}
	for _, d := range h.Deploys {
		functionOf[d.Snapshot] = d.Function
	}
	return functionOf
}

func (h *History) describeCopies(snapshot string) string {
	var text strings.Builder
	for _, c := range h.Copies {
		if c.Snapshot != snapshot {
			continue
		}
		fmt.Fprintf(&text, "; %s had a file from %s", c.Node, clock(c.From))
		if !c.Until.IsZero() {
			fmt.Fprintf(&text, " until %s", clock(c.Until))
		}
		if c.Defect != "" {
			fmt.Fprintf(&text, " (%s)", c.Defect)
		}
	}
	return text.String()
}
