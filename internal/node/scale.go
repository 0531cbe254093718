package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/api/apiv1"
	"github.com/forktree/forktree/internal/catalog"
	"github.com/forktree/forktree/internal/plan"
)

const (
	// scaleLimit caps a request's time whatever another node's clock says.
	scaleLimit = 28 * time.Second
	// recordTimeout is how long the catalog is waited for, off the request's path.
	recordTimeout = 2 * time.Minute
	maxWatches    = 1024
)

// A watch is an explicit scale-out request that this node will see to its end.
type watch struct {
	plan.Watch
	request catalog.ScaleOut
	began   time.Time
	ended   chan struct{}
	result  catalog.ScaleResult
}

// Scale implements api.Backend.
func (n *node) Scale(_ context.Context, request catalog.ScaleOut) (catalog.ScaleResult, error) {
	l := n.loop
	var w *watch
	err := catalog.ErrClosed
	l.do(func() { w, err = l.takeRequest(request) })
	if err != nil {
		return catalog.ScaleResult{}, err
	}
	select {
	case <-w.ended:
		return w.result, nil
	case <-l.catalog.Done():
		return catalog.ScaleResult{}, l.catalog.Err()
	}
}

func (l *loop) takeRequest(request catalog.ScaleOut) (*watch, error) {
	l.syncCatalog()
	if l.function(request.Function) == nil {
		return nil, fmt.Errorf("function %q: %w", request.Function, catalog.ErrNotFound)
	}
	if len(l.watches) >= maxWatches {
		return nil, fmt.Errorf("%d scale requests are open; wait for some to end", len(l.watches))
	}
	if recorded, ok := l.catalog.View().ScaleOuts[request.ID]; ok {
		request = recorded
	} else {
		// Created orders the function's holds, so it must pass the last one
		// even if this node's clock is behind.
		request.Created = time.Unix(0, max(time.Now().UnixNano(), l.agent.HoldOrder(request.Function)+1))
	}
	if w := l.watching(request.ID); w != nil {
		return w, nil
	}
	l.agent.Hold(l.now(), holdOf(request))
	go l.record(request, nil)
	return l.watch(request), nil
}

func holdOf(request catalog.ScaleOut) plan.Hold {
	hold := plan.Hold{
		Function: request.Function, Order: request.Created.UnixNano(), Instances: request.Instances, Nodes: request.Nodes,
		Remaining: request.HoldUntil.Sub(request.Deadline) + min(request.TimeLeft(), scaleLimit),
	}
	if request.Mode != apiv1.ModeAuto {
		hold.Mode = request.Mode
	}
	return hold
}

func (l *loop) watching(id string) *watch {
	if at := slices.IndexFunc(l.watches, func(w *watch) bool { return w.request.ID == id }); at >= 0 {
		return l.watches[at]
	}
	return nil
}

func (l *loop) watch(request catalog.ScaleOut) *watch {
	w := &watch{request: request, began: time.Now(), ended: make(chan struct{}), Watch: plan.Watch{
		Hold: holdOf(request), Quota: l.function(request.Function).record.Spec.Quota,
		Deadline: l.now() + min(request.TimeLeft(), scaleLimit),
	}}
	if request.Result != nil {
		w.result = *request.Result
		close(w.ended)
		return w
	}
	l.watches = append(l.watches, w)
	return w
}

// syncScaleOuts learns the recorded holds. The lead also watches every request
// that has no result yet, in case the node that took it dies.
func (l *loop) syncScaleOuts(view *catalog.View) {
	for _, request := range view.ScaleOuts {
		if l.function(request.Function) == nil {
			continue
		}
		l.agent.Hold(l.now(), holdOf(request))
		if request.Result == nil && l.agent.Leads() && l.watching(request.ID) == nil && len(l.watches) < maxWatches {
			l.watch(request)
		}
	}
}

func (l *loop) checkWatches() {
	l.watches = slices.DeleteFunc(l.watches, func(w *watch) bool {
		end, ended := w.Check(l.now(), l.function(w.request.Function).outlook)
		if !ended {
			l.agent.Renew(l.now(), w.Hold)
			return false
		}
		result := catalog.ScaleResult{Outcome: catalog.OutcomeReady, Ready: end.Ready, Reason: end.Failure, Took: time.Since(w.began)}
		if end.Failure != "" {
			result.Outcome = catalog.OutcomeFailed
		}
		l.endWatch(w, result)
		return true
	})
}

// endWatch answers whoever waits, and only then troubles the catalog.
func (l *loop) endWatch(w *watch, result catalog.ScaleResult) {
	w.result = result
	close(w.ended)
	go l.record(w.request, &w.result)
}

// record writes a request, and its result if it has one, to the catalog.
func (l *loop) record(request catalog.ScaleOut, result *catalog.ScaleResult) {
	ctx, cancel := context.WithTimeout(context.Background(), recordTimeout)
	defer cancel()
	err := l.catalog.PutScaleOut(ctx, request)
	if err == nil && result != nil {
		_, err = l.catalog.SettleScaleOut(ctx, request.ID, *result)
	}
	if err != nil {
		l.Log.Warn("could not record a scale-out", "id", request.ID, "err", err)
	}
}
