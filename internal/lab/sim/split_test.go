package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/scenario"
)

const (
	struckAt       = time.Second
	agreeWithin    = time.Second
	maxSaleLostPct = 0.5
	// One instance answers 100 requests a second.
	saleScenario = `fleet: {sites: %s, site_rtt_ms: [10, 60], instances_per_node: 8}
functions:
  - name: checkout
    heap_mb: 200
    service_ms: 10
    quota: %d
    start: {%s}
    traffic: {rps: [[0, %[4]d], [3, %[4]d], [6, %[5]d], [10, %[5]d]]}
deadline_ms: 250
score: [3, 10]
`
)

// A sale enters one site, and begins two seconds after a fault.
type sale struct {
	sites, start string
	quota        int
	calm, peak   int // requests a second
	site         int
	strike       func(*world)
}

func (s sale) world(t *testing.T) *world {
	parsed, err := scenario.Parse("sale.yaml", fmt.Appendf(nil, saleScenario, s.sites, s.quota, s.start, s.calm, s.peak))
	if err != nil {
		t.Fatal(err)
	}
	w := newWorld(Options{Scenario: parsed, Policy: policy.All()[0], Costs: FleetCosts()})
	w.steer = func(a *scenario.Arrival) {
		machines := w.sites[s.site].machines
		a.Site, a.Node = s.site, machines[a.Node%len(machines)].index
	}
	return w
}

// check fails the test unless the survivors soon agree on their planners, and carry the sale.
func (s sale) check(t *testing.T) {
	w := s.world(t)
	w.every(time.Millisecond, nil, func() bool {
		if w.now < w.zero+struckAt {
			return true
		}
		s.strike(w)
		w.after(agreeWithin, func() { requireAgreement(t, w) })
		return false
	})
	if err := w.play(t.Context()); err != nil {
		t.Fatal(err)
	}
	requireAgreement(t, w)
	r := w.report()
	lost := r.Functions["checkout"].LostPct
	if t.Logf("%.3f%% of %d requests/s were lost", lost, s.peak); lost >= maxSaleLostPct || r.Err() != nil {
		t.Errorf("that is too much, or a promise was broken: %v", r.Violations)
	}
}

func requireAgreement(t *testing.T, w *world) {
	leads := map[string]bool{}
	for n := range w.nodes {
		if n.paused {
			continue
		}
		planner := w.named[n.agent.Planner()]
		if first := n.site.machines[slices.IndexFunc(n.site.machines, (*machine).running)].node; !planner.running() || planner.name != first.agent.Planner() {
			t.Errorf("at %v %s follows %s, and %s follows %s", w.now-w.zero, n.name, planner.name, first.name, first.agent.Planner())
		} else {
			leads[planner.node.agent.Lead()] = true
		}
	}
	if names := slices.Sorted(maps.Keys(leads)); len(names) != 1 || names[0] == "" || !w.named[names[0]].running() {
		t.Errorf("at %v the sites follow %q", w.now-w.zero, names)
	}
}

// cutApart cuts the links between two groups of machines, and no others.
func (w *world) cutApart(one, other []*machine) {
	w.cutOff(one, false)
	p := w.partitions[len(w.partitions)-1]
	p.spared = map[*machine]bool{}
	for _, m := range w.machines {
		p.spared[m] = !p.inside[m] && !slices.Contains(other, m)
	}
}

