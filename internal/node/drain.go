package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/control/api"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/connlimit"
	"github.com/forktree/forktree/internal/memory/depot"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// catalogPatience is how long a drain waits for etcd. Without it, others
	// take over the node's roles when it falls silent, as after a crash.
	catalogPatience = 2 * time.Second
	// copiesPatience is how long a stop waits for etcd, if the node has stored copies. It outlasts an election.
	copiesPatience = 5 * time.Second
	drainPoll      = 20 * time.Millisecond
)

var errAlone = errors.New("no other node is in service to take its work")

// A drainer takes a node out of service, and puts it back.
type drainer struct {
	name, site string
	delay      time.Duration // Config.DrainDelay
	log        *slog.Logger
	catalog    *catalog.Catalog
	depot      *depot.Depot
	gateway    *gateway.Gateway
	peers      *api.Peers
	loop       *loop
	permits    *connlimit.Limiter

	phase    atomic.Int32
	stopping atomic.Bool // the node has been told to stop, and cannot resume

	// commands is held from when a command is recorded until it has been acted on,
	// so that the node follows them in the catalog's order.
	commands sync.Mutex

	mu      sync.Mutex // guards current
	current *drain     // nil while the node is in service
}

// A drain lasts until the node resumes or stops.
type drain struct {
	began      time.Time
	cancel     context.CancelFunc
	waitingFor atomic.Pointer[string]
	// settledAt is when a round last began that found nothing more to wait for.
	settledAt atomic.Pointer[time.Time]
	emptied   chan struct{}
	ended     chan struct{}
	// reached are the hosts that have taken a connection. None gets a second, since MySQL bans clients that keep hanging up.
	reached map[string]bool
}

func (dr *drainer) reached(p rules.Phase) bool { return rules.Phase(dr.phase.Load()) >= p }

// Drain returns once the node is empty. The drain goes on if ctx ends first.
func (dr *drainer) Drain(ctx context.Context, cmd catalog.Command) error {
	successors := dr.recipients(ctx)
	if len(successors) == 0 {
		return errAlone
	}
	var d *drain
	err := dr.obey(ctx, cmd, func() error {
		// After any other error the node may be listed as draining, so it drains. It ends no instance while it is alone.
		for errors.Is(dr.catalog.BeginDraining(ctx, successors), catalog.ErrAllDrain) {
			if successors = dr.recipients(ctx); len(successors) == 0 {
				return errAlone
			}
		}
		d = dr.begin()
		return nil
	})
	if err != nil {
		return err
	}
	select {
	case <-d.emptied:
		return nil
	case <-d.ended:
		return errors.New("the node was put back in service")
	case <-ctx.Done():
		return fmt.Errorf("the node is still draining: it waits for %s", *d.waitingFor.Load())
	}
}

// Resume ends a drain, however far it has come.
func (dr *drainer) Resume(ctx context.Context, cmd catalog.Command) error {
	return dr.obey(ctx, cmd, func() error { return dr.end(ctx) })
}

// obey acts on a command, unless a later one has come first.
func (dr *drainer) obey(ctx context.Context, cmd catalog.Command, act func() error) error {
	dr.commands.Lock()
	defer dr.commands.Unlock()
	if err := dr.catalog.Operate(ctx, cmd); err != nil {
		return err
	}
	return act()
}

func (dr *drainer) end(ctx context.Context) error {
	dr.mu.Lock()
	defer dr.mu.Unlock()
	if dr.stopping.Load() {
		return errors.New("the node is stopping")
	}
	if d := dr.current; d != nil {
		d.cancel()
		<-d.ended
	}
	dr.current = nil
	dr.enter(rules.InService)
	dr.gateway.SetDraining(false)
	if err := dr.catalog.SetDraining(ctx, false); err != nil {
		return fmt.Errorf("the node serves again, but is still listed as draining; try again when etcd is back: %w", err)
	}
	return nil
}

func (dr *drainer) begin() *drain {
	dr.mu.Lock()
	defer dr.mu.Unlock()
	if dr.current == nil {
		ctx, cancel := context.WithCancel(context.Background())
		d := &drain{began: time.Now(), cancel: cancel, emptied: make(chan struct{}), ended: make(chan struct{}), reached: map[string]bool{}}
		d.waitingFor.Store(new("etcd"))
		dr.current = d
		dr.gateway.SetDraining(true)
		dr.enter(rules.Replacing)
		go dr.run(ctx, d)
	}
	return dr.current
}

func (dr *drainer) enter(p rules.Phase) {
	dr.phase.Store(int32(p))
	dr.loop.wake()
}

