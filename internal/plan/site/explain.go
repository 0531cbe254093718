package site

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/telemetry/event"
)

const (
	// explainEvery keeps a ramp's allotments from pushing other events out of the log.
	explainEvery = time.Second
	// explainedFunctions is the most that one event lists.
	explainedFunctions = 8
)

// crowdedOut says that the function would have more room, if it were not for others.
func (s *survey) crowdedOut() bool { return s.want < s.unbounded }

// needs is the claim's Need, were it not that rights leave a site where they have no room.
func (s *survey) needs() int { return max(s.claim.Need, min(s.claim.Urgent, s.fn.Quota)) }

// explainAllotment logs how the room is divided, while the function is short of it or it is changing hands.
func (s *survey) explainAllotment(all []*survey) {
	c, state := &s.claim, &s.claims
	most, room, moving := 0, 0, false
	for _, n := range s.members {
		place := c.Places[n.index]
		most, room = most+place.Most, room+n.room
		moving = moving || place.Allotted < n.Live || place.Allotted > max(n.Live, n.vacant)
	}
	now := [2]int{s.needs(), c.Total()}
	short := room < min(s.needs(), most) || s.confined() && s.needs() >= most
	if !moving && !short || now == state.logged || state.loggedAt != 0 && s.Now < state.loggedAt+explainEvery {
		return
	}
	state.logged, state.loggedAt = now, s.Now

	listed := slices.DeleteFunc(slices.Clone(all), func(other *survey) bool { return other == s || other.claim.Total() == 0 })
	slices.SortStableFunc(listed, func(a, b *survey) int { return cmp.Compare(b.claim.Total(), a.claim.Total()) })
	var parts []string
	for _, other := range slices.Insert(listed[:min(len(listed), explainedFunctions-1)], 0, s) {
		parts = append(parts, other.describeClaim())
	}
	s.log(event.Event{
		Kind: event.Allotted, Function: s.fn.Name, Wanted: s.needs(), Ready: c.Total(), Reason: strings.Join(parts, "; "),
		Why: &event.Why{Planner: s.Self, Need: "site " + s.Site + " is short of room or memory"},
	})
}

func (s *survey) describeClaim() string {
	text := fmt.Sprintf("%s has priority %d, runs %d, needs %d and gets %d", s.fn.Name, s.fn.Priority, s.live(), s.needs(), s.claim.Total())
	if s.plan.Min > 0 {
		text += fmt.Sprintf(", with a minimum of %d", s.plan.Min)
	}
	if s.hold.Instances > 0 && s.claim.Held > s.plan.Min {
		text += fmt.Sprintf(", with a hold of %d", s.claim.Held)
	}
	if s.confined() {
		text += ", and leaves room to higher priorities as it is slow to end"
	}
	return text
}
