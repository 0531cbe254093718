package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/telemetry/event"
)

const (
	watchPeriod = 100 * time.Millisecond
	readEvery   = 3 // periods between questions about what is published
	// watchPatience bounds a question to a node that may have been frozen.
	watchPatience = 2 * time.Second
)

// A watcher keeps what the nodes say of themselves. What a node had not yet
// said when it was killed is lost, which is at most watchPeriod's worth.
type watcher struct {
	nodes []*local.Node
	judge *judge

	mu     sync.Mutex
	lives  map[string][]*life // by node, oldest first
	events []report.LoggedEvent
	cost   report.CopyCost // since takeCost was last called
}

// A life is one run of a node's process. Counters start again with each.
type life struct {
	started   time.Time
	status    *apiv1.NodeStatusResponse // the latest; never changed in place
	work      report.Work               // as of status
	asked     time.Time                 // for status
	lastEvent uint64
	over      bool
}

func newWatcher(nodes []*local.Node, judge *judge) *watcher {
	return &watcher{nodes: nodes, judge: judge, lives: map[string][]*life{}}
}

// run polls until ctx ends.
func (w *watcher) run(ctx context.Context) {
	var all sync.WaitGroup
	for i, n := range w.nodes {
		all.Go(func() {
			// Staggered, so that the harness never takes many cores at once.
			pause := watchPeriod * time.Duration(i) / time.Duration(len(w.nodes))
			for turn := i; poll.Sleep(ctx, pause); turn, pause = turn+1, watchPeriod {
				w.askStatus(ctx, n, false)
				w.askEvents(ctx, n)
				if turn%readEvery == 0 {
					w.judge.read(ctx, n, true)
				}
			}
		})
	}
	all.Wait()
}

// refresh asks the nodes now, and waits at most patience for their answers.
func (w *watcher) refresh(ctx context.Context, nodes []*local.Node, patience time.Duration, bitmaps bool) map[string]*apiv1.NodeStatusResponse {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answers := make([]*apiv1.NodeStatusResponse, len(nodes))
	var all sync.WaitGroup
	for i, n := range nodes {
		all.Go(func() { answers[i] = w.askStatus(ctx, n, bitmaps) })
	}
	all.Wait()
	statuses := w.alive()
	for _, answer := range answers {
		if answer != nil && statuses[answer.Name] != nil {
			statuses[answer.Name] = answer
		}
	}
	return statuses
}

func (w *watcher) askStatus(ctx context.Context, n *local.Node, bitmaps bool) *apiv1.NodeStatusResponse {
	ctx, cancel := context.WithTimeout(ctx, watchPatience)
	defer cancel()
	asked := time.Now()
	status, err := n.Client().NodeStatus(ctx, &apiv1.NodeStatusRequest{ChunkBitmaps: bitmaps})
	if err != nil {
		if !n.Running() {
			w.died(n.Name)
		}
		return nil
	}
	work := WorkOf(n.PID(), status)
	w.mu.Lock()
	defer w.mu.Unlock()
	current, started := w.current(n.Name), status.Started.AsTime()
	if current == nil || started.After(current.started) {
		current = &life{started: started}
		w.lives[n.Name] = append(w.lives[n.Name], current)
	}
	if started.Equal(current.started) && asked.After(current.asked) {
		current.status, current.asked = status, asked
		if work.CPUSeconds >= current.work.CPUSeconds { // else the process has just gone
			w.cost.Span(current.work, work)
			current.work = work
		}
	}
	return status
}

// takeCost returns the nodes' work so far, and counts afresh.
func (w *watcher) takeCost() (cost report.CopyCost) {
	w.mu.Lock()
	defer w.mu.Unlock()
	cost, w.cost = w.cost, cost
	return cost
}

func (w *watcher) askEvents(ctx context.Context, n *local.Node) {
	ctx, cancel := context.WithTimeout(ctx, watchPatience)
	defer cancel()
	w.mu.Lock()
	current := w.current(n.Name)
	if current == nil {
		w.mu.Unlock()
		return
	}
	request := &apiv1.EventsRequest{After: current.lastEvent}
	w.mu.Unlock()

	response, err := n.Client().Events(ctx, request)
	if err != nil || !response.Started.AsTime().Equal(current.started) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, e := range response.Events {
		if e.Seq > current.lastEvent {
			current.lastEvent = e.Seq
			w.events = append(w.events, report.LoggedEvent{LoggedBy: n.Name, Event: e.Native()})
		}
	}
}

// current needs w.mu.
func (w *watcher) current(node string) *life {
	if lives := w.lives[node]; len(lives) > 0 {
		return lives[len(lives)-1]
	}
	return nil
}

// died says that the node's last status no longer holds.
func (w *watcher) died(node string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if current := w.current(node); current != nil {
		current.over = true
	}
}

// alive returns the last status of each node that has not died since.
func (w *watcher) alive() map[string]*apiv1.NodeStatusResponse {
	w.mu.Lock()
	defer w.mu.Unlock()
	statuses := map[string]*apiv1.NodeStatusResponse{}
	for node := range w.lives {
		if current := w.current(node); !current.over {
			statuses[node] = current.status
		}
	}
	return statuses
}

// everyLife returns the last status of every process that any node has had.
// A counter summed over them never goes back.
func (w *watcher) everyLife() []*apiv1.NodeStatusResponse {
	w.mu.Lock()
	defer w.mu.Unlock()
	var statuses []*apiv1.NodeStatusResponse
	for _, lives := range w.lives {
		for _, l := range lives {
			statuses = append(statuses, l.status)
		}
	}
	return statuses
}

// history returns every event so far, oldest first.
func (w *watcher) history() []report.LoggedEvent {
	w.mu.Lock()
	events := slices.Clone(w.events)
	w.mu.Unlock()
	slices.SortStableFunc(events, func(a, b report.LoggedEvent) int { return a.Time.Compare(b.Time) })
	return events
}

func (w *watcher) eventsByNode() map[string][]event.Event {
	byNode := map[string][]event.Event{}
	for _, e := range w.history() {
		byNode[e.LoggedBy] = append(byNode[e.LoggedBy], e.Event)
	}
	return byNode
}

// ready counts a function's ready instances on the nodes that are alive.
func (w *watcher) ready(function string) (count int) {
	for _, status := range w.alive() {
		for _, instance := range status.Instances {
			if instance.Function == function && instance.Ready {
				count++
			}
		}
	}
	return count
}
