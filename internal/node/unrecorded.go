package node

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/plan"
)

// A hold that was taken without etcd is recorded by its node once etcd is back. If that node
// has restarted meanwhile, only the agents know of it, so the lead records what the catalog lacks.

const (
	// unrecordedEvery is the pause between two looks. A hold must be missing at both, which gives its own node time.
	unrecordedEvery = time.Second
	// unrecordedTimeout is short because the times in a record age while it waits.
	unrecordedTimeout = 5 * time.Second
)

type holdName struct {
	function string
	order    int64
}

// unrecordedHolds belongs to the loop, but for writing.
type unrecordedHolds struct {
	due     time.Duration
	missing map[holdName]bool // at the last look
	writing atomic.Bool
}

func (l *loop) recordMissingHolds() {
	u, now := &l.scaleOuts.unrecorded, l.now()
	if now < u.due || u.writing.Load() {
		return
	}
	before := u.missing
	u.due, u.missing = now+unrecordedEvery, map[holdName]bool{}
	if !l.agent.Leads() || l.catalog.ReadTime() == 0 {
		return
	}
	recorded := map[holdName]bool{}
	for _, request := range l.catalog.View().ScaleOuts {
		recorded[holdName{request.Function, request.Order}] = true
	}
	var requests []catalog.ScaleOut
	for _, f := range *l.functions.Load() {
		for i, hold := range l.agent.Holds(now, f.name) {
			name := holdName{f.name, hold.Order}
			// The highest matters even once it has ended, since it keeps earlier ones out of force.
			if recorded[name] || i > 0 && hold.Instances == 0 {
				continue
			}
			u.missing[name] = true
			if before[name] {
				requests = append(requests, l.requestFor(hold))
			}
		}
	}
	if len(requests) > 0 {
		u.writing.Store(true)
		go func() {
			defer u.writing.Store(false)
			l.recordRequests(requests)
		}()
	}
}

// requestFor returns an open request, so that the lead sees it to a result as it does any other.
func (l *loop) requestFor(hold plan.Hold) catalog.ScaleOut {
	now := time.Now()
	if _, taken := l.catalog.View().ScaleOuts[hold.ID]; taken || hold.ID == "" { // an id may be used on both sides of a cut
		hold.ID = fmt.Sprintf("%s-%d", hold.Function, hold.Order)
	}
	return catalog.ScaleOut{
		ID: hold.ID, Function: hold.Function,
		Order: hold.Order, Sequence: hold.Sequence,
		Instances: hold.Instances, Mode: cmp.Or(hold.Mode, apiv1.ModeAuto), Nodes: hold.Nodes,
		Created: now, Deadline: now.Add(apiv1.ScaleTime(&apiv1.ScaleRequest{})), HoldUntil: now.Add(hold.Remaining),
		ClockError: l.clock.Error(),
	}
}

func (l *loop) recordRequests(requests []catalog.ScaleOut) {
	ctx, cancel := context.WithTimeout(context.Background(), unrecordedTimeout)
	defer cancel()
	for _, request := range requests {
		if err := l.catalog.PutScaleOut(ctx, request); err != nil {
			l.Log.Debug("a hold stays unrecorded for now", "function", request.Function, "err", err)
			return
		}
	}
}
