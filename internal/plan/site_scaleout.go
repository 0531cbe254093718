package plan

import (
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/event"
)

// scaleOutLimit leaves a margin below the promised 30 s, for a change of planner.
const scaleOutLimit = 20 * time.Second

// trackScaleOut opens a scale-out when demand calls for more instances than are
// ready, and ends each one with a result.
func (s *survey) trackScaleOut() {
	ready := s.total(func(n *surveyed) int { return n.Ready })
	want := s.want
	if !s.policy.Automatic || !slices.ContainsFunc(s.members, (*surveyed).equipped) {
		want = 0 // the site's requests are served elsewhere
	}
	for _, n := range s.members {
		if echoed := n.ScaleOut; s.scaleOut == nil && echoed != nil && s.lastClosed == "" {
			s.scaleOut, s.openedAt = echoed, s.now-echoed.Age
		}
	}
	if s.scaleOut == nil {
		justFailed := want <= s.failedFor && s.now < s.failedAt+scaleOutLimit
		if want > ready && !justFailed {
			s.scaleOut, s.openedAt = &ScaleOut{ID: fmt.Sprintf("%s-%08x", s.site, s.random.Uint32()), Wanted: want}, s.now
			s.log(event.Event{Kind: event.ScaleOutBegan, Function: s.fn.Name, ScaleOut: s.scaleOut.ID, Wanted: want, Ready: ready})
		}
		return
	}
	open := ScaleOut{s.scaleOut.ID, s.scaleOut.Wanted, s.now - s.openedAt}
	result := event.Event{Kind: event.ScaleOutReady, Function: s.fn.Name, ScaleOut: open.ID, Wanted: open.Wanted, Ready: ready, Took: open.Age}
	switch {
	case s.now < s.doubtUntil && open.Age <= scaleOutLimit:
		s.scaleOut = &open
		return
	case ready >= open.Wanted:
	case ready >= want && want > 0:
		result.Wanted, result.Reason = want, "demand fell meanwhile"
	case want == 0 || open.Age > scaleOutLimit:
		result.Kind, result.Reason = event.ScaleOutFailed, s.obstacle(open.Wanted)
		s.failedFor, s.failedAt = want, s.now
	default:
		s.scaleOut = &open
		return
	}
	s.log(result)
	s.scaleOut, s.lastClosed = nil, open.ID
}

// stepDown ends the open scale-outs. Those of a planner that dies are taken
// over from its members' reports instead.
func (p *planner) stepDown(now time.Duration) {
	for _, fn := range p.functions {
		p.abandonScaleOut(now, fn.Name, "planning went back to "+p.Planner()+", which asks anew")
		p.member.function(fn.Name).order.ScaleOut = nil
	}
}

func (p *planner) abandonScaleOut(now time.Duration, function, why string) {
	if f := p.states[function]; f != nil && f.scaleOut != nil {
		p.log(event.Event{
			Kind: event.ScaleOutFailed, Function: function, ScaleOut: f.scaleOut.ID, Wanted: f.scaleOut.Wanted,
			Took: now - f.openedAt, Reason: why,
		})
	}
}

func (s *survey) obstacle(wanted int) string {
	if rights := s.total(func(n *surveyed) int { return n.Rights }); rights < wanted {
		return fmt.Sprintf("the function's quota is %d, and the site has %d of those rights", s.fn.Quota, rights)
	}
	if room := s.total(func(n *surveyed) int { return n.room }); room < wanted {
		return fmt.Sprintf("the site's reachable nodes have room for only %d", room)
	}
	for _, n := range s.members {
		if n.Refusal != "" {
			return n.name + ": " + n.Refusal
		}
	}
	if s.want == 0 {
		return "the demand ended first"
	}
	return "the image or the instances were not ready in time"
}
