package api

import (
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/plan/readiness"
)

// estimateReadiness takes the answers of the members that gave one, by name.
func estimateReadiness(view *catalog.View, fn catalog.Function, answers map[string]readiness.Node, catalogDown bool) *apiv1.Readiness {
	fleet := readiness.Fleet{
		Quota: fn.Spec.Quota, ImageBytes: image.Footprint(fn.Snapshot), Process: fn.Spec.Runtime == manifest.RuntimeProcess,
		Silent: len(answers) < len(view.Members), LedgerDown: catalogDown,
	}
	for _, members := range membersBySite(view) {
		site := make([]readiness.Node, len(members))
		for i, m := range members {
			site[i] = answers[m.Name]
		}
		fleet.Sites = append(fleet.Sites, site)
	}
	e := fleet.Estimate()
	return &apiv1.Readiness{
		Function: fn.Spec.Name, Text: e.String(), Quota: int32(e.Quota),
		AtOnce: int32(e.AtOnce), AtOnceSeconds: e.AtOnceTime.Seconds(), Most: int32(e.Most), MostSeconds: e.MostTime.Seconds(),
		Copies: int32(e.Copies), Limit: string(e.Limit), StartGuessed: e.StartGuessed, CopyGuessed: e.CopyGuessed,
	}
}

// readiness has an estimate for each function.
func (c census) readiness() (list []*apiv1.Readiness) {
	for _, name := range c.names {
		answers, yielded := map[string]readiness.Node{}, c.yieldedTo(c.view.Functions[name], c.now)
		for _, node := range c.status.Nodes {
			r := node.Functions[name].GetReadiness()
			most := int(r.GetMost())
			if member, _ := c.view.Member(node.Name); r != nil && node.Functions[name].LastFailure == "" {
				most = max(most, min(most+yielded.byNode[node.Name], fitting(member, node.Functions[name])))
			}
			answers[node.Name] = readiness.Node{
				Ready: int(r.GetReady()), Most: most, Rights: int(node.Functions[name].GetRights()),
				InMemory: r.GetInMemory(), Stored: r.GetStored(),
				Start: r.GetStart().AsDuration(), Copy: r.GetCopy().AsDuration(), Load: r.GetLoad().AsDuration(),
			}
		}
		list = append(list, estimateReadiness(c.view, c.view.Functions[name], answers, c.status.CatalogError != ""))
	}
	c.addLostSite(list)
	c.addTogether(list)
	return list
}

func describeReadiness(r readiness.Node) *apiv1.NodeReadiness {
	return &apiv1.NodeReadiness{
		Ready: int32(r.Ready), Most: int32(r.Most), InMemory: r.InMemory, Stored: r.Stored,
		Start: durationpb.New(r.Start), Copy: durationpb.New(r.Copy), Load: durationpb.New(r.Load), Hold: durationpb.New(r.Hold),
	}
}
