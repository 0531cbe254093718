package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/calendar"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/takeover"
)

// A function is one of the scenario's, across the whole fleet.
type function struct {
	scenario.Function
	world   *world
	index   int
	costs   Costs // of its runtime
	callees []int // the indexes of Calls

	idempotent bool // no scenario can say so
	troubles   scenario.Troubles

	// What the ledger holds.
	published *snapshot
	record    *rules.Record
	parcels   [][]quota.Parcel // by machine
	movedAt   time.Duration    // when rights last did
	versions  int

	redirections int // rollbacks and changes of traffic

	// What the harness has seen.
	live        int
	census      []report.InstanceSample
	staged      int
	requestTime time.Duration
	refused     uint64
	steps       [][]siteStep // by step, then site
}

// A snapshot is one published state.
type snapshot struct {
	imageSize
	id         string
	version    int
	fn         *function
	storedOn   []string
	base       *snapshot // that its patch starts from; nil if it has none
	patchBytes float64

	// Chunk bytes since the traffic began.
	intoSite, intoNode, outOfNode []float64

	// Of one that an event made.
	heldLast    []*machine // at the event
	publishedAt time.Duration
}

func (f *function) newSnapshot() *snapshot {
	w := f.world
	f.versions++
	s := &snapshot{
		imageSize: f.costs.sizeOf(f.Function), id: fmt.Sprint(f.Name, "-", f.versions), version: f.versions, fn: f,
		intoSite: make([]float64, len(w.sites)), outOfNode: make([]float64, len(w.machines)),
		intoNode: make([]float64, len(w.machines)),
	}
	w.snapshots, w.snapshotOf[s.id] = append(w.snapshots, s), s
	return s
}

func (s *snapshot) revision() *rules.Revision {
	return &rules.Revision{
		Snapshot: s.id, StoredOn: s.storedOn, Program: s,
		ImageBytes: int64(s.memoryBytes), WireBytes: int64(s.wireBytes), FileBytes: int64(s.wireBytes), Chunks: s.chunks,
	}
}

// setRecord is the transaction that publishes a snapshot, or says where it is stored.
func (f *function) setRecord(s *snapshot, storedOn ...*machine) {
	s.storedOn = nil
	for _, m := range storedOn {
		s.storedOn = append(s.storedOn, m.name)
	}
	f.published, f.record = s, &rules.Record{
		Main: s.revision(), Quota: f.Quota, Minted: f.Quota, Priority: f.Priority, Calls: f.Calls,
		Idle: manifest.New(f.Name).Idle, Deadline: f.world.Scenario.Deadline,
	}
	f.record.Min = f.world.minimums[f.Name]
	if announced := f.world.Policy.Announced(f.world.Scenario, f.index); announced > 0 {
		f.record.Windows = []calendar.Window{{Instances: announced, End: time.Time{}.Add(forGood)}}
	}
	f.world.ledger.revision++
	f.world.notifyAll()
}

// secondHome is where a snapshot's other copy goes: any node that can be reached,
// in another site if there is one. It is nil if no node can.
func (w *world) secondHome(s *snapshot, first *machine) (home *machine) {
	for _, i := range w.Scenario.Rand("second copy of " + s.id).Perm(len(w.machines)) {
		m := w.machines[i]
		if m == first || !m.running() && m.lives > 0 || !w.joined(first, m) {
			continue
		}
		if home = m; m.site != first.site {
			break
		}
	}
	return home
}

func (w *world) copyTime(s *snapshot) time.Duration {
	return seconds(s.wireBytes * 8 / 1e6 / min(w.machines[0].mbit, w.sites[0].mbit))
}

// publish deploys the function with new data. Storing is a delay here, and uses
// no link: the real path has tests of its own. As in Catalog.PublishSince, it is refused
// once a later one has been published. The catalog refuses it after an earlier one that ended
// meanwhile too; here it goes on, so that releases can come as fast as a scenario asks.
func (w *world) publish(f *function, warmed bool) {
	n, began := w.firstRunning(), w.now-w.zero
	failed := func(why string) { w.note("the publish of %s at %v failed: %s", f.Name, began, why) }
	if n == nil {
		f.versions++ // each event has its own
		failed("no node was running")
		return
	}
	s := f.newSnapshot()
	s.makePatch()
	for holder := range w.nodes {
		if img := holder.image(f.published); img != nil && img.whole {
			s.heldLast = append(s.heldLast, holder.machine)
		}
	}
	eachMB := w.Costs.PublishMB
	if warmed {
		eachMB = w.Costs.StoreMB
	}
	n.after(time.Duration(f.HeapMB)*eachMB+w.copyTime(s), func() {
		second := w.secondHome(s, n.machine)
		if second == nil {
			failed("no second node could store it")
			return
		}
		n.stored, second.stored = append(n.stored, s), append(second.stored, s)
		overtaken := false
		n.transactAfterLastRelease(f, func() {
			if overtaken = f.published.version > s.version; !overtaken {
				f.setRecord(s, n.machine, second)
			}
		}, func() {
			if overtaken {
				failed("a later one had overtaken it")
				return
			}
			w.note("the publish of %s at %v ended at %.1f s, on %s and %s", f.Name, began, (w.now - w.zero).Seconds(), n.name, second.name)
			s.publishedAt = w.now
			w.stageAll()
		})
	})
}

// transactAfterLastRelease waits for the fleet's copies, as a publisher does.
func (n *node) transactAfterLastRelease(f *function, apply, done func()) {
	var fleet []takeover.Progress
	for other := range n.nodes {
		d := other.deployments[slices.Index(n.functions, f)]
		p := takeover.Progress{Ready: d.core.Ready()}
		_, p.Behind = d.rules.InHand()
		if img := other.image(f.published); img != nil {
			p.Arrived = 1 - img.missing()
		}
		fleet = append(fleet, p)
	}
	if !n.releasesAtOnce && f.published.publishedAt > 0 && takeover.HoldsNextRelease(n.now-f.published.publishedAt, fleet) {
		n.after(250*time.Millisecond, func() { n.transactAfterLastRelease(f, apply, done) })
	} else {
		n.transact(apply, done)
	}
}

// repair gives a snapshot its second stored copy back, some time after one was lost.
func (w *world) repair(f *function) {
	const noticeAfter = 2 * time.Second
	w.after(noticeAfter+w.copyTime(f.published), func() {
		s := f.published
		kept := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !m.stores(s) })
		if len(kept) > 1 {
			return
		}
		at := slices.IndexFunc(w.machines, func(m *machine) bool {
			if !m.running() || !w.reachesLedger(m) {
				return false
			}
			img := m.node.image(s)
			return m.stores(s) || len(kept) == 0 && img != nil && img.whole
		})
		if at < 0 || w.secondHome(s, w.machines[at]) == nil {
			w.repair(f)
			return
		}
		homes := []*machine{w.machines[at], w.secondHome(s, w.machines[at])}
		for _, m := range homes {
			if !m.stores(s) {
				m.stored = append(m.stored, s)
			}
		}
		f.setRecord(s, homes...)
	})
}
