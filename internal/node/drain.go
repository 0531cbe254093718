package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/api"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/route"
)

// A phase is how far a node is out of service. Others get ready to do its work
// before it stops doing it.
type phase int32

const (
	inService phase = iota
	// replacing: planners count on none of its room, and so equip other nodes.
	// It still serves all that it did.
	replacing
	// unlisted: it leaves the routing tables, and serves what is on its way.
	unlisted
	// empty: it runs no instance, and passes on any request that still comes.
	empty
)

const (
	// planningRound is long enough for a report to reach the lead, and for the
	// orders that follow to reach every node.
	planningRound = 500 * time.Millisecond
	// imagePatience bounds each wait for images to arrive on other nodes.
	imagePatience = 10 * time.Second
	// catalogPatience is how long a drain waits for etcd. Without it, others
	// take over the node's roles when it falls silent, as after a crash.
	catalogPatience = 2 * time.Second
	drainPoll       = 20 * time.Millisecond
	// heirCount spreads the rights a little; planners move them on from there.
	heirCount = 4
)

var errAlone = errors.New("no other node is in service to take its work")

// A drainer takes a node out of service, and puts it back.
type drainer struct {
	phase atomic.Int32

	mu      sync.Mutex // guards current
	current *drain     // nil while the node is in service
}

// A drain lasts until the node resumes or stops.
type drain struct {
	began      time.Time
	cancel     context.CancelFunc
	waitingFor atomic.Pointer[string]
	emptied    chan struct{}
	ended      chan struct{}
}

func (d *drainer) reached(p phase) bool { return phase(d.phase.Load()) >= p }

// Drain implements api.Backend.
func (n *node) Drain(ctx context.Context) error {
	if len(n.heirs(ctx)) == 0 {
		return errAlone
	}
	d := n.beginDrain()
	select {
	case <-d.emptied:
		return nil
	case <-d.ended:
		return errors.New("the node was put back in service")
	case <-ctx.Done():
		return fmt.Errorf("the node is still draining: it waits for %s", *d.waitingFor.Load())
	}
}

// Resume implements api.Backend.
func (n *node) Resume(ctx context.Context) error {
	n.drainer.mu.Lock()
	defer n.drainer.mu.Unlock()
	if n.stopping.Load() {
		return errors.New("the node is stopping")
	}
	if d := n.drainer.current; d != nil {
		d.cancel()
		<-d.ended
	}
	n.drainer.current = nil
	n.enter(inService)
	n.gateway.SetDraining(false)
	if err := n.catalog.SetDraining(ctx, false); err != nil {
		return fmt.Errorf("the node serves again, but is still listed as draining; try again when etcd is back: %w", err)
	}
	return nil
}

func (n *node) beginDrain() *drain {
	n.drainer.mu.Lock()
	defer n.drainer.mu.Unlock()
	if n.drainer.current == nil {
		ctx, cancel := context.WithCancel(context.Background())
		d := &drain{began: time.Now(), cancel: cancel, emptied: make(chan struct{}), ended: make(chan struct{})}
		d.waitingFor.Store(new("etcd"))
		n.drainer.current = d
		n.gateway.SetDraining(true)
		n.enter(replacing)
		go n.runDrain(ctx, d)
	}
	return n.drainer.current
}

func (n *node) enter(p phase) {
	n.drainer.phase.Store(int32(p))
	n.loop.wake()
}

func (n *node) runDrain(ctx context.Context, d *drain) {
	defer close(d.ended)
	pause := func(length time.Duration) bool {
		select {
		case <-time.After(length):
			return true
		case <-ctx.Done():
		case <-n.catalog.Done():
		}
		return false
	}
	await := func(what string, patience time.Duration, done func() bool) {
		d.waitingFor.Store(&what)
		for began := time.Now(); !done() && time.Since(began) < patience && pause(drainPoll); {
		}
	}
	n.Log.Info("draining")
	await("another voter to lead etcd", catalogPatience, func() bool { return !n.catalog.YieldLeadership() })
	announced := n.announce(ctx)
	if len(*n.loop.functions.Load()) > 0 {
		pause(2 * planningRound) // one for new planners to take over
		await("other nodes to get its images", imagePatience, func() bool { return !n.loop.expecting() })
		n.enter(unlisted)
		pause(planningRound)
	}
	if ctx.Err() != nil {
		return
	}
	n.enter(empty)
	emptied := sync.OnceFunc(func() {
		await("the nodes that it feeds", imagePatience, func() bool { return n.depot.Stats().Children == 0 })
		n.Log.Info("drained", "took", time.Since(d.began).Round(time.Millisecond))
		close(d.emptied)
	})
	// This goes on, since a deploy or a late gift can bring new rights.
	for gap := drainPoll; pause(gap); {
		announced = announced || n.announce(ctx)
		instances, rights, heirless := n.shed(ctx)
		d.waitingFor.Store(new(fmt.Sprintf("%d instances to finish, and for etcd and another node to take %d rights", instances, rights)))
		// Rights that cannot move are no reason to put off a stop. They wait for the node's return.
		stuck := heirless || rights > 0 && !n.catalogAnswers(ctx)
		if instances == 0 && (rights == 0 || stuck && n.stopping.Load()) {
			emptied()
		}
		if gap = drainPoll; stuck || instances+rights == 0 {
			gap = planningRound
		}
	}
}

