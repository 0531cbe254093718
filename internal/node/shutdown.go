package node

import (
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/api"
	"github.com/forktree/forktree/internal/control/publish"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/chain"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/serve/gateway"
)

const (
	// closeTime is the least that a stopping node waits for its clients' last answers.
	closeTime = 3 * time.Second
	// lastWordTime is for the errors of requests that outlast a stop to reach their clients.
	lastWordTime = 2 * time.Second
	// lastRightsTime is for the rights of instances that outlast the drain to move.
	lastRightsTime = 5 * time.Second
	// graceLimit is the longest that an instance takes to end, once it no longer waits for requests.
	graceLimit = manifest.MaxGrace + 2*time.Second
	// diskPatience is how long a node that has done all else waits for a part that uses the disk.
	diskPatience = 10 * time.Second
)

// shutDown finishes or explicitly fails all that the node has accepted.
func (n *node) shutDown(control *api.Server, front, inner *gateway.Server, publisher *publish.Publisher, stopFencing func()) {
	draining, cancel := context.WithTimeout(context.Background(), n.DrainTimeout)
	defer cancel()
	closing, cancel := context.WithTimeout(context.Background(), n.DrainTimeout+closeTime)
	defer cancel()
	defer context.AfterFunc(draining, n.gateway.CutStreams)()
	control.AnnounceStop()
	n.catalog.SetLeaving(true)
	go func() { // a signal cannot be refused
		if err := n.checkSpare(draining); err != nil {
			n.Log.Warn("stopping a voter that etcd cannot spare; `forktree node stop` would have asked first", "why", err)
		}
	}()
	awaitCopies := n.drainer.leaveOrStay(draining, publisher.HandOver)
	defer awaitCopies()

	// Deploys, removals and fencing all bring rights to the node that carries them out.
	stopFencing()
	control.FinishCalls(draining)
	defer inner.AwaitFinishing(closing) // callees on other nodes, which may outlast their callers here
	trialGrace, cancel := context.WithTimeout(context.Background(), graceLimit)
	defer cancel()
	defer publisher.AwaitTrials(trialGrace) // which may outlast the drain, as an instance's does
	publisher.AwaitTrials(draining)
	n.drainer.settle(draining)

	front.Drain(closing)
	// With no successor, other nodes' instances may still need this one's, its vote and its planner.
	together := !n.drainer.reached(rules.Replacing) && len(n.callGraph()) > 0
	// And the last calls of an instance that has outlasted the drain may come back by way of another node.
	mayBeCalled := together || n.runsACaller()
	if !mayBeCalled {
		n.mesh.Drain(closing)
	}
	late := closing.Err() != nil
	if n.finishInstances(closing, together); draining.Err() == nil && !mayBeCalled {
		return
	}
	n.mesh.Drain(closing) // an answer that was read ahead outlasts its instance
	lastWord, cancel := context.WithTimeout(context.Background(), lastWordTime)
	defer cancel()
	if late {
		n.failRequests()
	}
	n.awaitRequests(lastWord, front)
	settling, cancel := context.WithTimeout(context.Background(), lastRightsTime)
	defer cancel()
	n.drainer.settle(settling)
}

// awaitRequests takes no more, from clients or from other nodes, and waits for those in
// progress, wherever they run.
func (n *node) awaitRequests(ctx context.Context, front *gateway.Server) {
	front.Drain(ctx)
	n.mesh.Drain(ctx)
}

// finishInstances gives their grace to the instances that a drain has left, as it does when no other node can take over.
// Callers end before the functions that they call: those of this node, and if it stops together with others, theirs too.
func (n *node) finishInstances(closing context.Context, together bool) {
	graph := n.callGraph()
	closed, _ := closing.Deadline()
	// Each link of a chain on another node keeps to the limits of finishPool.
	ctx, cancel := context.WithDeadline(context.Background(), closed.Add(time.Duration(min(len(graph), chain.MaxDepth))*(closeTime+graceLimit)))
	defer cancel()
	if !together {
		cancel()
	}
	remote := &remoteCallers{node: n, heard: map[string]remoteInstances{}}
	functions, ended := *n.loop.functions.Load(), map[string]chan struct{}{}
	for _, f := range functions {
		ended[f.name] = make(chan struct{})
	}
	var pools sync.WaitGroup
	for _, f := range functions {
		pools.Go(func() {
			defer close(ended[f.name])
			callers := graph.Upstream(f.name)
			for _, caller := range callers {
				if ended[caller] != nil {
					<-ended[caller]
				}
			}
			remote.await(ctx, callers)
			finishPool(f.pool, max(time.Until(closed), closeTime))
		})
	}
	pools.Wait()
	remote.await(ctx, slices.Collect(maps.Keys(graph)))
}

// finishPool waits for a pool's requests for so long, and then for its instances' grace.
func finishPool(pool *dispatch.Pool, patience time.Duration) {
	defer time.AfterFunc(patience, pool.Hurry).Stop()
	finished := make(chan struct{})
	go func() {
		pool.Shutdown()
		close(finished)
	}()
	select {
	case <-finished:
	case <-time.After(patience + graceLimit):
	}
}

// failRequests ends the requests that are still open, each with the error that it would
// get if its instance or the node that runs it had died.
func (n *node) failRequests() {
	n.gateway.GiveUp()
	n.mesh.Close()
	for _, f := range *n.loop.functions.Load() {
		f.pool.Abort()
	}
}

// closeOrLeave closes a part that may be waiting for a disk that hangs, which nothing can interrupt.
// The process is about to end, and what such a part stores outlasts a crash at any point.
func (n *node) closeOrLeave(what string, part io.Closer) {
	closed := make(chan error, 1)
	go func() { closed <- part.Close() }()
	select {
	case <-closed:
	case <-time.After(diskPatience):
		n.Log.Warn("stopping without closing "+what+"; the disk may hang", "waited", diskPatience)
	}
}
