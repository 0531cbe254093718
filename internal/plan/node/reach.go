package node

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/route"
)

// reachPatience is longer than a peer that is only busy stays silent.
const reachPatience = time.Second

// Servable reports whether a request that enters here could be answered, here or elsewhere.
// Ask after each observation of the function. answers says whether a peer does.
func (f *Function) Servable(answers func(node string) bool) bool {
	now := f.node.now
	if f.reachesInstances(answers) {
		f.reachedAt = now
	}
	s := &f.status
	forks := s.Serving && s.Limit > 0 && f.phase() < Empty
	return s.Live > 0 || forks || !f.outlook.Unservable && now < f.reachedAt+reachPatience
}

// reachesInstances is false if the planner lists nodes that can serve, and none
// answers this one. Where it lists none, the outlook says whether any could.
func (f *Function) reachesInstances(answers func(node string) bool) bool {
	table := f.routes
	if table == nil || len(table.Peers)+len(table.Sites) == 0 {
		return true
	}
	siteAnswers := func(s route.Site) bool { return slices.ContainsFunc(s.Nodes, answers) }
	return slices.ContainsFunc(table.Peers, func(p route.Peer) bool { return p.Node == f.node.Name || answers(p.Node) }) ||
		slices.ContainsFunc(table.Sites, siteAnswers) || slices.ContainsFunc(table.Further, siteAnswers)
}