// A dead node's rights are stranded, and without two of the voters none can
// move. So the sale is 70% of what the rights of the survivors can run.
func TestAnyThreeOfNineNodesMayDie(t *testing.T) {
	for _, start := range []string{"instances: 9, where: spread", "instances: 4, where: spread"} {
		base := sale{sites: "[3, 3, 3]", quota: 72, start: start, calm: 100, peak: 100}
		atRest := base.world(t)
		if err := atRest.setUp(t.Context()); err != nil {
			t.Fatal(err)
		}
		for set := range 1 << 9 {
			var dead []string
			usable := 0
			for i, m := range atRest.machines {
				if set>>i&1 == 1 {
					dead = append(dead, m.name)
				} else {
					usable += min(m.node.deployments[0].core.Purse.Held(), atRest.Scenario.Fleet.InstancesPerNode)
				}
			}
			for site := 0; len(dead) == 3 && site < 3; site++ {
				t.Run(fmt.Sprintf("%.12s/%s/sale in s%d", start, strings.Join(dead, ","), site), func(t *testing.T) {
					t.Parallel()
					s := base
					s.site, s.peak = site, 70*usable
					s.strike = func(w *world) {
						for _, name := range dead {
							w.named[name].node.kill()
						}
					}
					s.check(t)
				})
			}
		}
	}
}

// The sale is 70% of what the quota allows its own site and those that it reaches.
// Under the smaller quotas, the rights have to leave the site that it cannot.
func TestAnyPairOfThreeSitesMayBeCutApart(t *testing.T) {
	for _, start := range []string{"instances: 9, where: spread", "instances: 2, where: publishers"} {
		for _, quota := range []int{72, 48, 18} {
			for choice := range 9 {
				whole, site := choice/3, choice%3
				one, other := (whole+1)%3, (whole+2)%3
				t.Run(fmt.Sprintf("%.12s/quota %d/s%d from s%d/sale in s%d", start, quota, one, other, site), func(t *testing.T) {
					t.Parallel()
					s := sale{sites: "[3, 3, 3]", quota: quota, start: start, calm: 100, peak: 70 * min(quota, 48), site: site}
					if site == whole {
						s.peak = 70 * quota
					}
					s.strike = func(w *world) { w.cutApart(w.sites[one].machines, w.sites[other].machines) }
					s.check(t)
				})
			}
		}
	}
}

// The last site reaches only one other, which holds no copy and has no buyers.
func TestSiteThatReachesOnlyOneOtherSells(t *testing.T) {
	const sites = 7
	for reached := range sites - 1 {
		t.Run(fmt.Sprint("s", reached), func(t *testing.T) {
			t.Parallel()
			sale{
				sites: fmt.Sprintf("{count: %d, nodes: 2}", sites), quota: 16 * sites, start: "instances: 2, where: publishers",
				calm: 100, peak: 70 * 24, site: sites - 1,
				strike: func(w *world) {
					for _, other := range w.sites[:sites-1] {
						if other.index != reached {
							w.cutApart(w.sites[sites-1].machines, other.machines)
						}
					}
				},
			}.check(t)
		})
	}
}

func TestNodeThatIsCutFromItsPlannerSells(t *testing.T) {
	sale{
		sites: "[4]", quota: 32, start: "instances: 2, where: publishers", calm: 100, peak: 70 * 24,
		strike: func(w *world) { w.cutApart(w.machines[:1], w.machines[3:]) },
	}.check(t)
}

// An idle fleet is the slowest to notice a death.
func TestSurvivorsAgreeWithinASecond(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			w := sale{sites: "{count: 12, nodes: 8}", quota: 96, start: "instances: 2, where: publishers", calm: 1, peak: 1}.world(t)
			if err := w.setUp(t.Context()); err != nil {
				t.Fatal(err)
			}
			w.advance(w.now + 2*time.Second + time.Duration(random.Int64N(int64(time.Second))))
			w.zero = w.now
			share, frozen, spared := pick(random, 0.1, 0.5, 0.9, 0.98), random.IntN(2) == 0, random.IntN(len(w.machines))
			for i, m := range w.machines {
				switch {
				case i == spared || random.Float64() > share && !m.node.agent.Leads():
				case frozen:
					m.node.pause()
				default:
					m.node.kill()
				}
			}
			w.advance(w.now + agreeWithin)
			requireAgreement(t, w)
		})
	}
}
