package sim

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/fault"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	chunked "github.com/forktree/forktree/internal/memory/snapshot"
	rules "github.com/forktree/forktree/internal/plan/node"
)

// fire carries out the scenario's event at an index.
func (w *world) fire(index int) {
	e := w.Scenario.Events[index]
	done := report.Event{AtS: report.Seconds(e.At), ForS: e.For.Seconds(), Do: string(e.Do), Target: e.Function}
	switch e.Do {
	case scenario.Scale:
		w.scaleEvent(e)
	case scenario.SlowHost, scenario.FailInstances:
		w.functions[w.Scenario.FunctionIndex(e.Function)].troubles.Begin(w.now, e)
	case scenario.Publish:
		w.publish(w.functions[w.Scenario.FunctionIndex(e.Function)], e.Warmed)
	default:
		var victims []fault.Victim
		victims, done.Note = w.chooseVictims(index, e)
		if done.Target = string(e.Target); done.Note != "" {
			w.note("%s of %s at %v: %s", e.Do, e.Target, e.At, done.Note)
		}
		for _, v := range victims {
			done.Hit = append(done.Hit, v.Name)
			if mend := w.hit(e, v); e.For > 0 {
				w.unfinished++
				w.after(e.For, func() { mend(); w.unfinished-- })
			}
		}
	}
	w.seen.Events = append(w.seen.Events, done)
}

func (w *world) chooseVictims(index int, e scenario.Event) (victims []fault.Victim, note string) {
	fleet := w.describe()
	if !w.Costs.FleetRun || e.Target != scenario.BusiestParent {
		return fault.Choose(fleet, e.Target, e.Count, w.Scenario.EventRand(index))
	}
	for _, s := range w.sites {
		parents := slices.DeleteFunc(slices.Clone(fleet.Nodes), func(n fault.Node) bool { return n.Site != s.name || n.Children == 0 })
		for i := range parents {
			parents[i].Copies = nil // a machine knows nothing of other sites' copies, so none is spared
		}
		busiest, _ := fault.Choose(fault.Fleet{Nodes: parents}, e.Target, fault.DealtTo(s.index, len(w.sites), e.Count), nil)
		victims = append(victims, busiest...)
	}
	return victims, ""
}

func (w *world) hit(e scenario.Event, v fault.Victim) (mend func()) {
	if v.Kind == fault.OneInstance {
		return w.named[v.Nodes[0]].node.hitInstance(e, v.Name)
	}
	var wire *link
	var machines []*machine
	if v.Kind == fault.OneNode {
		wire, machines = &w.named[v.Name].link, []*machine{w.named[v.Name]}
	} else {
		s := w.sites[slices.IndexFunc(w.sites, func(s *site) bool { return s.name == v.Name })]
		wire, machines = &s.link, s.machines
	}
	switch e.Do {
	case scenario.Partition:
		return w.cutOff(machines, e.OneWay)
	case scenario.SlowLink:
		wire.slowed = append(wire.slowed, e.Mbit)
		wire.setRate()
		return func() {
			at := slices.Index(wire.slowed, e.Mbit)
			wire.slowed = slices.Delete(wire.slowed, at, at+1)
			wire.setRate()
		}
	}
	var menders []func()
	for _, name := range v.Nodes {
		menders = append(menders, w.named[name].node.hitNode(e))
	}
	return func() {
		for _, mend := range menders {
			mend()
		}
	}
}

func (w *world) cutOff(machines []*machine, oneWay bool) (mend func()) {
	p := &partition{inside: map[*machine]bool{}, oneWay: oneWay}
	for _, m := range machines {
		p.inside[m] = true
	}
	w.partitions = append(w.partitions, p)
	w.watchMesh()
	return func() {
		w.partitions = slices.DeleteFunc(w.partitions, func(other *partition) bool { return other == p })
	}
}

