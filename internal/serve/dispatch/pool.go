// Package dispatch runs one function's instances on one node. Requests wait in
// one queue and take whichever instance is free first; instances are forked and
// retired as package plan/pool says, within the node's room and rights.
package dispatch

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A Node is what all of a node's pools share.
type Node struct {
	Name      string
	Runtime   runtime.Runtime
	Room      *Room
	Automatic bool
	Spares    bool // pools may restore a clone ahead
	// FreeMemory is the bytes under the node's limit that nothing has a claim to.
	// The node keeps it current.
	FreeMemory atomic.Int64
	// Acquire pins an image that is in memory or arriving.
	Acquire func(snapshot.ID) (img *image.Image, release func(), ok bool)
	// Changed says that the planner should hear of a function. It must not block.
	Changed func(function string)
	Log     func(event.Event)
	// Now is the agreed time of day. It may be nil if no snapshot has a max_age.
	Now func() time.Time

	spares    spareSet
	readAhead atomic.Int64 // bytes of answers; see nodeAheadBytes
}

// A Source is a published snapshot that the node can fork from.
type Source struct {
	Function manifest.Function
	Snapshot snapshot.ID
	Whole    bool
	// See runtime.Fit.
	CopyBytes   int64
	Concurrency float64
	CostlyForks bool
	// Cold says that instances are replicas. StartTime is then what one took at the deploy, or 0.
	Cold      bool
	StartTime time.Duration
	// Stall is how long a request is expected to wait for pages. It is 0 only for a
	// whole image, and pool.Never while clones may start but are not to be ready.
	Stall time.Duration
	// These say that the node has a stored copy too, that others are copying the image
	// from it, and that it knows the working set.
	Stored, Feeding, Measured bool
	// Load is set while the snapshot is only on the node's disk. It starts
	// loading it, and is called with no lock held.
	Load func() error
	// How the image came here. The instances that it came for are labelled so.
	Mode, Parent string
}

// A Pool is one function's instances on this node.
type Pool struct {
	node     *Node
	function string
	ctx      context.Context
	cancel   context.CancelFunc
	born     time.Time
	executed atomic.Uint64
	lives    sync.WaitGroup // one for each instance
	meter    meter          // belongs to the caller of Measure

	mu        sync.Mutex
	sizer     pool.Sizer
	shares    fair.Shares
	purse     quota.Purse
	room      allot.Share
	source    *Source
	canary    *Source     // the second revision of a split, if it has a share and is whole here
	turns     pool.Turns  // between the two
	forkedFor snapshot.ID // the image has had an instance here, so further forks are local
	instances []*instance // each holds a right
	idle      []*instance // those with a free lane
	ceiling   *int
	startable int  // in the whole site
	stopping  bool // the node is about to exit
	loading   bool // a call of Source.Load is under way
	ready     int
	starting  int
	lined     int       // requests that wait at a busy instance
	queue     list.List // of *waiter
	running   []running // oldest first
	alarmed   bool      // see setAlarm
	firstAt   time.Time // when a pool with no instance last began one, or had it ready
	failure   string    // of the last fork, if it failed
	backoff   time.Duration
	forkAt    time.Time
	canaryAt  time.Time // a canary that fails to start holds back only itself

	early      chan struct{} // while the source's Stall is pool.Never; closed after
	learnUntil time.Time     // zero unless the working set is being learnt
	replacedAt time.Time     // when an instance last made room for a traced one

	streamLanes map[fair.Client]int // the lanes that each client's open streams hold

	expectedStart time.Duration // see expectStarts

	spare       *spare    // it holds a right too
	spareAt     time.Time // none is made before
	runsInFleet bool
	lastFork    time.Time

	remixer  pool.Remixer
	lastMain snapshot.ID // see noteMain
	wasAlone bool        // canaryAlone, when it was last looked at
}

