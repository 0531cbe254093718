package check

import (
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/telemetry/event"
)

// ScaleOutLimit is the promised time to a result.
const ScaleOutLimit = 30 * time.Second

// reportAge is how old the nodes' reports behind a "ready" may be.
const reportAge = time.Second

// AutomaticScaleOuts sums up the scale-outs that nobody asked for.
type AutomaticScaleOuts struct {
	Count   int           `json:"count"`
	Failed  int           `json:"failed"` // including those that died with their node
	Longest time.Duration `json:"longest_ns"`
}

func judgeScaleOuts(h *History, v *Verdict) {
	for _, s := range h.ScaleOuts {
		flaw := scaleOutFlaw(s, v.Instances[s.Function], ScaleOutLimit)
		if flaw == "" && s.Outcome == "ready" && s.Ready < s.Wanted {
			flaw = fmt.Sprintf("was called ready with %d", s.Ready)
		}
		if flaw != "" {
			v.add(ScaleOutEnds, 1, "the request at %s for %d instances of %s %s", clock(s.Began), s.Wanted, s.Function, flaw)
		}
	}
	for _, a := range automaticScaleOuts(h) {
		judgeAutomatic(h, v, a)
	}
}

func scaleOutFlaw(s ScaleOut, census Census, limit time.Duration) string {
	switch took := s.Ended.Sub(s.Began); {
	case s.Outcome != "ready" && s.Outcome != "failed":
		return fmt.Sprintf("had no result after %v %s", took.Round(time.Millisecond), s.Reason)
	case took > limit:
		return fmt.Sprintf("took %v", took.Round(time.Millisecond))
	case s.Outcome == "failed" && s.Reason == "":
		return "failed without a reason"
	case s.Outcome == "ready":
		if seen := census.possiblyAlive(s.Began.Add(-reportAge), s.Ended); seen < s.Ready {
			return fmt.Sprintf("was called ready with %d at %s, but only %d processes were seen", s.Ready, clock(s.Ended), seen)
		}
	}
	return ""
}

type automatic struct {
	ScaleOut
	id, node string
}

// automaticScaleOuts pairs each beginning with its first result.
func automaticScaleOuts(h *History) []*automatic {
	var all []*automatic
	byID := map[[2]string]*automatic{}
	for _, n := range h.Events {
		e, key := n.Event, [2]string{n.Node, n.Event.ScaleOut}
		if e.Kind == event.ScaleOutBegan && byID[key] == nil {
			byID[key] = &automatic{ScaleOut{Function: e.Function, Wanted: e.Wanted, Began: e.Time}, e.ScaleOut, n.Node}
			all = append(all, byID[key])
		}
	}
	for _, n := range h.Events {
		e, a := n.Event, byID[[2]string{n.Node, n.Event.ScaleOut}]
		if a == nil || e.Kind == event.ScaleOutBegan || a.Outcome != "" {
			continue
		}
		a.Outcome, a.Ready, a.Reason, a.Ended = "ready", e.Ready, e.Reason, e.Time
		if e.Kind == event.ScaleOutFailed {
			a.Outcome = "failed"
		}
	}
	return all
}

// judgeAutomatic excuses a scale-out only if the node that ran it was killed or
// frozen: nobody is waiting for its result, and the next planner starts its own.
func judgeAutomatic(h *History, v *Verdict, a *automatic) {
	v.Automatic.Count++
	due, limit := a.Began.Add(ScaleOutLimit), ScaleOutLimit
	if a.Outcome == "" {
		if h.struck(a.node, a.Began, due, Kill, Pause) {
			v.Automatic.Failed++
			return
		}
		if h.Ended.Before(due) {
			return
		}
		a.Ended = h.Ended
	}
	took := a.Ended.Sub(a.Began)
	if h.struck(a.node, due, due, Pause) {
		limit = took
	}
	if a.Outcome != "ready" {
		v.Automatic.Failed++
	}
	v.Automatic.Longest = max(v.Automatic.Longest, took)
	if flaw := scaleOutFlaw(a.ScaleOut, v.Instances[a.Function], limit); flaw != "" {
		v.add(ScaleOutEnds, 1, "%s's automatic scale-out %s at %s, to %d instances of %s, %s", a.node, a.id, clock(a.Began), a.Wanted, a.Function, flaw)
	}
}
