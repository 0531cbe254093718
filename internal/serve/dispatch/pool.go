// Package dispatch runs one function's instances on one node. Requests wait in
// one queue and take whichever instance is free first; instances are forked and
// retired as package plan/instances says, within the node's room and rights.
package dispatch

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/reads"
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
	// History, which may be nil, is given to each replica's start.
	History *reads.History

	spares    spareSet
	readAhead atomic.Int64 // bytes of answers; see nodeAheadBytes
}

// A Source is a published snapshot that the node can fork from.
type Source struct {
	Function manifest.Function
	Snapshot snapshot.ID
	Revision int64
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

func (s *Source) describe() *instances.Source {
	if s == nil {
		return nil
	}
	return &instances.Source{
		Snapshot: s.Snapshot.String(), Whole: s.Whole, OnDisk: s.Load != nil, Lanes: s.Function.Lanes(), Concurrency: s.Concurrency,
		Deadline: s.Function.Deadline, Idle: s.Function.Idle, Stall: s.Stall, Permits: lowestLimit(s.Function),
		CostlyForks: s.CostlyForks, Cold: s.Cold, StartTime: s.StartTime, Handle: s,
	}
}

func sourceOf(described *instances.Source) *Source {
	if described == nil {
		return nil
	}
	return described.Handle.(*Source)
}

func (p *Pool) source() *Source { return sourceOf(p.rules.Source()) }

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

	mu       sync.Mutex // guards the rest
	rules    *instances.Pool
	loading  bool                                 // a call of Source.Load is under way
	retrying bool                                 // a timer of retryLater is set
	gateway  func(context.Context, []byte) []byte // see SetGateway

	early      chan struct{} // while the source's Stall is pool.Never; closed after
	learnUntil time.Time     // zero unless the working set is being learnt
	replacedAt time.Time     // when an instance last made room for a traced one

	baselineAt time.Time // see baselinePause

	streamLanes map[fair.Client]int // the lanes that each client's open streams hold

	spare   *spare    // it holds a right too
	spareAt time.Time // none is made before
}

// New returns a pool with no image and no rights.
func New(node *Node, function string) *Pool {
	p := &Pool{node: node, function: function, born: time.Now()}
	p.rules = instances.New(host{p}, node.Automatic, manifest.New(function).Deadline)
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// Close kills every instance.
func (p *Pool) Close() { p.cancel() }

// Shutdown starts no further instance, and returns once each has answered its
// requests and finished its work.
func (p *Pool) Shutdown() {
	p.mu.Lock()
	p.setEarly(false)
	p.rules.Stop()
	p.mu.Unlock()
	p.lives.Wait()
}

// Abort is Close, and also sends every request that waits back to be routed again.
func (p *Pool) Abort() {
	p.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.SendBack()
}

// Dismiss forgets every source, and ends each instance as soon as it has
// answered the request that it has. The pool can be given a source again.
func (p *Pool) Dismiss(why string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.setEarly(false)
	p.rules.Dismiss(why)
}

// SetTarget takes the planner's wish.
func (p *Pool) SetTarget(instances int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.Sizer.Target = instances
	p.rules.Reconcile()
}

// SetStay sets pool.Mix.Stay. It takes effect with the next SetTarget.
func (p *Pool) SetStay(stay bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.Stay = stay
}

// SetFleet takes the lead's view of the function. It takes effect with the next SetTarget or Dismiss.
func (p *Pool) SetFleet(outlook plan.Outlook) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.Fleet = outlook
}

// SetKeep says how many ready instances must stay, whatever the target. It takes
// effect with the next SetTarget or SetSource.
func (p *Pool) SetKeep(instances int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.Sizer.Keep = instances
}

// SetCanary gives percent of the requests to a second revision, whose image
// must be whole; nil ends that. It takes effect with the next SetSource.
func (p *Pool) SetCanary(source *Source, percent int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.SetCanary(source.describe(), percent)
}

// SetSource says what the node has of the newest snapshot; nil is nothing that
// can be forked yet. An older one stays in use until then, if it has instances
// and is not withdrawn.
func (p *Pool) SetSource(newest snapshot.ID, source *Source) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.SetSource(newest.String(), source.describe())
	source = p.source()
	p.setEarly(source != nil && source.Stall >= pool.Never && !p.rules.Stopping())
	if !p.rules.HasBuyers() { // a working set is not worth their carts
		p.makeRoomToTrace()
	}
	p.rules.Reconcile()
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
	plan.Local           // the pool's part of what its node reports to the planner
	Queued               int
	Spares               int    // beside Live
	Failure              string // set while forks are held back for it
	LastFailure          string // set until a fork succeeds
	Executed             uint64
	PrivateMemoryCeiling int64
}

// Status returns the pool's state.
func (p *Pool) Status() Status {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := Status{Local: p.rules.Describe(), Queued: p.rules.Queued(), Executed: p.executed.Load()}
	s.Ending, s.Spares = p.ending(), p.processes()-s.Live
	why, holdsBack := p.rules.Failure()
	s.LastFailure = why
	if holdsBack {
		s.Failure = why
	}
	for in := range p.instances {
		s.PrivateMemoryCeiling += in.PrivateBytes
	}
	return s
}

// SetCeiling limits the instances beyond what room does; nil is no limit.
func (p *Pool) SetCeiling(instances *int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.Ceiling = instances
}