// New returns a pool with no image and no rights.
func New(node *Node, function string) *Pool {
	p := &Pool{node: node, function: function, born: time.Now(), sizer: pool.Sizer{Automatic: node.Automatic}}
	p.shares.Deadline = manifest.New(function).Deadline
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// Close kills every instance.
func (p *Pool) Close() { p.cancel() }

// Shutdown starts no further instance, and returns once each has answered its
// requests and finished its work.
func (p *Pool) Shutdown() {
	p.mu.Lock()
	p.stopping = true
	p.retireAll(nodeStops)
	p.mu.Unlock()
	p.lives.Wait()
}

// Abort is Close, and also sends every request that waits back to be routed again.
func (p *Pool) Abort() {
	p.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.queue.Len() > 0 {
		p.grant(nil)
	}
}

const nodeStops = "the node is stopping"

// Dismiss forgets every source, and ends each instance as soon as it has
// answered the request that it has. The pool can be given a source again.
func (p *Pool) Dismiss(why string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.source, p.canary, p.sizer.Target, p.sizer.Keep = nil, nil, 0, 0
	p.retireAll(why)
}

func (p *Pool) retireAll(why string) {
	defer p.tendSpare()
	p.setEarly(false)
	p.setAllotment(allot.Allotment{})
	for _, in := range p.instances {
		if in.Ready {
			p.retire(in, why)
		}
	}
}

// SetTarget takes the planner's wish.
func (p *Pool) SetTarget(instances int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sizer.Target = instances
	p.reconcile()
}

// SetKeep says how many ready instances must stay, whatever the target. It takes
// effect with the next SetTarget or SetSource.
func (p *Pool) SetKeep(instances int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sizer.Keep = instances
}

// SetSource says what the node has of the newest snapshot; nil is nothing that
// can be forked yet. An older one stays in use until then, if it has instances
// and is not withdrawn.
func (p *Pool) SetSource(newest snapshot.ID, source *Source) {
	p.mu.Lock()
	defer p.mu.Unlock()
	old := p.source
	stillRuns := old != nil && old.Snapshot != newest && old.Whole && p.ready > 0
	if !stillRuns || source != nil && source.Whole {
		p.source = source
	}
	p.expectStarts()
	if p.source == nil {
		p.forkedFor = snapshot.ID{}
	} else {
		p.sizer.Stall, p.shares.Deadline = p.source.Stall, p.source.Function.Deadline
		p.sizer.CostlyForks, p.sizer.Deadline = p.source.CostlyForks || p.source.Cold, p.source.Function.Deadline
	}
	p.setEarly(p.source != nil && p.source.Stall >= pool.Never && !p.stopping)
	p.makeRoomToTrace()
	p.reconcile()
}

// expectStarts has the sizer go by the deploy's measurement until it has its own, whenever
// that changes or clones take the place of replicas.
func (p *Pool) expectStarts() {
	if p.source == nil {
		return
	}
	var expected time.Duration
	if p.source.Cold {
		expected = p.source.StartTime
	}
	if expected != p.expectedStart {
		p.expectedStart = expected
		p.sizer.ExpectStarts(expected)
	}
}

// ForksFrom reports whether the snapshot is the pool's source, which may outlast its time as the newest.
func (p *Pool) ForksFrom(id snapshot.ID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.source != nil && p.source.Snapshot == id
}

func (p *Pool) setEarly(early bool) {
	if early && p.early == nil {
		p.early = make(chan struct{})
	} else if !early && p.early != nil {
		close(p.early)
		p.early = nil
	}
}

// Status is a pool's state at one moment.
type Status struct {
	Serving, Slow        bool
	Ready, Live, Queued  int
	Outgoing             int // of Ready, those that are being replaced
	Ending               int // as in plan.Local
	Spares               int // beside Live
	Rights, Limit        int
	Leaving              int // the rights that a gift has set aside
	Capacity             int
	Speed                float64
	Usage                pool.Usage
	Service, StartTime   time.Duration
	NextReady            time.Duration // these four are as in plan.Local
	Claimed, Open        float64
	Free                 int
	Failure              string // set while forks are held back for it
	LastFailure          string // set until a fork succeeds
	Executed             uint64
	PrivateMemoryCeiling int64
}

// Status returns the pool's state.
func (p *Pool) Status() Status {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := Status{
		Serving: p.source != nil, Slow: p.source != nil && !p.source.Whole,
		Ready: p.ready, Outgoing: p.remixer.Outgoing(), Live: len(p.instances), Queued: p.queue.Len() + p.lined,
		Rights: p.purse.Held(), Leaving: p.purse.Held() - p.purse.Usable(), Limit: p.allowed(), Capacity: p.sizer.Capacity(p.state()),
		Speed: p.sizer.Speed(), Service: p.sizer.Service(), StartTime: p.sizer.StartTime(),
		Executed: p.executed.Load(), LastFailure: p.failure, Ending: p.ending(), Usage: p.sizer.Usage(),
	}
	s.Spares = p.processes() - s.Live
	p.describeOpen(&s)
	if time.Now().Before(p.forkAt) {
		s.Failure = p.failure
	}
	for _, in := range p.instances {
		s.PrivateMemoryCeiling += in.privateBytes
	}
	return s
}

// Local is the pool's part of what its node reports to the planner.
func (s Status) Local() plan.Local {
	return plan.Local{
		Serving: s.Serving, Slow: s.Slow, Speed: s.Speed, Ready: s.Ready, Outgoing: s.Outgoing, Live: s.Live,
		Rights: s.Rights, Leaving: s.Leaving, Limit: s.Limit, Capacity: s.Capacity, Service: s.Service,
		StartTime: s.StartTime, NextReady: s.NextReady, Claimed: s.Claimed, Open: s.Open, Free: s.Free, Ending: s.Ending, Usage: s.Usage,
	}
}

// SetCeiling limits the instances beyond what room does; nil is no limit.
func (p *Pool) SetCeiling(instances *int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ceiling = instances
}

// allowed is the most instances that rights, room and the ceiling permit.
func (p *Pool) allowed() int {
	if p.stopping {
		return 0
	}
	if time.Now().Before(p.forkAt) {
		return min(p.purse.Usable(), p.room.Limit(len(p.instances)))
	}
	room := p.mostRoom()
	if p.ceiling != nil {
		room = min(room, *p.ceiling)
	}
	return min(p.purse.Usable(), room)
}

func (p *Pool) state() pool.State {
	s := pool.State{Ready: p.ready, Idle: len(p.idle), Starting: p.starting, Queued: p.queue.Len() + p.lined, Allowed: p.allowed()}
	s.Lanes = p.lanes()
	s.Long = p.shares.Long() / s.Lanes
	s.Mixed = p.sizer.Keep > 0 && p.mixed()
	if p.source != nil {
		s.Limit = s.Allowed
	}
	if first := p.queue.Front(); first != nil {
		s.Oldest = min(time.Since(first.Value.(*waiter).since), time.Since(p.firstAt))
	}
	if p.split() && p.nextIdle() < 0 {
		s.Idle = 0
	}
	if p.sizer.QueuesInside(s) && len(p.running) > 0 {
		old, _ := p.olderThan(p.sizer.Deadline)
		s.Recent, s.Unanswered = len(p.running)-old, time.Since(p.running[0].since)
	}
	if s.Idle == 0 {
		s.Overdue, s.Longest = p.olderThan(p.sizer.OverdueAfter())
		s.StartingFor = p.startingFor()
	}
	return s
}

// reconcile forks or retires towards the wanted count. It runs, with mu held,
// after everything that could change that count.
func (p *Pool) reconcile() {
	defer p.tendSpare()
	want := p.sizer.Want(time.Since(p.born), p.state())
	defer p.hurryStreams(want)
	p.setAlarm()
	if p.mixed() {
		p.reconcileMix(want)
		return
	}
	p.remixer = pool.Remixer{}
	p.noteMain()
	for p.ready > want && len(p.idle) > 0 {
		p.retire(slices.MinFunc(p.idle, byStreams), p.room.WhyEnd(p.ready))
	}
	if p.source == nil || p.ctx.Err() != nil {
		return
	}
	if want > p.ready+p.starting && p.recall() { // which has gone on from here
		return
	}
	if want > p.ready+p.starting && p.source.Load != nil {
		p.load()
		return
	}
	for p.ready+p.starting < want && len(p.instances) < p.allowed() && p.takeRoom() {
		p.fork(*p.source)
	}
}

// load has the source brought into memory. The depot has a lock of its own and may free
// images meanwhile, so it is called outside the pool's, which every request takes.
func (p *Pool) load() {
	if p.loading {
		return
	}
	p.loading = true
	go func(load func() error) {
		err := load()
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.loading = false; err != nil {
			p.fail(err)
		}
	}(p.source.Load)
}
