package node

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/agent"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// A rig is a lone node. It stands for its own machine, depot and programs, and panics at any call that a test does not expect.
type rig struct {
	Machine
	Depot
	Program
	node      *Node
	now       time.Duration
	pools     map[string]*fakePool
	copies    map[string]Copies
	preferred []Preference
	lists     int // given to the depot
	private   int64
}

func (r *rig) Phase() Phase               { return InService }
func (r *rig) FreeRoom() int              { return 8 }
func (r *rig) LacksLedger() bool          { return false }
func (r *rig) MayCache(_, _ string) bool  { return true }
func (r *rig) Fit() Fit                   { return Fit{Known: true} }
func (r *rig) Copies(id string) Copies    { return r.copies[id] }
func (r *rig) Expect([]*Revision)         { r.lists++ }
func (r *rig) KeepCached(_, _ []string)   { r.lists++ }
func (r *rig) Prefer(ranked []Preference) { r.preferred, r.lists = ranked, r.lists+1 }

func (r *rig) Observe(private int64) (plan.Observation, int64) {
	r.private = private
	return plan.Observation{}, 1 << 30
}

type fakePool struct {
	Pool
	status  PoolStatus
	sources Sources
	visits  int
}

func (p *fakePool) Status() PoolStatus          { return p.status }
func (p *fakePool) SetSources(s Sources)        { p.sources, p.visits = s, p.visits+1 }
func (p *fakePool) SetKeep(int)                 {}
func (p *fakePool) SetTarget(int)               {}
func (p *fakePool) SetCeiling(*int)             {}
func (p *fakePool) Advise(*plan.Order)          {}
func (p *fakePool) SetRoutes(*route.Table) bool { return false }
func (p *fakePool) Serves() []string            { return nil }

// newRig deploys functions f0, f1 and so on, whose snapshots have the same names, and lets them come to rest.
func newRig(functions int) *rig {
	r := &rig{pools: map[string]*fakePool{}, copies: map[string]Copies{}}
	planner := agent.New("n", plan.NewFleet(map[string]string{"n": "s"}), plan.Default{}, rand.New(rand.NewPCG(1, 1)))
	r.node = New(Config{Name: "n", Room: 8, Agent: planner, Machine: r, Depot: r})
	for i := range functions {
		name := fmt.Sprint("f", i)
		r.pools[name] = &fakePool{}
		r.node.Add(name, r.pools[name]).Deploy(0, Record{Main: &Revision{Snapshot: name, Program: r}}, Change{Revised: true})
	}
	r.node.Sync(0)
	r.run(3 * time.Second)
	return r
}

// run has the node report as often as it does under load.
func (r *rig) run(length time.Duration) {
	for end := r.now + length; r.now < end; {
		r.now += tuning.SitePeriod
		r.node.Agent.Stir(r.now)
		r.node.Tick(r.now)
		r.node.Agent.Take()
	}
}

func TestIdleFunctionsAreVisitedOnlyInTurn(t *testing.T) {
	const rounds = 4
	r := newRig(400)
	for _, p := range r.pools {
		p.visits = 0
	}
	r.lists = 0
	busy := r.pools["f7"]
	r.node.Touch("f7")
	for range 4 * rounds {
		busy.status.Entered++ // which the gateway does not announce while requests keep coming
		r.run(time.Second / 4)
	}
	if reports := int(rounds * time.Second / tuning.SitePeriod); busy.visits != reports {
		t.Errorf("the busy function was visited for %d of %d reports", busy.visits, reports)
	}
	for name, p := range r.pools {
		if p != busy && (p.visits < rounds || p.visits > rounds+1) {
			t.Fatalf("%s was visited %d times in %d rounds", name, p.visits, rounds)
		}
	}
	if r.lists > 0 {
		t.Errorf("the depot was given %d lists, though nothing changed", r.lists)
	}
}

func TestImageOfAnIdleFunctionIsUsedAsSoonAsTheDepotNamesIt(t *testing.T) {
	r := newRig(400)
	r.copies["f300"] = Copies{InMemory: true, Whole: true, Arrived: 1}
	r.node.TouchSnapshot("f300")
	r.node.Sync(r.now)
	if r.pools["f300"].sources.Main == nil {
		t.Error("the pool has nothing to fork from")
	}
}

func TestMemoryOfIdleInstancesStaysSetAside(t *testing.T) {
	r := newRig(400)
	r.pools["f9"].status = PoolStatus{Local: plan.Local{Live: 2, Ready: 2}, PrivateBytes: 100}
	r.node.Touch("f9")
	for range 10 {
		r.run(tuning.SitePeriod)
		if r.private != 100 {
			t.Fatalf("at %v, %d bytes are set aside", r.now, r.private)
		}
	}
}

func TestDepotHearsOfEachChangeInWhatIsWantedMost(t *testing.T) {
	r := newRig(400)
	expectFirst := func(want ...string) {
		t.Helper()
		if got := []string{r.preferred[0].Snapshot, r.preferred[1].Snapshot}; !slices.Equal(got, want) {
			t.Errorf("at %v the depot prefers %v to the rest, and not %v", r.now, got, want)
		}
	}
	r.node.Obey(r.now, []plan.Order{
		{Function: "f20", Worth: 1, Routes: &route.Table{}}, {Function: "f30", Instances: 1, Routes: &route.Table{}},
	})
	r.run(tuning.SitePeriod)
	expectFirst("f30", "f20")
	r.run(10 * time.Second) // the demand is forgotten while the function sleeps
	expectFirst("f20", "f0")
}