func (n *node) announce(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	return n.catalog.SetDraining(ctx, true) == nil
}

func (n *node) catalogAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	return n.catalog.Ping(ctx) == nil
}

// expecting reports whether images are on their way for a function that this node runs.
func (l *loop) expecting() (expecting bool) {
	l.do(func() {
		expecting = slices.ContainsFunc(*l.functions.Load(), func(f *function) bool {
			return f.routes != nil && f.routes.Expecting && f.pool.Status().Live > 0
		})
	})
	return expecting
}

// shed starts to give unused rights away, and says what the node still has.
func (n *node) shed(ctx context.Context) (instances, rights int, heirless bool) {
	findHeirs := sync.OnceValue(func() []string { return n.heirs(ctx) })
	for _, f := range *n.loop.functions.Load() {
		status := f.pool.Status()
		instances, rights = instances+status.Live, rights+status.Rights
		unused := status.Rights - status.Live
		if unused <= 0 || status.Leaving > 0 {
			continue
		}
		heirs, to := findHeirs(), map[string]int{}
		heirless = len(heirs) == 0
		for i, heir := range heirs {
			to[heir] = (unused + len(heirs) - 1 - i) / len(heirs)
		}
		n.loop.do(func() { n.loop.startGift(f, to, false) })
	}
	return instances, rights, heirless
}

// heirs names a few nodes that answer and are in service. It prefers this
// site's, and of those the ones that have an image.
func (n *node) heirs(ctx context.Context) []string {
	const batch = 16
	var near, far []string
	for _, m := range n.catalog.View().Members {
		switch {
		case m.Name == n.Name || m.Draining || m.Room == 0:
		case m.Site == n.Site:
			near = append(near, m.Name)
		default:
			far = append(far, m.Name)
		}
	}
	for _, group := range [][]string{near, far} {
		for names := range slices.Chunk(group, batch) {
			images := api.ImagesInService(ctx, n.peers, names)
			heirs := slices.SortedFunc(maps.Keys(images), func(a, b string) int { return images[b] - images[a] })
			if len(heirs) > 0 {
				equipped := slices.DeleteFunc(slices.Clone(heirs), func(name string) bool { return images[name] < images[heirs[0]] })
				return equipped[:min(len(equipped), heirCount)]
			}
		}
	}
	return nil
}

// understate makes the node's report and its pools follow the phase.
func (l *loop) understate(locals []plan.Local) {
	if !l.drainer.reached(replacing) {
		return
	}
	for i := range locals {
		local := &locals[i]
		local.Ceiling, local.Limit = new(0), 0
		f := l.function(local.Function) // nil for a canary's companion
		if l.drainer.reached(empty) || l.drainer.reached(unlisted) && (f == nil || f.servedBeyond(l.Name)) {
			local.Serving, local.Capacity = false, 0
		}
		if l.drainer.reached(empty) && f != nil {
			f.pool.Dismiss("the node is draining")
			f.pool.Recheck()
		}
	}
}

// servedBeyond is false when the node has all of the function's rights. It then
// serves to the last, since nobody can start before it has stopped.
func (f *function) servedBeyond(node string) bool {
	return f.routes != nil && (len(f.routes.Sites) > 0 || slices.ContainsFunc(f.routes.Peers, func(p route.Peer) bool { return p.Node != node }))
}

// leave drains a node that has been told to stop, as far as time allows, and
// returns when no load balancer should be sending to it any more.
func (n *node) leave(ctx context.Context) {
	n.stopping.Store(true)
	if len(n.heirs(ctx)) == 0 {
		return
	}
	d := n.beginDrain()
	select {
	case <-d.emptied:
	case <-ctx.Done():
		n.Log.Warn("stopping before the drain has ended", "waiting_for", *d.waitingFor.Load())
	case <-n.catalog.Done():
	}
	if n.gateway.Balanced() {
		select {
		case <-time.After(time.Until(d.began.Add(n.DrainDelay))):
		case <-ctx.Done():
		}
	}
}
