package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan/agent"
	"github.com/forktree/forktree/internal/plan/calendar"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// A market is a small fleet with several functions, whose last five seconds are scored.
type market struct {
	seed      uint64
	sites     string
	rtt       string // between them, if they are not near
	room      int
	seconds   int
	replicas  bool
	functions []stall
}

// A stall is one function of a market.
type stall struct {
	name, calls                     string
	priority, quota, serviceMS, rps int
}

func (m market) world(t *testing.T) *world {
	t.Helper()
	text := fmt.Sprintf(`name: market
seed: %d
fleet: {sites: %s, site_link_mbit: 10000, node_link_mbit: 10000, site_rtt_ms: %s, node_rtt_ms: 0.2,
  link_slots: 16, instances_per_node: %d, node_memory_mb: 8192}
deadline_ms: 1000
score: [%d, %d]
functions:
`, m.seed+1, m.sites, cmp.Or(m.rtt, "[5, 10]"), m.room, m.seconds-5, m.seconds)
	for _, f := range m.functions {
		traffic := ""
		if f.rps > 0 {
			traffic = fmt.Sprintf(", traffic: {rps: [[0, 0], [3, %d], [%d, %[1]d]], site_skew: 0.8}", f.rps, m.seconds)
		}
		text += fmt.Sprintf("  - {name: %s, calls: [%s], priority: %d, quota: %d, service_ms: %d, heap_mb: 50, cold_start_s: 0.3, start: {instances: 0}%s}\n",
			f.name, f.calls, f.priority, f.quota, f.serviceMS, traffic)
	}
	s, err := scenario.Parse("market.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	name := policy.Default
	if m.replicas {
		name = "cold"
	}
	p, err := policy.Named(name)
	if err != nil {
		t.Fatal(err)
	}
	return newWorld(Options{Scenario: s, Policy: p, Costs: FleetCosts()})
}

// atSecond counts from the start of the traffic.
func (w *world) atSecond(second float64, act func()) {
	w.every(10*time.Millisecond, nil, func() bool {
		due := (w.now - w.zero).Seconds() >= second
		if due {
			act()
		}
		return !due
	})
}

func (w *world) mustPlay(t *testing.T) {
	t.Helper()
	if err := w.play(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, violation := range w.seen.Violations {
		t.Error(violation)
	}
}

// loseSite kills the busiest one, whose buyers move to the others.
func (w *world) loseSite() {
	lost := w.sites[0].machines
	for _, m := range lost {
		m.node.kill()
	}
	turn := 0
	w.steer = func(a *scenario.Arrival) {
		if a.Site == 0 {
			turn++
			a.Node = len(lost) + turn%(len(w.machines)-len(lost))
			a.Site = w.Scenario.Fleet.Nodes()[a.Node].SiteIndex
		}
	}
}

// drain takes a node out of service, and leaves it running.
func (n *node) drain() {
	n.enter(rules.Replacing)
	n.listAsDraining(n.machine, true)
	n.after(3*time.Second, func() {
		n.enter(rules.Empty)
		n.every(drainPoll, n, func() bool { return !n.shed(true) })
	})
}

func TestRightsMoveBetweenTheOtherNodesWhileOneIsDrained(t *testing.T) {
	t.Parallel()
	w := market{sites: "[3]", room: 8, seconds: 20, functions: []stall{{name: "shop", quota: 64, serviceMS: 5, rps: 1}}}.world(t)
	w.atSecond(1, func() { w.machines[2].node.drain() })
	gifts := 0
	w.atSecond(8, func() { // as after a deploy
		f := w.functions[0]
		clear(f.parcels)
		w.grant(f, w.machines[1], f.Quota)
		w.notifyAll()
		w.scale(&scaleRequest{fn: f, instances: 12}, forGood)
		w.overhear = func(_ *node, sent agent.Envelope) {
			if orders := sent.Message.Orders; orders != nil {
				for _, order := range orders.Functions {
					gifts += order.Give[w.machines[2].name]
				}
			}
		}
	})
	w.mustPlay(t)
	if ready := readyInFleet(w.functions[0]); ready != 12 || gifts > 0 {
		t.Errorf("%d of 12 are ready, and the drained node was to get %d rights", ready, gifts)
	}
}

func TestFunctionComesBackThoughItsStartsHang(t *testing.T) {
	t.Parallel()
	for _, sites := range []string{"[3]", "[1, 1, 1]"} {
		for _, quota := range []int{1, 8} {
			for _, least := range []int{0, 1} {
				for _, wholeNode := range []bool{false, true} {
					w := market{sites: sites, room: 4, seconds: 45, replicas: true, functions: []stall{{name: "shop", quota: quota, serviceMS: 5, rps: 3}}}.world(t)
					w.minimums = map[string]int{"shop": least}
					var first *machine
					w.atSecond(10, func() {
						w.startHangs = func(d *deployment) bool {
							hangs := first == nil || wholeNode && first == d.machine
							first = cmp.Or(first, d.machine)
							return hangs
						}
						for n := range w.nodes {
							for _, in := range n.deployments[0].instances {
								in.die("it was killed", instanceFailed)
							}
						}
					})
					hung := 0
					w.atSecond(44, func() {
						for n := range w.nodes {
							hung += n.deployments[0].core.Describe().Overdue
						}
					})
					w.mustPlay(t)
					if lost := w.report().Functions["shop"].LostPct; first == nil || lost > 0 || hung > 0 && !wholeNode {
						t.Errorf("in %s with quota %d and min %d, where all of one node's starts hang is %v: %.0f%% are lost after 30 s, and %d starts hang on",
							sites, quota, least, wholeNode, lost, hung)
					}
				}
			}
		}
	}
}

func TestOneStartIsTriedAgainIfHungOnesHaveEveryRight(t *testing.T) {
	t.Parallel()
	for _, sites := range []string{"[3]", "[1, 1, 1]"} {
		for _, quota := range []int{1, 3} {
			w := market{sites: sites, room: 4, seconds: 70, replicas: true, functions: []stall{{name: "shop", quota: quota, serviceMS: 5, rps: 3}}}.world(t)
			w.minimums = map[string]int{"shop": quota}
			starts, begun := 0, 0
			w.atSecond(10, func() {
				w.startHangs = func(*deployment) bool { starts++; return true }
				for n := range w.nodes {
					for _, in := range slices.Clone(n.deployments[0].core.All()) {
						in.Process.(*instance).die("it was killed", instanceFailed)
					}
				}
			})
			w.atSecond(69, func() { begun, w.startHangs = starts, nil })
			if w.mustPlay(t); begun != quota+1 {
				t.Errorf("in %s with a quota of %d, %d starts began", sites, quota, begun)
			}
		}
	}
}

// The quotas are those that docs/operations.md advises. The lost site's buyers all move to the quietest one.
func TestChainOverDistantSitesRecoversFromALostSite(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 3, 18, 29} {
		w := market{seed: seed, sites: "[2, 2, 2]", rtt: "[30, 50]", room: 16, seconds: 30, functions: []stall{
			{name: "checkout", calls: "pricing, seats", quota: 27, serviceMS: 40, rps: 200},
			{name: "pricing", quota: 9, serviceMS: 20},
			{name: "seats", quota: 6, serviceMS: 12},
		}}.world(t)
		stranded, turn := 0, 0
		w.atSecond(9, func() { w.functions[0].Service *= 2 })
		w.atSecond(12, func() { w.functions[0].Service /= 2 })
		w.atSecond(15, func() {
			for _, parcel := range slices.Concat(w.functions[0].parcels[:2]...) {
				stranded += parcel.Count
			}
			w.loseSite()
			w.steer = func(a *scenario.Arrival) {
				if a.Site == 0 {
					turn++
					a.Site, a.Node = 2, 4+turn%2
				}
			}
		})
		w.mustPlay(t)
		if lost := w.report().Functions["checkout"].LostPct; lost > 1 || stranded > 9 {
			t.Errorf("seed %d: the site strands %d of 27 rights after a slow moment, and %.1f%% of the checkouts are lost", seed, stranded, lost)
		}
	}
}

func TestLoneCalleeRunsThoughItsCallersMinFillsTwoNodes(t *testing.T) {
	t.Parallel()
	w := market{sites: "[2]", room: 3, seconds: 25, functions: []stall{
		{name: "checkout", calls: "pricing", quota: 12, serviceMS: 20, rps: 10},
		{name: "pricing", quota: 12, serviceMS: 5},
	}}.world(t)
	w.Scenario.Functions[0].Traffic.RPS = []scenario.Point{{}, {At: 8 * time.Second}, {At: 9 * time.Second, Rate: 10}, {At: 25 * time.Second, Rate: 10}}
	w.minimums = map[string]int{"checkout": 6}
	w.mustPlay(t)
	if lost, ready := w.report().Functions["checkout"].LostPct, readyInFleet(w.functions[0]); lost > 0 || ready < 5 {
		t.Errorf("%.0f%% of the checkouts are lost, with %d instances", lost, ready)
	}
}

func TestCalleeRunsThoughItsCallersMinFillsTheRoom(t *testing.T) {
	t.Parallel()
	for _, sites := range []string{"[4]", "[2, 2]", "[1, 1, 1, 1]"} {
		for _, replicas := range []bool{false, true} {
			w := market{sites: sites, room: 3, seconds: 25, replicas: replicas, functions: []stall{
				{name: "checkout", calls: "pricing", quota: 24, serviceMS: 20, rps: 10},
				{name: "pricing", calls: "tax", quota: 12, serviceMS: 5},
				{name: "tax", quota: 12, serviceMS: 5},
			}}.world(t)
			fewest := fillWithMin(t, w, 12, 10)
			if lost := w.report().Functions["checkout"].LostPct; lost > 0 || fewest < 12-2 { // a place for each callee
				t.Errorf("in %s, as replicas %v: the min fell to %d, and %.0f%% are lost", sites, replicas, fewest, lost)
			}
		}
	}
}

func TestScaleOutMeetsItsDeadlineOnStarvedCores(t *testing.T) {
	t.Parallel()
	bug, w := testenv.KnownBug(t, "K35"), market{sites: "[2]", room: 8, seconds: 60, functions: []stall{{name: "shop", quota: 16, serviceMS: 5, rps: 1}}}.world(t)
	o := w.Options
	o.Costs.Cores, o.Costs.Speed = 1, 0.002
	w, ended := newWorld(o), false
	w.atSecond(1, func() {
		w.scale(&scaleRequest{fn: w.functions[0], instances: 16, done: func(ready int, failure string) {
			if ended = true; ready < 16 {
				bug.Errorf("%d of 16 are ready: %s", ready, failure)
			}
		}}, forGood)
	})
	if err := w.play(t.Context()); err != nil || !ended {
		t.Errorf("the scale-out was reported is %v, and the run ended with %v", ended, err)
	}
}

func TestReserveForALostSiteTakesNoRoomFromBuyers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := market{seed: seed, sites: "[2, 2, 2]", room: 9, seconds: 30, replicas: seed%2 == 0, functions: []stall{
			{name: "checkout", calls: "pricing, seats", quota: 60, serviceMS: 140, rps: 60},
			{name: "pricing", quota: 30, serviceMS: 80},
			{name: "seats", quota: 30, serviceMS: 80},
		}}.world(t)
		w.atSecond(12, w.loseSite)
		w.mustPlay(t)
		if lost := w.report().Functions["checkout"].LostPct; lost > 5 {
			t.Errorf("seed %d: %.1f%% of the checkouts are lost", seed, lost)
		} else {
			t.Logf("seed %d: %.1f%% lost", seed, lost)
		}
	}
}

