package api

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
)

// laggardsOf names the nodes, of those that answered, that may give a function's
// requests to a revision with no share of them.
func laggardsOf(fn catalog.Function, nodes []*apiv1.NodeStatusResponse) (list []*apiv1.Laggard) {
	name, shares, numbers := fn.Spec.Name, map[string]bool{}, map[string]int64{}
	for _, r := range fn.Revisions() {
		shares[r.Snapshot.ID().String()] = r.Percent > 0
	}
	for _, p := range fn.History() {
		numbers[p.Snapshot.String()] = p.Generation
	}
	for _, node := range nodes {
		heard, serves := node.Functions[name].GetHeard(), node.Functions[name].GetServes()
		var replaced []string
		for _, id := range serves {
			if number, known := numbers[id]; known && !shares[id] {
				replaced = append(replaced, fmt.Sprint("revision ", number))
			} else if !known {
				replaced = append(replaced, fmt.Sprintf("snapshot %.12s", id))
			}
		}
		switch {
		case heard < fn.Written:
			list = append(list, &apiv1.Laggard{Node: node.Name, Function: name, MayServe: true,
				Text: fmt.Sprintf("%s has not heard of the last change to %s", node.Name, name)})
		case len(replaced) > 0:
			list = append(list, &apiv1.Laggard{Node: node.Name, Function: name, MayServe: true,
				Text: fmt.Sprintf("%s still serves %s of %s", node.Name, strings.Join(replaced, " and "), name)})
		}
	}
	return list
}

// silentLaggards names the nodes that did not answer. Only one that the ledger shows to
// have none of the function's rights is known to run no instance of it.
func (s *Server) silentLaggards(ctx context.Context, function string, silent []*apiv1.Unreachable) (list []*apiv1.Laggard) {
	if len(silent) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	ledger, err := s.config.Catalog.Ledger(ctx)
	for _, node := range silent {
		holds := func(p catalog.Parcel) bool { return p.Node == node.Node && p.Function == function }
		laggard := &apiv1.Laggard{Node: node.Node, Function: function, Silent: true, MayServe: err != nil || slices.ContainsFunc(ledger, holds)}
		if laggard.MayServe {
			laggard.Text = fmt.Sprintf("%s does not answer, and may still serve another revision of %s", node.Node, function)
		} else {
			laggard.Text = fmt.Sprintf("%s does not answer, but has no rights to run %s", node.Node, function)
		}
		list = append(list, laggard)
	}
	return list
}

// laggards leaves out the silent nodes, which a status lists by themselves.
func (c census) laggards() (list []*apiv1.Laggard) {
	for _, name := range c.names {
		list = append(list, laggardsOf(c.view.Functions[name], c.status.Nodes)...)
	}
	return list
}
