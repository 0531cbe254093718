package site

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/heat"
)

// runner is a node with the image, 15 quick requests a second, and a start time if it has seen one end.
func runner(name string, ready, live int, start time.Duration) *Node {
	local := plan.Local{
		Function: "f", Snapshot: "v1", Copy: plan.Whole, Serving: true, Ready: ready, Live: live, Rights: 4, Limit: 4,
		Capacity: ready, Service: 5 * time.Millisecond, StartTime: start * time.Duration(min(ready, 1)),
	}
	report := plan.NodeReport{Local: local, Entry: demand.Trend{Once: 15, Twice: 15}}
	return &Node{Name: name, Report: &plan.Report{Functions: []plan.NodeReport{report}}, Heat: heat.Report{Room: 8, FreeRoom: 8 - live}}
}

func orders(p *Planner, now time.Duration, a, b *Node) [][]plan.Order {
	return p.Step(Input{Nodes: []*Node{a, b}, View: plan.View{
		Now: now, Self: "a", Site: "s", Fleet: plan.NewFleet(map[string]string{"a": "s", "b": "s"}), Holds: oneHold{},
		Functions: []*plan.Function{{Name: "f", Snapshot: "v1", Quota: 8, Minted: 8, Idle: time.Minute}},
	}}).Orders
}

func targets(p *Planner, now time.Duration, a, b *Node) [2]int {
	all := orders(p, now, a, b)
	return [2]int{all[0][0].Instances, all[1][0].Instances}
}

// A node that has just restarted begins an instance for the first request that enters it.
func TestInstanceThatIsStartingDoesNotTakeTheTargetOfOneThatIsReady(t *testing.T) {
	for _, start := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second} {
		p := New(plan.Default{}, rand.New(rand.NewPCG(1, 2)), nil)
		if got := targets(p, time.Hour, runner("a", 0, 2, start), runner("b", 1, 1, start)); got != [2]int{0, 1} {
			t.Errorf("with starts of %v, the node that is starting two and the node that serves are to run %v", start, got)
		}
	}
}

func TestNewPlannerKeepsSlowStartersForAWhile(t *testing.T) {
	const start = 3 * time.Second
	p := New(plan.Default{}, rand.New(rand.NewPCG(1, 2)), nil)
	for age := time.Duration(0); age < 6*start; age += 25 * time.Millisecond {
		got := targets(p, time.Hour+age, runner("a", 1, 1, start), runner("b", 4, 4, start))
		if age < 4*start && got != [2]int{1, 4} || age > 5*start && got[0]+got[1] != 1 {
			t.Fatalf("after %v the nodes are to run %v", age, got)
		}
	}
}

func TestScaleInSparesTheNodeWithStreams(t *testing.T) {
	for streaming := range 2 {
		nodes := []*Node{runner("a", 1, 1, time.Millisecond), runner("b", 1, 1, time.Millisecond)}
		nodes[streaming].Report.Functions[0].Claimed = 0.001
		p := New(plan.Default{}, rand.New(rand.NewPCG(1, 2)), nil)
		if got := targets(p, time.Hour, nodes[0], nodes[1]); got[streaming] != 1 || got[1-streaming] != 0 {
			t.Errorf("node %d has the streams, and the nodes are to run %v", streaming, got)
		}
	}
}

// Clients are held to their shares of a node's lanes only once the site has no more to give.
func TestInstancesOfALullCountAsOnesThatCouldStart(t *testing.T) {
	p := New(plan.Default{}, rand.New(rand.NewPCG(1, 2)), nil)
	nodes := []*Node{runner("a", 4, 4, time.Millisecond), runner("b", 4, 4, time.Millisecond)}
	var order plan.Order
	for age := time.Duration(0); age < 5*time.Second; age += 25 * time.Millisecond {
		for _, n := range nodes {
			if n.Report.Functions[0].Claimed = 0.5; age < time.Second {
				n.Report.Functions[0].Claimed = 4
			}
		}
		order = orders(p, time.Hour+age, nodes[0], nodes[1])[0][0]
	}
	if order.Instances != 4 || order.Routes.Startable < 5 {
		t.Errorf("a node is to run %d, and is told that %d more could serve", order.Instances, order.Routes.Startable)
	}
}