func TestCalleeTakesTheRoomOfItsCallersIdleHold(t *testing.T) {
	t.Parallel()
	for _, sites := range []string{"[4]", "[2, 2]", "[1, 1, 1, 1]"} {
		for _, replicas := range []bool{false, true} {
			w := market{sites: sites, room: 3, seconds: 25, replicas: replicas, functions: []stall{
				{name: "checkout", calls: "pricing", quota: 24, serviceMS: 20, rps: 10},
				{name: "pricing", calls: "tax", quota: 12, serviceMS: 5},
				{name: "tax", quota: 12, serviceMS: 5},
			}}.world(t)
			w.Scenario.Functions[0].Traffic.RPS = []scenario.Point{{}, {At: 8 * time.Second}, {At: 9 * time.Second, Rate: 10}, {At: 25 * time.Second, Rate: 10}}
			w.atSecond(1, func() { w.scale(&scaleRequest{fn: w.functions[0], instances: 12}, forGood) })
			before, after := 0, 0
			w.atSecond(7, func() { before = readyInFleet(w.functions[0]) })
			w.atSecond(24, func() { after = readyInFleet(w.functions[0]) })
			w.mustPlay(t)
			if lost := w.report().Functions["checkout"].LostPct; before != 12 || lost > 0 || after < 12-2*len(w.sites) {
				t.Errorf("in %s, as replicas %v: the hold went from %d to %d, and %.0f%% are lost", sites, replicas, before, after, lost)
			}
		}
	}
}

