package site

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/pool"
)

// swamped is a node of two cores whose clients would keep ten instances busy.
func swamped(name string, instances int, used, idle float64) *Node {
	n := runner(name, instances, instances, 10*time.Millisecond)
	r := &n.Report.Functions[0]
	r.Rights, r.Limit = 8, 8
	r.Entry, r.Usage = demand.Trend{Once: 2000, Twice: 2000}, pool.Usage{Cores: used, Busy: float64(instances)}
	n.Heat.Cores, n.Heat.IdleCPU, n.HeatAt = 2, idle/2, time.Hour
	return n
}

// settle plans for three seconds.
func settle(p *Planner, now *time.Duration, a, b *Node) (last [2]int) {
	for end := *now + 3*time.Second; *now < end; *now += 25 * time.Millisecond {
		last = targets(p, *now, a, b)
	}
	return last
}

func TestDemandGoesWhereCoresAreIdleAndAFloorAnywhere(t *testing.T) {
	p, now := New(plan.Default{}, rand.New(rand.NewPCG(1, 2)), nil), time.Minute
	full, roomy := swamped("a", 2, 0.8, 0), swamped("b", 2, 0.8, 1)
	if got := settle(p, &now, full, roomy); got != [2]int{2, 4} {
		t.Errorf("a full node and one that is half idle are to run %v", got)
	}
	p.HearPlan(plan.SitePlan{Function: "f", Outlook: plan.Outlook{Floor: 12}})
	if got := settle(p, &now, full, roomy); got[0]+got[1] != 12 {
		t.Errorf("for a floor of 12 they are to run %v", got)
	}
}

func TestInstancesThatOnlyTakeTurnsAreThinnedOut(t *testing.T) {
	p, now := New(plan.Default{}, rand.New(rand.NewPCG(1, 2)), nil), time.Minute
	settle(p, &now, swamped("a", 1, 1, 0.9), swamped("b", 1, 1, 0.9))
	if got := settle(p, &now, swamped("a", 8, 1.8, 0), swamped("b", 8, 1.8, 0)); got != [2]int{3, 3} {
		t.Errorf("nodes with eight instances on two cores are to run %v", got)
	}
}

func TestOneHolderMayUseASharedMachinesIdleCores(t *testing.T) {
	p, now := New(plan.Default{}, rand.New(rand.NewPCG(1, 2)), nil), time.Minute
	holder, bare := swamped("a", 4, 0.8, 1), swamped("b", 0, 0, 1)
	holder.Heat.Neighbours, bare.Heat.Neighbours = 1, 1
	bare.Report.Functions[0] = plan.NodeReport{Local: plan.Local{Function: "f"}}
	if got := settle(p, &now, holder, bare); got != [2]int{8, 0} {
		t.Errorf("on a machine that is half idle, four instances are to become %v", got)
	}
}
