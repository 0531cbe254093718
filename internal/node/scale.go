package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/peer/wallclock"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/agent"
	"github.com/forktree/forktree/internal/sys/panics"
)

const (
	// scaleLimit caps a request's time whatever another node's clock says.
	scaleLimit = 28 * time.Second
	// recordTimeout is how long the catalog is waited for, off the request's path.
	recordTimeout = 2 * time.Minute
	maxWatches    = 1024
)

// scaleOuts sees explicit scale-out requests to their end. It belongs to the loop.
type scaleOuts struct {
	catalog  *catalog.Catalog
	agent    *agent.Agent
	log      *slog.Logger
	clock    *wallclock.Clock
	now      func() time.Duration        // the agent's clock
	function func(name string) *function // nil unless it is deployed
	watches  []*watch
	// newest has, for each function, the order of the last request that this node took. Any goroutine may read it.
	newest sync.Map
	// ordered are the last requests that got their orders here, maxWatches at most.
	ordered    []plan.Hold
	ended      []catalog.ScaleOut // the last maxWatches, with their results
	unrecorded unrecordedHolds
}

// A watch is one request that is still open.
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
	l.do(func() {
		l.syncCatalog()
		w, err = l.scaleOuts.take(request)
	})
	if err != nil {
		return catalog.ScaleResult{}, err
	}
	unsaved := l.catalog.SaveScaleOut(w.request)
	select {
	case <-w.ended:
		result := w.result
		if result.Outcome == catalog.OutcomeFailed && l.catalog.ReadTime() == 0 {
			result.Reason += fmt.Sprintf(" (so says %s, which lacks etcd and may itself be cut off; first try through another node)", n.Name)
		}
		if _, recorded := l.catalog.View().ScaleOuts[request.ID]; unsaved != nil && !recorded {
			result.Reason = cmp.Or(result.Reason, unsaved.Error())
		}
		return result, nil
	case <-l.catalog.Done():
		return catalog.ScaleResult{}, l.catalog.Err()
	}
}

// NoteOrder implements api.Backend.
func (n *node) NoteOrder(function string, order int64) {
	l := n.loop
	l.do(func() {
		l.syncCatalog()
		l.scaleOuts.noteSequence(function, order)
	})
}

// noteSequence fixes what a request replaces before it is sent, so that a late copy replaces no more.
func (s *scaleOuts) noteSequence(function string, order int64) {
	hold := plan.Hold{Function: function, Order: order, Sequence: catalog.SequenceOf(order, s.clock.Confirmed())}
	var onTheirWay plan.Earlier
	for _, earlier := range s.ordered {
		if earlier.Function == function && earlier.Unordered {
			onTheirWay.Orders = append(onTheirWay.Orders, earlier.Order)
		}
	}
	hold.Replaces = hold.Replaces.Union(onTheirWay).Union(s.agent.HoldsHeardBy(s.now(), function))
	s.ordered = append(s.ordered[max(0, len(s.ordered)+1-maxWatches):], hold)
}

func (s *scaleOuts) sequenceOf(request catalog.ScaleOut) plan.Sequence {
	for _, hold := range s.ordered {
		if hold.Function == request.Function && hold.Order == request.Order {
			return hold.Sequence
		}
	}
	// Its client got the order from a node that it has lost since, and goes on for only so long.
	sequence := catalog.SequenceOf(request.Order, time.Time{})
	sequence.Replaces = s.agent.HoldsHeardBy(s.now()-scaleLimit-apiv1.ScaleGrace, request.Function)
	return sequence
}

// take starts a client's request, or joins the one that has its ID.
func (s *scaleOuts) take(request catalog.ScaleOut) (*watch, error) {
	if s.function(request.Function) == nil {
		return nil, fmt.Errorf("function %q: %w", request.Function, catalog.ErrNotFound)
	}
	if len(s.watches) >= maxWatches {
		return nil, fmt.Errorf("%d scale requests are open; wait for some to end", len(s.watches))
	}
	first := s.firstUnder(request)
	if first.Function != request.Function || first.Instances != request.Instances || !first.Names(request.Nodes) {
		return nil, catalog.ErrIDUsed
	}
	request = first
	if w := s.watching(request.ID); w != nil {
		return w, nil
	}
	s.agent.Hold(s.now(), s.holdOf(request))
	s.noteOrder(request)
	go s.record(request, nil)
	return s.watch(request), nil
}

// firstUnder returns the request that first had this one's ID, which the catalog may not know yet, or else this one.
func (s *scaleOuts) firstUnder(request catalog.ScaleOut) catalog.ScaleOut {
	if recorded, ok := s.catalog.View().ScaleOuts[request.ID]; ok {
		return recorded
	}
	if w := s.watching(request.ID); w != nil {
		return w.request
	}
	if at := slices.IndexFunc(s.ended, func(ended catalog.ScaleOut) bool { return ended.ID == request.ID }); at >= 0 {
		return s.ended[at]
	}
	if hold, heard := s.agent.HoldWithID(request.ID); heard { // another node took it
		request.Function, request.Instances, request.Nodes = hold.Function, hold.Instances, hold.Nodes
		request.Order, request.Sequence = hold.Order, hold.Sequence
		return request
	}
	if first, spooled := s.catalog.RecalledScaleOut(request.ID); spooled {
		request.Function, request.Instances, request.Nodes = first.Function, first.Instances, first.Nodes
		request.Order, request.Sequence = first.Order, first.Sequence
		return request
	}
	request.Sequence = s.sequenceOf(request)
	return request
}