func TestWindowsRoomIsClearedAheadOfAnyDemand(t *testing.T) {
	t.Parallel()
	for priority, stage := range []time.Duration{time.Minute, 0} {
		w := market{sites: "[3]", room: 4, seconds: 30, functions: []stall{
			{name: "reports", priority: priority, quota: 12, serviceMS: 100, rps: 150},
			{name: "checkout", quota: 12, serviceMS: 5, rps: 1},
		}}.world(t)
		w.atSecond(5, func() {
			f, opens := w.functions[1], time.Time{}.Add(w.now+35*time.Second)
			f.record = new(*f.record)
			f.record.Windows = []calendar.Window{{Instances: 10, Start: opens, End: opens.Add(time.Hour), Stage: stage}}
			w.ledger.revision++
			w.notifyAll()
		})
		left := 0
		w.atSecond(15, func() { left = readyInFleet(w.functions[0]) })
		w.mustPlay(t)
		if left != 2 {
			t.Errorf("25 s before a window of 10, a function of priority %d has %d of the 12 places", priority, left)
		}
	}
}

func TestNamedNodeIsClearedOfALowerPriorityThoughOthersHaveRoom(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := market{seed: seed, sites: "[3]", room: 2, seconds: 20, functions: []stall{
			{name: "reports", quota: 6, serviceMS: 5, rps: 1},
			{name: "checkout", priority: 10, quota: 6, serviceMS: 5, rps: 1},
		}}.world(t)
		for i, instances := range []int{2, 1} {
			w.Scenario.Functions[i].Traffic.RPS = []scenario.Point{{}, {At: 19 * time.Second}, {At: 20 * time.Second, Rate: 1}}
			w.atSecond(float64(1+7*i)+float64(seed)/7, func() {
				w.scale(&scaleRequest{fn: w.functions[i], instances: instances, nodes: []string{w.machines[seed%3].name}}, forGood)
			})
		}
		ready := 0
		w.atSecond(18, func() { ready = w.machines[seed%3].node.deployments[1].core.Ready() })
		w.mustPlay(t)
		if ready != 1 {
			t.Errorf("seed %d: the named node has %d ready", seed, ready)
		}
	}
}

