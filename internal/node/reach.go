package node

import "slices"

// syncReach shows operators and load balancers what the node cannot reach. It
// stays ready while it can serve any function, since a balancer has one check for all.
func (l *loop) syncReach() {
	nodes, sites := l.agent.Unreachable()
	if old := l.cuts.Load(); !slices.Equal(nodes, old.nodes) || !slices.Equal(sites, old.sites) {
		l.cuts.Store(&cuts{nodes, sites})
		l.Log.Info("the reach has changed", "through_others", nodes, "unreachable_sites", sites)
	}
	functions := *l.functions.Load()
	servable := func(f *function) bool { return !f.outlook.Unservable || f.pool.Status().Live > 0 }
	l.gateway.SetCutOff(len(functions) > 0 && !slices.ContainsFunc(functions, servable))
}