func (s *scaleOuts) holdOf(request catalog.ScaleOut) plan.Hold {
	hold := plan.Hold{
		Function: request.Function, Order: request.Order, Instances: request.Instances, Nodes: request.Nodes,
		Remaining: request.HoldUntil.Sub(request.Deadline) + min(request.TimeLeft(s.clock.Now()), scaleLimit),
		ID:        request.ID, Sequence: request.Sequence,
	}
	if request.Result != nil {
		// This node heard of it late, and can only guess what is left. The word of one
		// that knew of it while it was open outranks the guess.
		hold.Renewals = -1
	}
	if request.Mode != apiv1.ModeAuto {
		hold.Mode = request.Mode
	}
	return hold
}

func (s *scaleOuts) watching(id string) *watch {
	if at := slices.IndexFunc(s.watches, func(w *watch) bool { return w.request.ID == id }); at >= 0 {
		return s.watches[at]
	}
	return nil
}

func (s *scaleOuts) open(function string) bool {
	return slices.ContainsFunc(s.watches, func(w *watch) bool { return w.request.Function == function })
}

func (s *scaleOuts) watch(request catalog.ScaleOut) *watch {
	w := &watch{request: request, began: time.Now(), ended: make(chan struct{}), Watch: plan.Watch{
		Hold: s.holdOf(request), Quota: s.function(request.Function).record.Spec.Quota,
		Deadline: s.now() + min(request.TimeLeft(s.clock.Now()), scaleLimit),
	}}
	if request.Result != nil {
		w.result = *request.Result
		close(w.ended)
		return w
	}
	s.watches = append(s.watches, w)
	return w
}

// sync learns the recorded holds. The lead also watches every request
// that has no result yet, in case the node that took it dies.
func (s *scaleOuts) sync(view *catalog.View) {
	for _, request := range view.ScaleOuts {
		if s.function(request.Function) == nil {
			continue
		}
		s.agent.Hold(s.now(), s.holdOf(request))
		if request.Result == nil && s.agent.Leads() && s.watching(request.ID) == nil && len(s.watches) < maxWatches {
			s.watch(request)
		}
	}
}

// publishHolds shows the agent's holds to other goroutines, and to the catalog.
func (l *loop) publishHolds() {
	l.holdStamp = l.agent.HoldStamp()
	l.recordMissingHolds()
	for _, f := range *l.visited.Load() {
		hold := l.agent.CurrentHold(l.now(), f.name)
		if known := f.hold.Load(); known == nil || known.Order != hold.Order || known.Instances != hold.Instances {
			f.hold.Store(new(hold))
			if all := l.agent.Holds(l.now(), f.name); len(all) > 1 && hold.Instances > 0 {
				l.Log.Warn("it is not known which scale request came last, so the largest total holds; scale again to settle it",
					"function", f.name, "requests", len(all), "held", hold.Instances)
			}
		}
	}
}

// check ends the requests that have ended, and keeps the others' holds alive.
func (s *scaleOuts) check() {
	s.watches = slices.DeleteFunc(s.watches, func(w *watch) bool {
		f := s.function(w.request.Function)
		w.Stands = s.agent.Stands(w.Hold)
		ending, ended := w.Check(s.now(), f.rules.Outlook())
		if !ended {
			s.agent.Renew(s.now(), w.Hold)
			return false
		}
		result := catalog.ScaleResult{Outcome: catalog.OutcomeReady, Ready: ending.Ready, Reason: ending.Failure, Took: time.Since(w.began)}
		if ending.Failure != "" {
			result.Outcome = catalog.OutcomeFailed
			if f.copySearch.unreachable {
				result.Reason = f.record.Revisions()[0].Unreachable()
			}
		}
		s.end(w, result)
		return true
	})
}

// fail ends all of a function's requests.
func (s *scaleOuts) fail(function, reason string) {
	s.watches = slices.DeleteFunc(s.watches, func(w *watch) bool {
		if w.request.Function != function {
			return false
		}
		s.end(w, catalog.ScaleResult{Outcome: catalog.OutcomeFailed, Reason: reason})
		return true
	})
}

// end answers whoever waits, and only then troubles the catalog.
func (s *scaleOuts) end(w *watch, result catalog.ScaleResult) {
	w.result = result
	close(w.ended)
	ended := w.request
	ended.Result = &result
	s.ended = append(s.ended[max(0, len(s.ended)+1-maxWatches):], ended)
	go s.record(w.request, &w.result)
}

func (s *scaleOuts) noteOrder(request catalog.ScaleOut) {
	if newest, known := s.newest.Load(request.Function); !known || request.Order > newest.(int64) {
		s.newest.Store(request.Function, request.Order)
	}
}

// persist outlasts any outage of etcd for a function's last request, since only the
// record carries its hold through a restart of all nodes. Others are given up.
func (s *scaleOuts) persist(request catalog.ScaleOut, write func(context.Context) error) error {
	for {
		ctx, cancel := context.WithTimeout(context.Background(), recordTimeout)
		err := write(ctx)
		timedOut := ctx.Err() != nil
		cancel()
		if newest, _ := s.newest.Load(request.Function); err == nil || !timedOut || newest != any(request.Order) {
			return err
		}
	}
}

// record writes a request, and its result if it has one, to the catalog.
func (s *scaleOuts) record(request catalog.ScaleOut, result *catalog.ScaleResult) {
	defer func() { // it has a goroutine of its own, where a panic would end the node
		if bug := recover(); bug != nil {
			panics.Report(s.log, "the recording of a scale-out", bug)
		}
	}()
	err := s.persist(request, func(ctx context.Context) error {
		err := s.catalog.PutScaleOut(ctx, request)
		if err == nil && result != nil {
			_, err = s.catalog.SettleScaleOut(ctx, request.ID, *result)
		}
		return err
	})
	if err != nil {
		s.log.Warn("could not record a scale-out", "id", request.ID, "err", err)
	}
}