func (n *node) hitNode(e scenario.Event) (mend func()) {
	switch e.Do {
	case scenario.Pause:
		n.pause()
		return func() {
			if n.dead { // it has been fenced
				n.restart(n.machine)
			}
			n.resume()
		}
	case scenario.Stop:
		return n.stop()
	case scenario.Starve:
		return n.starve(n.machine, e.Cores)
	case scenario.StaleHeat:
		n.staleHeat++
		return func() { n.staleHeat-- }
	case scenario.FillSlots:
		n.slotsFilled++
		return func() { n.slotsFilled-- }
	}
	n.kill()
	return func() {
		if e.DamagesDisk() {
			n.cached = nil
		}
		if e.DamagesDisk() && len(n.stored) > 0 {
			n.stored = nil
			for _, f := range n.functions {
				n.repair(f)
			}
		}
		n.restart(n.machine)
	}
}

// restart starts a node as soon as it can catch up with the ledger, or after a
// second with most other nodes. A voter helps to make the quorum that it needs.
func (w *world) restart(m *machine) {
	w.unfinished++
	w.after(w.Costs.Restart, func() {
		began := w.now
		w.every(ledgerPoll, nil, func() bool {
			unconfirmed := !w.reachesLedger(m) && !slices.Contains(w.ledger.voters, m)
			if unconfirmed && (w.now < began+time.Second || !w.reachesMost(m)) {
				return true
			}
			w.unfinished--
			w.start(m, unconfirmed)
			w.stageAll()
			return false
		})
	})
}

func (w *world) reachesMost(m *machine) bool {
	answers, others := 0, 0
	for _, other := range w.machines {
		if other.running() && w.joined(m, other) {
			answers++
		}
		if other != m && !other.fenced {
			others++
		}
	}
	return answers > 0 && 2*answers >= others
}

func (n *node) hitInstance(e scenario.Event, id string) (mend func()) {
	for _, d := range n.deployments {
		for _, in := range d.instances {
			if in.id == id && e.Do == scenario.Kill {
				in.die("its process died", instanceFailed)
			} else if in.id == id {
				in.frozen = true
				return in.thaw
			}
		}
	}
	return func() {}
}

// describe shows the fleet to package fault.
func (w *world) describe() (fleet fault.Fleet) {
	for _, s := range w.sites {
		fleet.Sites = append(fleet.Sites, s.name)
	}
	for _, m := range w.machines {
		seen := fault.Node{
			Name: m.name, Site: m.site.name, Down: !m.running() || m.node.phase > rules.InService,
			BytesSent: int64(m.sentBytes), LeadsEtcd: m == w.ledger.leader,
			Votes:  slices.Contains(w.ledger.voters, m),
			CutOff: slices.ContainsFunc(w.partitions, func(p *partition) bool { return p.inside[m] }),
		}
		for _, f := range w.functions {
			if m.stores(f.published) {
				seen.Publisher = true
				seen.Copies = append(seen.Copies, fault.Copy{Snapshot: f.published.id, Whole: true, Total: f.published.chunks})
			}
		}
		if m.node != nil {
			m.node.describeProcess(&seen)
		}
		fleet.Nodes = append(fleet.Nodes, seen)
	}
	return fleet
}

func (n *node) describeProcess(seen *fault.Node) {
	seen.Planner = n.agent.Planner()
	children := map[*node]bool{}
	for _, s := range n.served {
		if s.sending {
			children[s.image.node] = true
		}
	}
	seen.Children = len(children)
	for _, img := range n.images {
		held := fault.Copy{Snapshot: img.snapshot.id, Whole: img.whole, Total: img.snapshot.chunks}
		if !img.whole {
			held.Chunks = chunked.NewBitmap(held.Total)
			for i := range held.Total {
				if img.has(i / runChunks) {
					held.Chunks.Set(i)
				}
			}
		}
		seen.Copies = append(seen.Copies, held)
	}
	for _, d := range n.deployments {
		seen.Rights += d.core.Purse.Held()
		for _, in := range d.instances {
			if !in.killed && !in.frozen {
				seen.Instances = append(seen.Instances, in.id)
			}
		}
	}
}