func (dr *drainer) run(ctx context.Context, d *drain) {
	defer close(d.ended)
	pause := func(length time.Duration) bool {
		select {
		case <-time.After(length):
			return true
		case <-ctx.Done():
		case <-dr.catalog.Done():
		}
		return false
	}
	await := func(what string, patience time.Duration, done func() bool) {
		d.waitingFor.Store(&what)
		for began := time.Now(); !done() && time.Since(began) < patience && pause(drainPoll); {
		}
	}
	dr.log.Info("draining")
	await("another voter to lead etcd", catalogPatience, func() bool { return !dr.catalog.YieldLeadership() })
	announced := dr.announce(ctx)
	if len(*dr.loop.functions.Load()) > 0 {
		pause(2 * rules.PlanningRound) // one for new planners to take over
		await("other nodes to get its images", rules.ImagePatience, func() bool { return !dr.loop.expecting() })
		for ctx.Err() == nil && !poll.Closed(dr.catalog.Done()) {
			relieved, patience := dr.loop.watchRelief()
			await("its instances' successors to be ready", patience, relieved)
			obstacle := dr.obstacle(ctx, d)
			if obstacle == "" {
				break
			}
			for d.waitingFor.Store(&obstacle); pause(rules.PlanningRound) && dr.obstacle(ctx, d) == obstacle; {
			}
		}
		dr.enter(rules.Unlisted)
		pause(rules.PlanningRound)
	}
	if ctx.Err() != nil {
		return
	}
	dr.enter(rules.Empty)
	sheddingSince := time.Now()
	emptied := sync.OnceFunc(func() {
		await("the nodes that it feeds", rules.ImagePatience, func() bool { return dr.depot.Stats().Children == 0 })
		dr.log.Info("drained", "took", time.Since(d.began).Round(time.Millisecond))
		close(d.emptied)
	})
	// This goes on, since a deploy or a late gift can bring new rights.
	for gap := drainPoll; pause(gap); {
		round := time.Now()
		announced = announced || dr.announce(ctx)
		instances, rights, alone := dr.shed(ctx)
		d.waitingFor.Store(new(fmt.Sprintf("%d instances to finish, and for etcd and another node to take %d rights", instances, rights)))
		// Rights that cannot move are no reason to put off a stop. They wait for the node's return.
		// But a function whose whole quota waits there is down until then.
		stuck := alone || rights > 0 && !catalogAnswers(ctx, dr.catalog)
		if rights == 0 {
			sheddingSince = round
		}
		worthWaiting := time.Since(sheddingSince) < rules.WholeQuotaPatience && dr.holdsAWholeQuota()
		if instances == 0 && (rights == 0 || stuck && dr.stopping.Load() && !worthWaiting) {
			d.settledAt.Store(&round)
			emptied()
		}
		if gap = drainPoll; stuck || instances+rights == 0 {
			gap = rules.PlanningRound
		}
	}
}

// obstacle words what must happen before the node may end its instances, however long that takes. A node that stops has none.
func (dr *drainer) obstacle(ctx context.Context, d *drain) string {
	if dr.stopping.Load() {
		return ""
	}
	var function string
	dr.loop.do(func() { function = dr.loop.rules.Irreplaceable() })
	if function != "" {
		return fmt.Sprintf("other nodes to start %s, which they fail to; `forktree events` says why, and `forktree node stop` ends it regardless", function)
	}
	if len(dr.recipients(ctx)) == 0 {
		return "another node to be in service"
	}
	return dr.lackOfSuccessors(ctx, d)
}

func (dr *drainer) holdsAWholeQuota() bool {
	records := dr.catalog.View().Functions
	return slices.ContainsFunc(*dr.loop.functions.Load(), func(f *function) bool {
		return f.pool.Status().Rights >= max(1, records[f.name].Minted)
	})
}

func (dr *drainer) announce(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	return dr.catalog.SetDraining(ctx, true) == nil
}

func catalogAnswers(ctx context.Context, c *catalog.Catalog) bool {
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	return c.Ping(ctx) == nil
}

// shed starts to give unused rights away, and says what the node still has.
func (dr *drainer) shed(ctx context.Context) (instances, rights int, alone bool) {
	findRecipients := sync.OnceValue(func() []string { return dr.recipients(ctx) })
	for _, f := range *dr.loop.functions.Load() {
		status := f.pool.Status()
		instances, rights = instances+status.Live, rights+status.Rights
		unused := status.Rights - status.Live
		if unused <= 0 || status.Leaving > 0 {
			continue
		}
		to := rules.ShareOut(unused, findRecipients())
		alone = len(to) == 0
		dr.loop.do(func() {
			if !f.rules.Stays() {
				dr.loop.startGift(f, to, false)
			}
		})
	}
	return instances, max(rights, dr.rightsInLedger()), alone
}

// rightsInLedger includes those that the pools have not heard of yet.
func (dr *drainer) rightsInLedger() (rights int) {
	view := dr.catalog.View()
	for _, parcel := range view.Parcels {
		if _, deployed := view.Functions[parcel.Function]; deployed {
			rights += parcel.Count
		}
	}
	return rights
}

