package node

import (
	"context"
	"io"
	"time"

	"github.com/forktree/forktree/internal/control/api"
	"github.com/forktree/forktree/internal/control/publish"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/serve/gateway"
)

const (
	// closeTime is the least that a stopping node waits for its clients' last answers.
	closeTime = 3 * time.Second
	// lastWordTime is for the errors of requests that outlast a stop to reach their
	// clients, and for the rights that they held to move.
	lastWordTime = 2 * time.Second
	// diskPatience is how long a node that has done all else waits for a part that uses the disk.
	diskPatience = 10 * time.Second
)

// shutDown finishes or explicitly fails all that the node has accepted.
func (n *node) shutDown(control *api.Server, front *gateway.Server, publisher *publish.Publisher, stopFencing func()) {
	draining, cancel := context.WithTimeout(context.Background(), n.DrainTimeout)
	defer cancel()
	closing, cancel := context.WithTimeout(context.Background(), n.DrainTimeout+closeTime)
	defer cancel()
	control.AnnounceStop()
	n.catalog.SetLeaving(true)
	go func() { // a signal cannot be refused
		if err := n.checkSpare(draining); err != nil {
			n.Log.Warn("stopping a voter that etcd cannot spare; `forktree node stop` would have asked first", "why", err)
		}
	}()
	awaitCopies := n.drainer.leave(draining, publisher.HandOver)
	defer awaitCopies()

	// Deploys, removals and fencing all bring rights to the node that carries them out.
	stopFencing()
	control.FinishCalls(draining)
	n.drainer.settle(draining)

	n.awaitRequests(closing, front)
	late := closing.Err() != nil
	if n.finishInstances(); !late {
		return
	}
	lastWord, cancel := context.WithTimeout(context.Background(), lastWordTime)
	defer cancel()
	n.failRequests()
	n.awaitRequests(lastWord, front)
	n.drainer.settle(lastWord)
}

// awaitRequests takes no more, from clients or from other nodes, and waits for those in
// progress, wherever they run.
func (n *node) awaitRequests(ctx context.Context, front *gateway.Server) {
	front.Drain(ctx)
	n.mesh.Drain(ctx)
}

// finishInstances gives their grace to the instances that a drain has left, as
// it does when no other node can take over.
func (n *node) finishInstances() {
	finished := make(chan struct{})
	go func() {
		n.shutDownPools()
		close(finished)
	}()
	select {
	case <-finished:
	case <-time.After(manifest.MaxGrace + time.Second):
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
