package site

import (
	"fmt"
	"slices"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// trackScaleOut opens a scale-out when demand calls for more instances than are
// ready, and ends each one with a result.
func (s *survey) trackScaleOut() {
	want := s.want
	if !s.policy.Automatic() || !slices.ContainsFunc(s.members, (*surveyed).equipped) {
		want = 0 // the site's requests are served elsewhere
	}
	if s.Draining {
		want = 0 // so that no scale-out is left without a result
	}
	for _, n := range s.members {
		if echoed := n.ScaleOut; s.scaleOut == nil && echoed != nil && s.lastClosed == "" {
			s.scaleOut, s.openedAt = echoed, s.Now-echoed.Age
		}
	}
	if s.scaleOut == nil {
		ready := s.total(func(n *surveyed) int { return n.Ready })
		justFailed := want <= s.failedFor && s.Now < s.failedAt+tuning.ScaleOutLimit
		if want > ready && !justFailed {
			s.scaleOut, s.openedAt = &plan.ScaleOut{ID: fmt.Sprintf("%s-%08x", s.Site, s.random.Uint32()), Wanted: want}, s.Now
			s.log(event.Event{Kind: event.ScaleOutBegan, Function: s.fn.Name, ScaleOut: s.scaleOut.ID, Wanted: want, Ready: ready})
		}
		return
	}
	open := plan.ScaleOut{ID: s.scaleOut.ID, Wanted: s.scaleOut.Wanted, Age: s.Now - s.openedAt}
	// A partition can hold a report back for any time. Only its echo shows that it
	// was written after the scale-out began.
	ready := s.total(func(n *surveyed) int { return n.Ready * btoi(n.ScaleOut != nil && n.ScaleOut.ID == open.ID) })
	result := event.Event{Kind: event.ScaleOutReady, Function: s.fn.Name, ScaleOut: open.ID, Wanted: open.Wanted, Ready: ready, Took: open.Age}
	switch {
	case s.Doubtful && open.Age <= tuning.ScaleOutLimit:
		s.scaleOut = &open
		return
	case ready >= open.Wanted:
	case ready >= want && want > 0:
		result.Reason = "demand fell meanwhile; " + s.obstacle(open.Wanted)
	case want == 0 || open.Age > tuning.ScaleOutLimit:
		result.Kind, result.Reason = event.ScaleOutFailed, s.obstacle(open.Wanted)
		s.failedFor, s.failedAt = want, s.Now
	default:
		s.scaleOut = &open
		return
	}
	s.log(result)
	s.scaleOut, s.lastClosed = nil, open.ID
}

// Openings returns the scale-outs that are open, and each function's last that is not.
func (p *Planner) Openings() (o plan.Openings) {
	o.Open = map[string]plan.ScaleOut{}
	for name, f := range p.states {
		if f.scaleOut != nil {
			o.Open[name] = *f.scaleOut
		}
		if f.lastClosed != "" {
			o.Ended = append(o.Ended, f.lastClosed)
		}
	}
	slices.Sort(o.Ended)
	return o
}

func (s *survey) obstacle(wanted int) string {
	if s.Draining {
		return "its planner is draining, and the next asks anew"
	}
	if rights := s.total(func(n *surveyed) int { return n.Rights }); rights < wanted {
		return fmt.Sprintf("the function's quota is %d, and the site has %d of those rights", s.fn.Quota, rights)
	}
	if room := s.total(func(n *surveyed) int { return n.room }); room < wanted && s.crowdedOut() {
		return fmt.Sprintf("the site's reachable nodes have room for only %d beside other functions; see `priority`", room)
	} else if room < wanted {
		return fmt.Sprintf("the site's reachable nodes have room for only %d", room)
	}
	for _, n := range s.members {
		if n.Refusal != "" {
			return n.Name + ": " + n.Refusal
		}
	}
	if s.want == 0 {
		return "the demand ended first"
	}
	if starting := s.total(func(n *surveyed) int { return n.Live - n.Ready }); starting > 0 && s.startsSlowly() {
		return plan.StillStarting(starting)
	}
	return "the image or the instances were not ready in time"
}