// recipients names a few nodes that answer and are in service. It prefers those that
// have etcd, then this site's, and of those the ones that have an image.
func (dr *drainer) recipients(ctx context.Context) []string {
	var lastResort []string
	for _, names := range dr.candidates() {
		withEtcd, without := api.ImagesInService(ctx, dr.peers, names)
		if len(withEtcd) > 0 {
			return bestEquipped(withEtcd)
		}
		if len(lastResort) == 0 {
			lastResort = bestEquipped(without)
		}
		if len(lastResort) > 0 && dr.catalog.ReadTime() == 0 { // no right can move from here, so any will do
			break
		}
	}
	return lastResort
}

// candidates lists the other members that are meant to run instances, in batches to ask at once. This site's come first.
func (dr *drainer) candidates() [][]string {
	const batch = 16
	var near, far []string
	for _, m := range dr.catalog.View().Members {
		switch {
		case m.Name == dr.name || m.Draining || m.Room == 0:
		case m.Site == dr.site:
			near = append(near, m.Name)
		default:
			far = append(far, m.Name)
		}
	}
	return slices.AppendSeq(slices.Collect(slices.Chunk(near, batch)), slices.Chunk(far, batch))
}

// bestEquipped names a few of the nodes that have the most images.
func bestEquipped(images map[string]int) []string {
	nodes := slices.SortedFunc(maps.Keys(images), func(a, b string) int { return images[b] - images[a] })
	equipped := slices.DeleteFunc(slices.Clone(nodes), func(name string) bool { return images[name] < images[nodes[0]] })
	return equipped[:min(len(equipped), rules.Recipients)]
}

// leave drains a node that has been told to stop, as far as time allows, and
// returns when no load balancer should be sending to it any more. Its stored copies
// may still be moving, which must not use up the time that its last requests need.
func (dr *drainer) leave(ctx context.Context, handOver func(context.Context) error) (awaitCopies func()) {
	dr.mu.Lock() // or a resume could undo what follows
	dr.stopping.Store(true)
	dr.gateway.SetDraining(true)
	warned := time.Now()
	if dr.current != nil {
		warned = dr.current.began
	}
	dr.mu.Unlock()

	var moving sync.WaitGroup
	if len(dr.recipients(ctx)) > 0 {
		d := dr.begin()
		moving.Go(func() { dr.moveCopies(ctx, handOver) })
		select {
		case <-d.emptied:
		case <-d.ended:
		case <-ctx.Done():
			dr.log.Warn("stopping before the drain has ended", "waiting_for", *d.waitingFor.Load())
		case <-dr.catalog.Done():
		}
	}
	if dr.gateway.Balanced() {
		poll.Sleep(ctx, time.Until(warned.Add(dr.delay)))
	}
	return moving.Wait
}

// moveCopies holds a stop up for etcd only briefly. The copies stay on the disk, and
// the node cannot be removed while one of them is the last.
func (dr *drainer) moveCopies(ctx context.Context, handOver func(context.Context) error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var patience time.Duration
	if len(dr.depot.Stored()) > 0 {
		patience = copiesPatience
	}
	go func() {
		defer cancel()
		for heard := time.Now(); poll.Sleep(ctx, rules.PlanningRound); {
			if catalogAnswers(ctx, dr.catalog) {
				heard = time.Now()
			} else if time.Since(heard) > patience {
				return
			}
		}
	}()
	moved := make(chan error, 2)
	go func() { moved <- handOver(ctx) }()
	context.AfterFunc(ctx, func() { // the hand-over ends at once then, unless it waits for the disk
		time.AfterFunc(time.Second, func() { moved <- errors.New("the disk does not answer") })
	})
	if err := <-moved; err != nil && len(dr.depot.Stored()) > 0 {
		dr.log.Warn("stopping with stored copies that may be needed, so keep this node's disk", "err", err)
	}
}

// settle waits for a stopping node to give away the rights that have come to it since it
// was drained, or that its last instances had. It ends early if they cannot move.
func (dr *drainer) settle(ctx context.Context) {
	began := time.Now()
	if dr.rightsInLedger() == 0 || !dr.reached(rules.Replacing) && len(dr.recipients(ctx)) == 0 {
		return
	}
	for d := dr.begin(); dr.rightsInLedger() > 0 && !poll.Closed(d.ended) && poll.Sleep(ctx, drainPoll); {
		if at := d.settledAt.Load(); at != nil && at.After(began) {
			return
		}
	}
}

// expecting reports whether images are on their way for a function that this node runs.
func (l *loop) expecting() (expecting bool) {
	l.do(func() { expecting = l.rules.Expecting() })
	return expecting
}

// watchRelief returns a check that other nodes have taken over from this one's instances, and the longest that a start may take.
func (l *loop) watchRelief() (check func() bool, patience time.Duration) {
	relieved := func(time.Duration) bool { return true } // if the loop has ended
	l.do(func() {
		relieved = l.rules.WatchRelief()
		for _, f := range *l.functions.Load() {
			patience = max(patience, f.record.Spec.WarmupTimeout)
		}
	})
	return func() bool {
		all := true
		l.do(func() { all = relieved(l.now()) })
		return all
	}, patience
}
