package node

import (
	"context"

	"github.com/forktree/forktree/internal/control/fence"
	"github.com/forktree/forktree/internal/plan/fencing"
)

func (n *node) fenceDeadNodes(ctx context.Context) {
	fence.Run(ctx, fence.Config{
		Commands: n.FenceCommands, Patience: n.FenceAfter, Name: n.Name, Catalog: n.catalog, Transport: n.transport,
		Supplies: n.loop.supplies, Reporting: n.loop.reporting, Witness: &n.witness, Events: &n.events, Log: n.Log,
	})
}

// supplies may be called from any goroutine but the loop's.
func (l *loop) supplies() (supplies map[string]fencing.Supply) {
	if !l.roles.Load().leads {
		return nil
	}
	l.do(func() {
		supplies = map[string]fencing.Supply{}
		for _, f := range *l.functions.Load() {
			outlook := f.rules.Outlook()
			supplies[f.name] = fencing.Supply{
				Minted: f.record.Minted, Quota: f.record.Spec.Quota,
				Held: outlook.FleetHeld, Room: outlook.FleetRoom, Wanted: outlook.FleetWanted,
			}
		}
	})
	return supplies
}

// reporting may be called from any goroutine but the loop's.
func (l *loop) reporting() (nodes int) {
	l.do(func() { nodes = l.agent.Reporting() })
	return nodes
}
