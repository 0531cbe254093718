package agent

import (
	"maps"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/event"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// A site's members carry an open scale-out over to its next planner. That fails if the
// site has one node, or dies whole. So a node of another site hears of each one too.

// A testimony is a planner's side of that.
type testimony struct {
	witnesses map[string]time.Duration // until when each is told
	tellAt    time.Duration
}

// testify tells a witness as soon as a scale-out has begun or ended. It then repeats
// itself for as long as the witness could be waiting.
func (p *planner) testify(now time.Duration, events []event.Event) {
	t := &p.testimony
	for _, e := range events {
		if e.ScaleOut == "" {
			continue
		}
		if node := p.chooseWitness(); node != "" {
			t.witnesses[node] = now + tuning.WitnessWaits
		}
		t.tellAt = now
	}
	maps.DeleteFunc(t.witnesses, func(_ string, until time.Duration) bool { return now > until })
	if now < t.tellAt || len(t.witnesses) == 0 {
		return
	}
	t.tellAt = now + tuning.WitnessEvery
	openings := p.decisions.Openings()
	openings.Planner = p.born
	for _, node := range slices.Sorted(maps.Keys(t.witnesses)) {
		var via []string
		if node == p.uplink.Leader() {
			via = p.uplink.via()
		}
		p.send(now, node, &plan.Message{Openings: &openings}, via...)
	}
}

// chooseWitness takes the lead, or for the lead's own site the first other that answers.
func (p *planner) chooseWitness() string {
	if lead := p.uplink.Leader(); p.fleet.SiteOf(lead) != p.site {
		return lead
	}
	for _, site := range p.fleet.Sites() {
		if site != p.site && !slices.Contains(p.distances.unreachable, site) {
			return p.distances.contact(site)
		}
	}
	return ""
}

// A witness holds the scale-outs whose end it has not heard of, by ID.
type witness map[string]witnessed

type witnessed struct {
	node, function string
	planner        time.Duration
	wanted         int
	began          time.Duration
}

func (w witness) hear(now time.Duration, node string, told *plan.Openings) {
	maps.DeleteFunc(w, func(id string, s witnessed) bool {
		return s.node == node && s.planner == told.Planner && told.Open[s.function].ID != id || slices.Contains(told.Ended, id)
	})
	for function, open := range told.Open {
		w[open.ID] = witnessed{node, function, told.Planner, open.Wanted, now - max(0, open.Age)}
	}
}

// overdue fails the scale-outs that their own sites should have ended by now.
func (w witness) overdue(now time.Duration) (events []event.Event) {
	var ids []string
	for id, s := range w {
		if now > s.began+tuning.WitnessWaits {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	for _, id := range ids {
		s := w[id]
		events = append(events, event.Event{
			Kind: event.ScaleOutFailed, Function: s.function, ScaleOut: id, Wanted: s.wanted, Took: now - s.began,
			Reason: "its planner, " + s.node + ", stopped or was cut off before it told of a result",
		})
		delete(w, id)
	}
	return events
}
