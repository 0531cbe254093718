package report

import (
	"cmp"
	"slices"
)

// writeLastCopies gives the last images' own accounts of their copies, beside the median one's.
func (t *timeTable) writeLastCopies() {
	if len(t.shown) == 0 {
		return
	}
	copies := slices.DeleteFunc(t.r.Functions[t.shown[0].Name].copies(), func(h Holder) bool { return h.Fed == "" })
	if len(copies) == 0 {
		return
	}
	slices.SortFunc(copies, func(a, b Holder) int { return cmp.Compare(b.WholeS, a.WholeS) })
	t.say("## The last images")
	t.table("Node", "Began", "Withheld", "Its copy")
	row := func(name string, h Holder) {
		t.row(name, t.moment(max(0, h.StartS-t.r.ScoreS[0])), percent(t.o.Time.Nodes[h.Node].WithheldPct, 100), h.Fed)
	}
	for _, h := range copies[:min(len(copies)/2, mostRows)] {
		row(h.Node, h)
	}
	row("The median, "+copies[len(copies)/2].Node, copies[len(copies)/2])
}
