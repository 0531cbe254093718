package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/telemetry/plot"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// NodeWork is what one node did in the scored window, and what it had to do it with.
type NodeWork struct {
	Machine string   `json:"machine,omitempty"`
	Roles   []string `json:"roles,omitempty"`

	Entered   float64 `json:"entered"` // requests
	Forwarded float64 `json:"forwarded"`
	Executed  float64 `json:"executed"`

	CPUSeconds    float64 `json:"cpu_s"`        // with its instances
	QueuedSeconds float64 `json:"queued_s"`     // its own threads' wait for a core
	Cores         float64 `json:"cores"`        // that it may use; on one machine, all nodes share them
	WithheldPct   float64 `json:"withheld_pct"` // of its cores' time, by their host
}

// A node stands out when it is so far from the typical one.
const (
	starvedFactor, moreWorkFactor = 2, 1.5
	leastWithheldPct              = 10
	leastQueuedShare              = 0.25 // of the window
)

// The reasons for which a node may lag, in the order in which they are looked for.
const (
	byFault  = "a fault"
	starved  = "starved"
	moreWork = "more work"
	waiting  = "waiting"
)

// typicalWork is the median of each figure, over the nodes that stayed up.
func typicalWork(nodes map[string]NodeWork, outages Outages) NodeWork {
	middle := func(figure func(NodeWork) float64) float64 {
		var values []float64
		for node, w := range nodes {
			if len(outages[node]) == 0 {
				values = append(values, figure(w))
			}
		}
		return quantile(values, 0.5)
	}
	return NodeWork{
		Entered:       middle(func(w NodeWork) float64 { return w.Entered }),
		Forwarded:     middle(func(w NodeWork) float64 { return w.Forwarded }),
		Executed:      middle(func(w NodeWork) float64 { return w.Executed }),
		CPUSeconds:    middle(func(w NodeWork) float64 { return w.CPUSeconds }),
		QueuedSeconds: middle(func(w NodeWork) float64 { return w.QueuedSeconds }),
		WithheldPct:   middle(func(w NodeWork) float64 { return w.WithheldPct }),
	}
}

// whyBehind names the first way in which a node differs from the typical one. One that does not was held up by others.
// A fault counts only if it came by doneS.
func (t *timeTable) whyBehind(node string, doneS float64) (reason, detail string) {
	site, _, _ := strings.Cut(node, "-")
	for _, e := range t.r.Events {
		if atS := e.AtS - t.r.ScoreS[0]; atS <= doneS && (slices.Contains(e.Hit, node) || slices.Contains(e.Hit, site)) {
			if detail = fmt.Sprintf("%s at %.1f s", e.Do, atS); scenario.Action(e.Do) == scenario.Starve {
				return starved, detail
			}
			return byFault, detail
		}
	}
	w, usual := t.o.Time.Nodes[node], t.typical
	switch {
	case w.WithheldPct > max(leastWithheldPct, starvedFactor*usual.WithheldPct):
		return starved, "by its host"
	case w.CPUSeconds > moreWorkFactor*usual.CPUSeconds:
		return moreWork, strings.Join(w.Roles, ", ")
	case w.QueuedSeconds > max(leastQueuedShare*t.windowS(), starvedFactor*usual.QueuedSeconds):
		return starved, "by its neighbours"
	case w.QueuedSeconds > max(t.windowS(), starvedFactor*w.CPUSeconds):
		return starved, "as most nodes were"
	}
	for _, f := range t.shown {
		for _, h := range t.r.Functions[f.Name].copies() {
			if h.Node == node {
				return waiting, "for an image from " + h.Parent + ", and then for rights or buyers"
			}
		}
	}
	return waiting, "for buyers, rights or other nodes"
}

// writeStragglers counts the nodes by why they were behind, and shows the first few beside the typical node.
func (t *timeTable) writeStragglers(nodes []string, doneS map[string]float64, column string, figure func(node string) string) {
	counts := map[string]int{}
	why := func(node string) (reason, detail string) {
		if at, known := doneS[node]; known {
			return t.whyBehind(node, at)
		}
		return t.whyBehind(node, unfinished)
	}
	for _, node := range nodes {
		reason, _ := why(node)
		counts[reason]++
	}
	var reasons []string
	for _, reason := range largestFirst(counts) {
		reasons = append(reasons, fmt.Sprintf("%s, %d", reason, counts[reason]))
	}
	t.say("Nodes by reason: %s.", strings.Join(reasons, "; "))
	t.table("Node", column, "Why", "Entered", "Forwarded", "Ran", "CPU, s", "Waited for a core, s", "Withheld")
	row := func(name, figure, why string, w NodeWork) {
		t.row(name, figure, why, plot.Grouped(int64(w.Entered)), percent(w.Forwarded, w.Entered), plot.Grouped(int64(w.Executed)),
			fmt.Sprintf("%.1f", w.CPUSeconds), fmt.Sprintf("%.1f", w.QueuedSeconds), plot.Percent(w.WithheldPct))
	}
	for _, node := range nodes[:min(len(nodes), mostRows)] {
		name, w := node, t.o.Time.Nodes[node]
		if w.Machine != "" {
			name += " on " + w.Machine
		}
		reason, detail := why(node)
		row(name, figure(node), strings.TrimSuffix(reason+": "+detail, ": "), w)
	}
	row("The median node", "", "", t.typical)
}

func percent[N int64 | float64](part, whole N) string {
	return plot.Percent(100 * score.Ratio(float64(part), float64(whole)))
}
