package agent

import (
	"maps"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A site's members carry an open scale-out over to its next planner. That fails if the
// site has one node, or dies whole. So a few nodes of other sites hear of each one too.

// A testimony is a planner's side of that.
type testimony struct {
	witnesses map[string]time.Duration // until when each is told
	chosen    []string                 // the latest, in the order in which they would report
	tellAt    time.Duration
}

// testify tells the witnesses as soon as a scale-out has begun or ended. It then repeats
// itself for as long as they could be waiting.
func (p *planner) testify(now time.Duration, events []event.Event) {
	t := &p.testimony
	for _, e := range events {
		if e.ScaleOut == "" {
			continue
		}
		t.chosen = p.chooseWitnesses()
		for _, node := range t.chosen {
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
	openings.Planner, openings.Witnesses = p.born, t.chosen
	for _, node := range slices.Sorted(maps.Keys(t.witnesses)) {
		var via []string
		if node == p.uplink.Leader() {
			via = p.uplink.via()
		}
		p.send(now, node, &plan.Message{Openings: &openings}, via...)
	}
}

// chooseWitnesses takes the lead first, unless that has too much to do already, and then one node of each site that
// follows this one and answers. So no planner is the witness of more than a few.
func (p *planner) chooseWitnesses() (nodes []string) {
	lead, sites := p.uplink.Leader(), p.fleet.Sites()
	if p.fleet.SiteOf(lead) != p.site && p.reporting.tempo.messages <= tuning.FleetPeriod {
		nodes = append(nodes, lead)
	}
	own := slices.Index(sites, p.site)
	for _, site := range slices.Concat(sites[own+1:], sites[:own]) {
		if len(nodes) < tuning.Witnesses && site != p.fleet.SiteOf(lead) && !slices.Contains(p.distances.unreachable, site) {
			nodes = append(nodes, p.distances.contact(site))
		}
	}
	return nodes
}

// A witness holds the scale-outs whose end it has not heard of, by ID.
type witness map[string]witnessed

type witnessed struct {
	node, function string
	planner        time.Duration
	wanted         int
	began, due     time.Duration
	witnesses      []string
}

// hearOpenings takes a planner's word, or another witness's that something has ended.
func (a *Agent) hearOpenings(now time.Duration, node string, told *plan.Openings) {
	for _, id := range told.Ended {
		if s, known := a.witness[id]; known && s.node != node && !told.Hearsay {
			a.settle(now, id) // a later planner may have chosen other witnesses
		}
		delete(a.witness, id)
	}
	if told.Hearsay {
		return
	}
	maps.DeleteFunc(a.witness, func(id string, s witnessed) bool {
		return s.node == node && s.planner == told.Planner && told.Open[s.function].ID != id
	})
	turn := time.Duration(min(max(0, slices.Index(told.Witnesses, a.self)), tuning.Witnesses-1))
	for function, open := range told.Open {
		began := now - max(0, open.Age)
		a.witness[open.ID] = witnessed{node, function, told.Planner, open.Wanted, began, began + tuning.WitnessWaits + turn*tuning.WitnessTurn, told.Witnesses}
	}
}

// settle tells the other witnesses that a scale-out has its result.
func (a *Agent) settle(now time.Duration, id string) {
	others := plan.Distinct(a.witness[id].witnesses, a.self)
	delete(a.witness, id)
	for _, node := range others {
		a.send(now, node, &plan.Message{Openings: &plan.Openings{Ended: []string{id}, Hearsay: true}})
	}
}

// failOverdue fails the scale-outs that their own sites, or an earlier witness, should have ended by now.
func (a *Agent) failOverdue(now time.Duration) {
	for _, id := range slices.Sorted(maps.Keys(a.witness)) {
		if s := a.witness[id]; now > s.due {
			a.log([]event.Event{{
				Kind: event.ScaleOutFailed, Function: s.function, ScaleOut: id, Wanted: s.wanted, Took: now - s.began,
				Reason: "its planner, " + s.node + ", stopped or was cut off before it told of a result",
			}})
			a.settle(now, id)
		}
	}
}