func TestFullSitesGetTheImageThatEverySiteAsksFor(t *testing.T) {
	t.Parallel()
	w := market{sites: "[1, 1, 2, 2]", room: 2, seconds: 20, functions: []stall{
		{name: "other", quota: 12, serviceMS: 5, rps: 1},
		{name: "shop", quota: 4, serviceMS: 5, rps: 1},
	}}.world(t)
	w.Standby, w.minimums = policy.StandbyOff, map[string]int{"other": 12}
	w.atSecond(5, func() {
		f := w.functions[1]
		f.record = new(*f.record)
		f.record.EverySite = true
		w.ledger.revision++
		w.notifyAll()
	})
	w.mustPlay(t)
	for _, s := range w.sites {
		if !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.node.image(w.functions[1].published) != nil }) {
			t.Errorf("%s has no image", s.name)
		}
	}
}

// openStreams gives one to each of a function's ready instances. Only the end of its grace ends it.
func (w *world) openStreams(function int, grace time.Duration) {
	for n := range w.nodes {
		for _, in := range n.deployments[function].instances {
			if in.Ready {
				in.Streams, in.StreamGrace = pool.StatedStreams(3000), grace
				in.Streams.Opened()
			}
		}
	}
}

// randomMarket draws a chain of calls beside another function, with priorities, a minimum, a hold, a window and streams, and drains a node
// or loses a site. Whatever is still short 30 s later must be named as unmet, and nothing may be if there is room for all.
func randomMarket(t *testing.T, seed uint64) (flaws []string) {
	r := rand.New(rand.NewPCG(seed, 67))
	m := market{seed: seed, sites: pick(r, "[2, 2, 2]", "[1, 2, 2]", "[2, 1, 1, 2]"), room: pick(r, 3, 6, 9), seconds: 46, replicas: r.IntN(2) == 0}
	for _, f := range []stall{{name: "checkout", calls: pick(r, "pricing", "pricing, seats"), rps: 20}, {name: "pricing", calls: "seats"}, {name: "seats"}, {name: "browse", rps: 20}} {
		f.priority, f.quota, f.serviceMS = pick(r, 0, 0, 5), 48, pick(r, 5, 20)
		m.functions = append(m.functions, f)
	}
	w := m.world(t)
	minimums, holds := make([]int, 4), make([]int, 4)
	least, held, scheduled := r.IntN(4), r.IntN(4), r.IntN(4)
	minimums[least], holds[held] = 1+r.IntN(3), 1+r.IntN(12)
	w.minimums = map[string]int{m.functions[least].name: minimums[least]}
	w.atSecond(1+8*r.Float64(), func() { w.scale(&scaleRequest{fn: w.functions[held], instances: holds[held]}, forGood) })
	window := 1 + r.IntN(5)
	minimums[scheduled] = max(minimums[scheduled], window)
	w.atSecond(1, func() {
		f, opens := w.functions[scheduled], time.Time{}.Add(w.now+20*time.Second)
		f.record = new(*f.record)
		f.record.Windows = []calendar.Window{{Instances: window, Start: opens, End: opens.Add(time.Hour)}}
		w.ledger.revision++
		w.notifyAll()
	})
	w.atSecond(4+7*r.Float64(), pick(r, w.loseSite, func() { w.machines[0].node.drain() }))
	streamed, grace := r.IntN(4), pick(r, 5*time.Second, 15*time.Second) // which leaves time to meet the claims
	w.atSecond(2+4*r.Float64(), func() { w.openStreams(streamed, grace) })
	roomy := false
	w.atSecond(44, func() {
		room, claimed := 0, 0
		var lead *node
		for n := range w.nodes {
			if n.phase == rules.InService {
				room += m.room
			}
			if n.agent.Leads() {
				lead = n
			}
		}
		for i := range w.functions {
			claimed += max(minimums[i], holds[i]) + len(w.sites) // the requests need one in each site at most
		}
		roomy = claimed <= room
		for i, f := range w.functions {
			ready, unmet := readyInFleet(f), lead.deployments[i].rules.Unmet().Text
			short := ready < max(minimums[i], holds[i])
			if ready < minimums[i] || roomy && (short || unmet != "") || short && unmet == "" {
				flaws = append(flaws, fmt.Sprintf("%s has %d for a minimum of %d and a hold of %d, with %d claimed of %d; unmet is %q",
					f.Name, ready, minimums[i], holds[i], claimed, room, unmet))
			}
		}
	})
	w.mustPlay(t)
	for name, figures := range w.report().Functions {
		if roomy && figures.LostPct > 1 {
			flaws = append(flaws, fmt.Sprintf("%s loses %.1f%%", name, figures.LostPct))
		}
	}
	return flaws
}

func TestClaimsAreMetIfThereIsRoomAndNamedIfNot(t *testing.T) {
	for i := range *seeds / 20 {
		t.Run(fmt.Sprint(*firstSeed+i), func(t *testing.T) {
			t.Parallel()
			for _, flaw := range randomMarket(t, *firstSeed+i) {
				t.Error(flaw)
			}
		})
	}
}
