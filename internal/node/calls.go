package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/api"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/plan/chain"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/sys/poll"
)

// An instance may call and connect until its grace is over. When no node is left in service, those that stop must see to that together.

const (
	// Other nodes are asked every askEvery, or every askPerNode for each of them if that is longer.
	askEvery, askPerNode = 200 * time.Millisecond, 20 * time.Millisecond
	// silenceLimit is how long a node that does not answer is taken to have the instances that it last had.
	silenceLimit = 5 * time.Second
)

// callGraph has only the functions that need other nodes to finish their work: for their calls, or for etcd to grant their connections.
func (n *node) callGraph() chain.Graph {
	graph := chain.Graph{}
	for name, record := range n.catalog.View().Functions {
		canary, _ := record.Numbered(record.Canary.Revision)
		needsPermits := len(record.Spec.ConnectionLimits)+len(canary.Spec.ConnectionLimits) > 0
		lastServed := n.clock.Now().Add(-record.Spec.StreamGrace - record.Spec.Timeout - graceLimit) // of an instance that has yet to end
		if callees := record.Serving(lastServed).Calls; len(callees) > 0 || needsPermits {
			graph[name] = callees
		}
	}
	return graph
}

func (n *node) runsACaller() bool {
	graph := n.callGraph()
	return slices.ContainsFunc(*n.loop.functions.Load(), func(f *function) bool { return len(graph[f.name]) > 0 && f.pool.Status().Live > 0 })
}

func askingPeriod(view *catalog.View) time.Duration {
	return max(askEvery, askPerNode*time.Duration(len(view.Members)))
}

// leaveOrStay is leave, but gives the drain up if the successors stop too. It would end callees beside their callers.
func (dr *drainer) leaveOrStay(ctx context.Context, handOver func(context.Context) error) (awaitCopies func()) {
	if view := dr.catalog.View(); len(dr.loop.callGraph()) > 0 {
		leaving, left := context.WithCancel(context.Background())
		var watching sync.WaitGroup
		defer watching.Wait()
		defer left()
		watching.Go(func() {
			for again := true; again; {
				again = poll.Sleep(leaving, askingPeriod(view))
				if dr.reached(rules.Replacing) && len(dr.recipients(context.Background())) == 0 {
					dr.stay()
				}
			}
		})
	}
	return dr.leave(ctx, handOver)
}

// stay lets a stopping node run instances again. Its gateway goes on warning clients off.
func (dr *drainer) stay() {
	dr.mu.Lock()
	defer dr.mu.Unlock()
	dr.log.Info("no other node is in service, so callers will end before the functions that they call")
	dr.current.cancel()
	<-dr.current.ended
	dr.current = nil
	dr.enter(rules.InService)
	ctx, cancel := context.WithTimeout(context.Background(), catalogPatience)
	defer cancel()
	_ = dr.catalog.SetDraining(ctx, false) // the instances that it has serve without that
}

// remoteCallers knows which functions have instances on the other nodes that are out of service.
type remoteCallers struct {
	node *node

	mu    sync.Mutex
	asked time.Time
	heard map[string]remoteInstances // by node
}

type remoteInstances struct {
	functions []string
	at        time.Time
}

// await returns once none of the functions has one.
func (r *remoteCallers) await(ctx context.Context, functions []string) {
	for len(functions) > 0 && ctx.Err() == nil && r.remain(ctx, functions, time.Now()) {
	}
}

// remain goes by answers that were asked for after the given time.
func (r *remoteCallers) remain(ctx context.Context, functions []string, after time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if view := r.node.catalog.View(); r.asked.Before(after) {
		poll.Sleep(ctx, askingPeriod(view)-time.Since(r.asked))
		r.asked = time.Now()
		others := slices.DeleteFunc(slices.Clone(view.Members), func(m catalog.Member) bool { return m.Name == r.node.Name || m.Fenced })
		for name, running := range api.FunctionsOutOfService(ctx, r.node.peers, others) {
			r.heard[name] = remoteInstances{running, time.Now()}
		}
	}
	for _, node := range r.heard {
		if time.Since(node.at) < silenceLimit && slices.ContainsFunc(functions, func(f string) bool { return slices.Contains(node.functions, f) }) {
			return true
		}
	}
	return false
}
