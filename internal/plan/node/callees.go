package node

import "github.com/forktree/forktree/internal/plan/chain"

// An instance may call until its grace is over. So a function that runs nowhere else lags behind its node's drain, until its callers have ended.

// lags says which functions do.
type lags struct {
	behind       map[*Function]Phase
	callersDrain map[*Function]bool // as in allot.Allotment
}

// phase is how far the function has followed the drain.
func (f *Function) phase() Phase {
	if phase, lags := f.node.behind[f]; lags {
		return phase
	}
	return f.node.phase
}

// Stays reports whether the function may still start here, and so needs its rights.
func (f *Function) Stays() bool { return f.phase() == InService && f.node.phase > InService }

func (n *Node) syncLags() {
	before := n.behind
	n.behind = nil
	for f := range before {
		f.touch()
	}
	if n.phase < Unlisted {
		return
	}
	n.behind = map[*Function]Phase{}
	called := n.calledFromHere()
	for f := range n.eachDeployed {
		switch was, lagged := before[f]; {
		case !called[f.name] && (!n.callersDrain[f] || f.pool.Status().Ready == 0):
		case lagged && was == InService: // the outlook now counts this node's room
			n.behind[f] = InService
		case f.outlook.Lasting > 0:
		case f.outlook.FleetRoom == 0 && f.pool.Status().Ready == 0:
			n.behind[f] = InService
		default:
			n.behind[f] = Replacing
		}
	}
}

// calledFromHere returns the functions downstream of those that have an instance on this node.
func (n *Node) calledFromHere() map[string]bool {
	graph, called := chain.Graph{}, map[string]bool{}
	for f := range n.eachDeployed {
		graph[f.name] = f.record.Calls
	}
	for f := range n.eachDeployed {
		if len(f.record.Calls) > 0 && f.pool.Status().Live > 0 {
			for _, callee := range graph.Downstream(f.name) {
				called[callee] = true
			}
		}
	}
	return called
}
