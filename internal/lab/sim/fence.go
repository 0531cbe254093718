package sim

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/plan/fencing"
	rules "github.com/forktree/forktree/internal/plan/node"
)

// probePatience, and the behaviour in this file, mirror package fence.
const probePatience = time.Second

const (
	// longestCommand bounds each half of a fencing command: until the power is off, and until it says so.
	longestCommand = time.Second
	// bootTime is how long a fenced node stays off if no fault keeps it down.
	bootTime = time.Second
)

// A fenceWatcher is one node's part in fencing.
type fenceWatcher struct {
	*node
	fencer  fencing.Fencer
	pace    fencing.Pace
	probing bool
}

func (n *node) watchForDeadNodes() {
	if patience := n.Scenario.Fleet.FenceAfter; patience > 0 {
		w := &fenceWatcher{node: n, fencer: fencing.Fencer{Patience: patience, CanPowerOff: true}}
		n.every(fencing.LookPeriod, n, w.look)
	}
}

func (n *node) supplies() map[string]fencing.Supply {
	if !n.agent.Leads() {
		return nil
	}
	supplies := map[string]fencing.Supply{}
	for _, d := range n.deployments {
		outlook := d.rules.Outlook()
		supplies[d.fn.Name] = fencing.Supply{
			Minted: d.fn.Quota, Quota: d.fn.Quota, Held: outlook.FleetHeld, Room: outlook.FleetRoom, Wanted: outlook.FleetWanted,
		}
	}
	return supplies
}

func (w *fenceWatcher) reach() fencing.Reach {
	reach := fencing.Reach{Reporting: w.agent.Reporting()}
	for _, m := range w.world.machines {
		if !m.fenced {
			reach.Members++
		}
	}
	return reach
}

func (w *fenceWatcher) look() bool {
	if w.probing {
		return true
	}
	switch step := w.pace.Look(w.age(), w.supplies(), w.reach); {
	case step == fencing.Whole:
		w.fencer.Forget()
	case w.unconfirmed || !w.reachesLedger(w.machine):
		w.fencer.Forget()
		w.pace.Failed()
	case step != fencing.Wait:
		w.probe()
	}
	return true
}

// probe reads the ledger now, and finds each holder as it is when the probes end.
func (w *fenceWatcher) probe() {
	var holders []fencing.Suspect
	took := time.Duration(0)
	for _, m := range w.world.machines {
		if rights := w.rightsOf(m); len(rights) > 0 && m != w.machine {
			holders = append(holders, fencing.Suspect{Node: m.name, Incarnation: m.incarnation, Rights: rights})
			if took = max(took, 3*w.roundTrip(m)); reply(m, w.joined(w.machine, m)) == fencing.Silent {
				took = max(took, probePatience)
			}
		}
	}
	began := w.age()
	w.probing = true
	w.after(took, func() {
		w.probing = false
		var suspects []fencing.Suspect
		for _, s := range holders {
			if s = w.examine(s); s.Peer != fencing.Answered {
				suspects = append(suspects, s)
			}
		}
		supplies, heirs := w.supplies(), w.heirs(suspects)
		for _, d := range w.fencer.Review(began, w.age(), w.reach(), supplies, suspects) {
			if d.Action != fencing.Spare {
				will := fencing.Bequeath(d.Rights, supplies, heirs)
				w.after(fencing.LastLook, func() { w.carryOut(d.Suspect, will) })
			}
		}
	})
}

func (w *fenceWatcher) heirs(suspects []fencing.Suspect) (heirs []fencing.Heir) {
	for _, m := range w.world.machines {
		if !m.refusesRights() && !slices.ContainsFunc(suspects, func(s fencing.Suspect) bool { return s.Node == m.name }) {
			heirs = append(heirs, fencing.Heir{Node: m.name, Room: w.Scenario.Fleet.InstancesPerNode, Rights: w.rightsOf(m)})
		}
	}
	return heirs
}

func (w *world) rightsOf(m *machine) map[string]int {
	rights := map[string]int{}
	for _, f := range w.functions {
		if held := f.heldBy(m); held > 0 {
			rights[f.Name] = held
		}
	}
	return rights
}

func reply(m *machine, reached bool) fencing.Reply {
	switch {
	case !reached || m.node != nil && m.node.paused:
		return fencing.Silent
	case m.node == nil:
		return fencing.Refused
	}
	return fencing.Answered
}

// examine lets a partition cut a gateway off from other sites, but not from its own, where its buyers are.
func (w *fenceWatcher) examine(s fencing.Suspect) fencing.Suspect {
	m := w.named[s.Node]
	s.Peer = reply(m, w.joined(w.machine, m))
	s.Gateway = reply(m, w.joined(w.machine, m) || w.site == m.site)
	if slices.ContainsFunc(m.site.machines, func(witness *machine) bool { return witness.running() && w.joined(w.machine, witness) }) {
		s.Witnesses = []fencing.Reply{reply(m, true)}
	}
	if l := &w.ledger; slices.Contains(l.voters, m) && (l.leader == m || slices.ContainsFunc(l.voters, func(other *machine) bool {
		return other != m && !(other.running() && w.joined(w.machine, other) && w.joined(other, l.leader))
	})) {
		s.EtcdNeeds = "the other voters are no quorum"
	}
	return s
}

func (w *fenceWatcher) carryOut(s fencing.Suspect, will []fencing.Bequest) {
	m := w.named[s.Node]
	done := func() { w.fencer.Done(w.age(), s.Node) }
	if last := w.examine(s); last.Peer == fencing.Answered || last.Gateway == fencing.Answered || slices.Contains(last.Witnesses, fencing.Answered) {
		done()
		w.fencer.Heard(s.Node)
		return
	}
	if !w.reachesLedger(w.machine) || m.incarnation != s.Incarnation {
		done()
		return
	}
	if w.overseeFence != nil {
		w.overseeFence(m)
	}
	delay := func() time.Duration { return time.Duration(w.random.Int64N(int64(longestCommand))) }
	// The order to power off outlives a lead that dies or freezes.
	w.world.after(delay(), func() {
		w.powerOff(m)
		w.after(delay(), func() { w.transact(func() { w.reclaim(m, s.Incarnation, will...) }, done) })
	})
}

func (w *world) powerOff(m *machine) {
	w.seen.Events = append(w.seen.Events, report.Event{AtS: report.Seconds(w.now - w.zero), Do: report.Fence, Hit: []string{m.name}})
	n := m.node
	if n == nil {
		return
	}
	if n.kill(); !n.paused && n.phase == rules.InService { // otherwise it comes back when its fault ends
		w.unfinished++
		w.after(bootTime, func() { w.restart(m); w.unfinished-- })
	}
}

// reclaim is Catalog.Reclaim.
func (n *node) reclaim(from *machine, incarnation int64, will ...fencing.Bequest) {
	if from.incarnation != incarnation {
		return
	}
	from.incarnation++
	from.fenced = true
	for _, f := range n.functions {
		held := f.heldBy(from)
		f.parcels[from.index] = nil
		for _, b := range will {
			if heir := n.named[b.Heir]; b.Function == f.Name && !heir.refusesRights() {
				n.grant(f, heir, min(b.Count, held))
				held -= min(b.Count, held)
			}
		}
		n.grant(f, n.machine, held)
		n.auditRights(f)
	}
}

func (f *function) heldBy(m *machine) (rights int) {
	for _, parcel := range f.parcels[m.index] {
		rights += parcel.Count
	}
	return rights
}
