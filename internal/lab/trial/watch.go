package trial

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

const (
	watchPeriod = 200 * time.Millisecond
	askPatience = 10 * time.Second
	rightsQuiet = 2 * time.Second
	eventsTold  = 60
)

// A watcher passes what the nodes say on to the checker.
type watcher struct {
	trial *Trial
	apis  map[string]*client.Node
	stop  func()

	mu     sync.Mutex // guards the rest
	lives  map[life]*heard
	events []check.NodeEvent
}

// A life is one run of a node's process.
type life struct {
	node    string
	started int64
}

type heard struct {
	status    *apiv1.NodeStatusResponse
	lastEvent uint64
}

func startWatcher(tr *Trial) *watcher {
	w := &watcher{trial: tr, apis: map[string]*client.Node{}, lives: map[life]*heard{}}
	w.start()
	return w
}

// start may follow stop, and then uses the cluster's new token.
func (w *watcher) start() {
	tr := w.trial
	for _, n := range tr.Nodes {
		w.apis[n.Name] = n.Client()
	}
	ctx, cancel := context.WithCancel(context.Background())
	var all sync.WaitGroup
	for _, n := range tr.Nodes {
		all.Go(func() {
			for ctx.Err() == nil {
				w.ask(ctx, n.Name)
				time.Sleep(watchPeriod)
			}
		})
	}
	w.stop = func() { cancel(); all.Wait() }
}

// ask must not run twice at once for one node.
func (w *watcher) ask(ctx context.Context, node string) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	api, checker := w.apis[node], w.trial.checker
	status, err := api.NodeStatus(ctx, &apiv1.NodeStatusRequest{})
	if err != nil {
		return
	}
	w.mu.Lock()
	key := life{node, status.Started.AsTime().UnixNano()}
	if w.lives[key] == nil {
		w.lives[key] = &heard{}
	}
	h := w.lives[key]
	w.mu.Unlock()
	h.status = status

	if news, err := api.Events(ctx, &apiv1.EventsRequest{After: h.lastEvent}); err == nil && news.Started.AsTime().UnixNano() == key.started {
		w.mu.Lock()
		for _, e := range news.Events {
			w.events, h.lastEvent = append(w.events, check.NodeEvent{Node: node, Event: e.Native()}), e.Seq
		}
		w.mu.Unlock()
	}
	began := time.Now()
	if response, err := api.Functions(ctx, &apiv1.FunctionsRequest{}); err == nil {
		current := map[string]string{}
		for _, f := range response.Functions {
			current[f.Name] = f.Snapshot
		}
		for _, f := range w.trial.config.Functions {
			checker.Read(check.Read{Node: node, Function: f.Name, Snapshot: current[f.Name], Began: began, Ended: time.Now(), Cached: true})
		}
	}
}

func (w *watcher) finish() {
	w.stop()
	tr := w.trial
	for _, n := range tr.Nodes {
		if !tr.checker.Down(n.Name) {
			w.ask(context.Background(), n.Name)
		}
	}
	for l, h := range w.lives {
		tr.checker.PeakLinks(l.node, int(h.status.GetDepot().GetPeakSlots()), "the node")
		for _, f := range tr.config.Functions {
			if !f.Unrecorded {
				tr.checker.Executions(f.Name, int64(h.status.Functions[f.Name].GetExecuted()))
			}
		}
	}
	if !tr.config.WrongClocks {
		for _, e := range w.events {
			tr.checker.Events(e.Node, []event.Event{e.Event})
		}
	}
}

// tell logs the last events, for a test that has failed.
func (w *watcher) tell(t *testing.T) {
	slices.SortStableFunc(w.events, func(a, b check.NodeEvent) int { return a.Event.Time.Compare(b.Event.Time) })
	for _, n := range w.events[max(0, len(w.events)-eventsTold):] {
		e := n.Event
		fmt.Fprintf(t.Output(), "%s %s %s %s %.8s %s %s %s %s\n", e.Time.Format("15:04:05.000"), n.Node, e.Kind, e.Function, e.Snapshot, e.Node, e.Mode, e.Parent, e.Reason)
	}
}

// Events returns those of a kind that any node has told of so far.
func (tr *Trial) Events(kind event.Kind) []check.NodeEvent {
	tr.watcher.mu.Lock()
	defer tr.watcher.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(tr.watcher.events), func(e check.NodeEvent) bool { return e.Event.Kind != kind })
}

// Status asks a node, which must answer.
func (tr *Trial) Status(node string) *apiv1.NodeStatusResponse {
	tr.t.Helper()
	ctx, cancel := context.WithTimeout(tr.t.Context(), askPatience)
	defer cancel()
	status, err := tr.watcher.apis[node].NodeStatus(ctx, &apiv1.NodeStatusRequest{})
	tr.must(err)
	return status
}

// Instances returns a function's instances on the named nodes, or on all that are up.
func (tr *Trial) Instances(function string, nodes ...string) (instances []*apiv1.Instance) {
	tr.t.Helper()
	for _, n := range tr.Nodes {
		if slices.Contains(nodes, n.Name) || len(nodes) == 0 && !tr.checker.Down(n.Name) {
			instances = append(instances, tr.Status(n.Name).Instances...)
		}
	}
	return slices.DeleteFunc(instances, func(i *apiv1.Instance) bool { return i.Function != function })
}

// AwaitInstances waits until the function has exactly that many, all ready.
func (tr *Trial) AwaitInstances(function string, want int) {
	tr.t.Helper()
	clustertest.Eventually(tr.t, func() error {
		all := tr.Instances(function)
		if len(all) != want || slices.ContainsFunc(all, func(i *apiv1.Instance) bool { return !i.Ready }) {
			return fmt.Errorf("%s has %d instances, and should have %d ready ones", function, len(all), want)
		}
		return nil
	})
}

// AwaitRights waits until the nodes hold all of the function's rights, and none
// has moved for a while, as in a fleet that has run for long.
func (tr *Trial) AwaitRights(function string) {
	tr.t.Helper()
	var last []int32
	var moved time.Time
	clustertest.Eventually(tr.t, func() error {
		var rights []int32
		missing := int32(tr.function(function).Quota)
		for _, n := range tr.Nodes {
			held := tr.Status(n.Name).Functions[function].GetRights()
			rights, missing = append(rights, held), missing-held
		}
		if missing != 0 || !slices.Equal(rights, last) {
			last, moved = rights, time.Now()
		}
		if time.Since(moved) < rightsQuiet {
			return fmt.Errorf("%s's rights are still moving: %v", function, rights)
		}
		return nil
	})
}
