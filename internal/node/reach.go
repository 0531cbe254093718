package node

import "slices"

// syncReach shows operators and load balancers what the node cannot reach. It
// stays ready while it can serve any public function, unless a check names the one that it is about.
func (l *loop) syncReach(visited []*function) {
	nodes, sites := l.agent.Unreachable()
	sites = slices.DeleteFunc(slices.Clone(sites), l.catalog.View().SiteIsOut)
	if old := l.cuts.Load(); !slices.Equal(nodes, old.nodes) || !slices.Equal(sites, old.sites) {
		l.cuts.Store(&cuts{nodes, sites})
		l.Log.Info("the reach has changed", "through_others", nodes, "unreachable_sites", sites)
	}
	for _, f := range visited {
		servable := f.rules.Servable(l.mesh.Usable)
		f.front.SetCutOff(!servable)
		if servable {
			delete(l.unservable, f)
		} else {
			l.unservable[f] = true
		}
	}
	l.gateway.SetCutOff(len(l.unservable) > 0 && !l.servesClients())
}

func (l *loop) servesClients() bool {
	for _, f := range *l.functions.Load() {
		if !l.unservable[f] && !f.record.Spec.Private {
			return true
		}
	}
	return false
}
