package node

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/route"
)

// reachPatience is longer than a peer that is only busy stays silent.
const reachPatience = time.Second

// syncReach shows operators and load balancers what the node cannot reach. It
// stays ready while it can serve any function, unless a check names the one that it is about.
func (l *loop) syncReach() {
	nodes, sites := l.agent.Unreachable()
	sites = slices.DeleteFunc(slices.Clone(sites), l.catalog.View().SiteIsOut)
	if old := l.cuts.Load(); !slices.Equal(nodes, old.nodes) || !slices.Equal(sites, old.sites) {
		l.cuts.Store(&cuts{nodes, sites})
		l.Log.Info("the reach has changed", "through_others", nodes, "unreachable_sites", sites)
	}
	functions, servable := *l.functions.Load(), 0
	for _, f := range functions {
		if l.reachesInstances(f) {
			f.reachedAt = l.now()
		}
		status := f.pool.Status()
		serves := status.Live > 0 || status.Serving && status.Limit > 0 || !f.outlook.Unservable && l.now() < f.reachedAt+reachPatience
		if f.front.SetCutOff(!serves); serves {
			servable++
		}
	}
	l.gateway.SetCutOff(len(functions) > 0 && servable == 0)
}

// reachesInstances is false if the planner lists nodes that can serve, and none
// answers this one. Where it lists none, the outlook says whether any could.
func (l *loop) reachesInstances(f *function) bool {
	if f.routes == nil || len(f.routes.Peers)+len(f.routes.Sites) == 0 {
		return true
	}
	answers := func(s route.Site) bool { return slices.ContainsFunc(s.Nodes, l.mesh.Usable) }
	return slices.ContainsFunc(f.routes.Peers, func(p route.Peer) bool { return p.Node == l.Name || l.mesh.Usable(p.Node) }) ||
		slices.ContainsFunc(f.routes.Sites, answers) || slices.ContainsFunc(f.routes.Further, answers)
}
