package site

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/standby"
	"github.com/forktree/forktree/internal/plan/tuning"
)

var (
	holder = plan.Local{Copy: plan.Whole, Standby: standby.Idle, Serving: true}
	cacher = plan.Local{Disk: standby.Idle}
)

// tieredSite has idle nodes with room and rights for 8 instances each.
func tieredSite(hold plan.Hold, locals map[string]plan.Local) (*Planner, Input) {
	in := input("a", hold, locals)
	*in.Functions[0] = plan.Function{Name: "f", Quota: 64, Publishers: []string{"b0"}, ImageBytes: 4e8, WireBytes: 3e8, FileBytes: 3e8}
	slices.SortFunc(in.Nodes, func(a, b *Node) int { return strings.Compare(a.Name, b.Name) })
	for _, n := range in.Nodes {
		n.Heat = heat.Report{Room: 8, FreeRoom: 8, Cores: 8, IdleCPU: 1, FreeMemory: 4e9, Link: 5e8}
		n.Report.Functions[0].Rights, n.Report.Functions[0].Limit = 8, 8
	}
	p := New(plan.Default{}, rand.New(rand.NewPCG(1, 2)), nil)
	p.HearPlan(plan.SitePlan{Function: "f", Outlook: plan.Outlook{Floor: hold.Instances}})
	return p, in
}

// fetches words a step's orders for images.
func fetches(p *Planner, in Input) string {
	var words []string
	for i, orders := range p.Step(in).Orders {
		switch fetch := orders[0].Fetch; {
		case fetch == nil:
		case fetch.Feed.DiskFirst:
			words = append(words, in.Nodes[i].Name+" loads")
		case fetch.Feed.Remote:
			words = append(words, in.Nodes[i].Name+" only copies")
		default:
			words = append(words, in.Nodes[i].Name+" copies")
		}
	}
	return strings.Join(words, ", ")
}

func TestTheQuickestTierIsChosen(t *testing.T) {
	for _, c := range []struct {
		name     string
		locals   map[string]plan.Local
		hold     plan.Hold
		diskRate float64
		want     string
	}{
		{"a cached copy", map[string]plan.Local{"a0": holder, "a1": {}, "a2": cacher, "a3": {}}, plan.Hold{Instances: 9}, 0, "a2 loads"},
		{"no other in the site", map[string]plan.Local{"a0": {}, "a1": cacher}, plan.Hold{Instances: 1}, 0, "a1 loads"},
		{"no demand", map[string]plan.Local{"a0": {}, "a1": cacher}, plan.Hold{}, 0, ""},
		{"a slow disk", map[string]plan.Local{"a0": holder, "a1": cacher}, plan.Hold{Instances: 9}, 1e8, "a1 copies"},
		{"a mode is asked for", map[string]plan.Local{"a0": holder, "a1": cacher}, plan.Hold{Instances: 2, Mode: "full"}, 0, "a1 only copies"},
	} {
		p, in := tieredSite(c.hold, c.locals)
		for _, n := range in.Nodes {
			n.Heat.Disk = c.diskRate
		}
		if got := fetches(p, in); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestOnSharedCoresALoadGoesFirstAndOthersWaitForIt(t *testing.T) {
	p, in := tieredSite(plan.Hold{Instances: 30}, map[string]plan.Local{"a0": holder, "a1": {}, "a2": cacher, "a3": cacher})
	for i, n := range in.Nodes {
		n.Heat.Cores, n.Heat.Neighbours, n.Heat.FreeRoom = 8, 15, 8-2*max(0, i-1)
	}
	if got := fetches(p, in); got != "a2 loads" {
		t.Errorf("got %q", got)
	}
}

func TestNoTierIsFilledWhileASpikeIsOn(t *testing.T) {
	p, in := tieredSite(plan.Hold{}, map[string]plan.Local{"a0": holder, "a1": holder})
	var meter demand.Meter
	var entered uint64
	var surgedAt time.Duration
	for ; in.Now < time.Minute; in.Now += tuning.SitePeriod {
		entered++
		if in.Now > 5*time.Second {
			entered += 60
		}
		r := &in.Nodes[0].Report.Functions[0]
		r.Entry = meter.Observe(in.Now, entered)
		if r.Entry.Surging() {
			surgedAt = in.Now
		}
		if in.Now > 5*time.Second+200*time.Millisecond {
			in.Nodes[1].Report.CacheBytes = 1e9 // once the surge shows
		}
		if p.Step(in).Orders[1][0].Cache != nil {
			break
		}
	}
	if waited := in.Now - surgedAt; waited < tuning.Horizon || waited > 2*tuning.Horizon {
		t.Errorf("a copy was ordered %v after the surge", waited)
	}
}

func TestASitesOnlyInstanceGoesToTheEmptiestHolder(t *testing.T) {
	p, in := tieredSite(plan.Hold{Instances: 1}, map[string]plan.Local{"a0": holder, "a1": holder})
	in.Nodes[0].Heat.FreeRoom = 4
	if orders := p.Step(in).Orders; orders[0][0].Instances != 0 || orders[1][0].Instances != 1 {
		t.Errorf("the half-full node gets %d, and the empty one %d", orders[0][0].Instances, orders[1][0].Instances)
	}
}
