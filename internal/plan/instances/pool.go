// Package instances holds the rules for one function's instances on one node: when they are forked and
// retired, which request gets which, and who waits. Package pool does the arithmetic of their number.
//
// It has no I/O, no clock and no lock. Package dispatch drives it with real processes, and the simulator with modelled ones.
package instances

import (
	"container/list"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/quota"
)

// A Host carries out a Pool's decisions. No method waits.
type Host interface {
	Now() time.Duration
	// Closed says that no process can be started any more.
	Closed() bool
	// Room is the node's, which its pools share. ChangeRoom replaces this pool's share, unless it adds instances that do not fit.
	Room() allot.Room
	ChangeRoom(share *allot.Share, next allot.Share) bool

	// Fork starts an instance, whose room is taken, and passes it to Add.
	Fork(*Source)
	// Load starts to bring a source that is OnDisk into memory, and calls Fail if it cannot.
	Load(*Source)
	// Recall passes Reinstate a retired instance that can serve again, and reports whether there was one.
	Recall() bool
	// TendSpare makes a spare or gives it up, as WantsSpare says.
	TendSpare()
	// SetAlarm has Alarm called after that long.
	SetAlarm(time.Duration)
}

// A Source is a published snapshot that the node can fork from.
type Source struct {
	Snapshot       string
	Whole, OnDisk  bool
	Lanes          int
	Concurrency    float64 // how many of those a clone really works on at once; 0 if that is not known
	Deadline, Idle time.Duration
	Stall          time.Duration // see pool.Sizer
	CostlyForks    bool
	Permits        int // the lowest of its connection_limits, or 0
	// Cold says that instances are replicas. StartTime is then what one took at the deploy, or 0.
	Cold      bool
	StartTime time.Duration

	Handle any // the host's
}

// A Pool is one function's instances on one node. Call Reconcile after a change to any of its settings.
type Pool struct {
	host Host

	// Settings.
	Sizer     pool.Sizer
	Purse     quota.Purse
	Ceiling   *int // limits the instances beyond what room does; nil is no limit
	Startable int  // as in route.Table
	Fleet     plan.Outlook
	Stay      bool // as in pool.Mix

	source   *Source
	canary   *Source // the second revision of a split, if it has a share and is whole here
	room     allot.Share
	stopping bool // the node is about to exit

	all             []*Instance // each holds a right
	idle            []*Instance // those with a free lane
	ready, starting int
	overdue         int           // starts that are not counted on
	blocked         int           // those with WorkersTaken
	firstAt         time.Duration // when a pool with no instance last began one, or had it ready
	lastFork        time.Duration
	forkedFor       string        // the image has had an instance here, so further forks are local
	expectedStart   time.Duration // see expectStarts

	wholeAt      time.Duration // when the source last became whole
	givenUp      int           // starts, as hung, since one succeeded
	stalledUntil time.Duration

	failure         string // of the last fork, if it failed
	backoff, forkAt time.Duration
	canaryAt        time.Duration // a canary that fails to start holds back only itself

	queue       list.List // of *Waiter
	bonds, tied int       // those in the queue that have one, and of those the ones that are route.Bond.Tied
	heldLong    int       // and the ones that are route.Bond.Overdue
	lined       int       // requests that wait at a busy instance
	running     []running // oldest first
	shares      fair.Shares
	flow        pool.FlowMeter
	lastTook    time.Duration // see Took
	alarmed     bool
	calmAt      time.Duration // when a request last had no wait here, or found no instance
	spiltAt     time.Duration // when one last waited in vain

	unevenUntil time.Duration // until when some requests are expected to pass others, or to be slow

	staying staying

	turns    pool.Turns // between the two revisions of a split
	remixer  pool.Remixer
	lastMain string // see noteMain
	wasAlone bool   // canaryAlone, when it was last looked at
}

// New returns a pool with no source and no rights. The deadline holds until it has a source.
func New(host Host, automatic bool, deadline time.Duration) *Pool {
	return &Pool{host: host, Sizer: pool.Sizer{Automatic: automatic}, shares: fair.Shares{Deadline: deadline}, lastFork: -time.Hour}
}

// All returns the instances, oldest first, in a slice that is the pool's own.
func (p *Pool) All() []*Instance { return p.all }

// Ready counts the instances that are in service.
func (p *Pool) Ready() int { return p.ready }

// Source is nil if nothing can be forked.
func (p *Pool) Source() *Source { return p.source }

// SetSource says what the node has of the newest snapshot; nil is nothing that can be forked yet.
// An older one stays in use until then, if it has instances and is not withdrawn.
func (p *Pool) SetSource(newest string, source *Source) {
	old := p.source
	stillRuns := old != nil && old.Snapshot != newest && old.Whole && p.ready > 0
	if !stillRuns || source != nil && source.Whole {
		p.source = source
	}
	if p.source == nil {
		p.forkedFor = ""
		return
	}
	if old == nil || !old.Whole {
		p.wholeAt = p.host.Now()
	}
	p.expectStarts()
	p.Sizer.Stall, p.shares.Deadline = p.source.Stall, p.source.Deadline
	p.Sizer.CostlyForks, p.Sizer.Deadline = p.source.CostlyForks || p.source.Cold, p.source.Deadline
}

// expectStarts has the sizer go by the deploy's measurement until it has its own, whenever
// that changes or clones take the place of replicas.
func (p *Pool) expectStarts() {
	var expected time.Duration
	if p.source.Cold {
		expected = p.source.StartTime
	}
	if expected != p.expectedStart {
		p.expectedStart = expected
		p.Sizer.ExpectStarts(expected)
	}
}

// SetAllotment takes the planner's word on the node's room.
func (p *Pool) SetAllotment(a allot.Allotment) {
	if a != p.room.Allotment {
		p.host.ChangeRoom(&p.room, allot.Share{Allotment: a, Instances: p.room.Instances})
	}
}

// Allowed is the most instances that rights, room and the ceiling permit.
func (p *Pool) Allowed() int {
	if p.stopping {
		return 0
	}
	if p.failing() {
		return min(p.Purse.Usable(), p.room.Limit(len(p.all)))
	}
	room := p.host.Room().Most(p.room)
	if p.Ceiling != nil {
		room = min(room, *p.Ceiling)
	}
	return min(p.Purse.Usable(), room)
}

// mayKeepAll is false while the pool has more ready instances than rights or its allotment
// allow. None is then given a queued request, so the first to fall idle is the one that ends.
func (p *Pool) mayKeepAll() bool { return p.ready <= p.room.Limit(p.Purse.Usable()) }

// State is what the sizer goes by.
func (p *Pool) State() pool.State {
	s := pool.State{Ready: p.ready, Idle: len(p.idle), Starting: p.starting, Queued: p.Queued(), Allowed: p.Allowed()}
	s.Lanes, s.Window = p.lanes(), p.window()
	s.Long = max(p.shares.Long()/s.Lanes, p.blocked)
	s.Crowded = p.crowded()
	s.Starved = p.blocked > 0 && slices.ContainsFunc(p.all, (*Instance).isStarved)
	s.Mixed = p.Sizer.Keep > 0 && p.Mixed()
	if p.source != nil {
		s.Limit = s.Allowed
	}
	if first := p.queue.Front(); first != nil {
		s.Oldest = p.host.Now() - max(first.Value.(*Waiter).since, p.firstAt)
	}
	if p.split() && p.nextIdle() < 0 || p.windowFull() {
		s.Idle = 0
	}
	if p.Sizer.QueuesInside(s) && len(p.running) > 0 {
		old, _ := p.olderThan(p.Sizer.Deadline)
		s.Recent, s.Unanswered = len(p.running)-old, p.host.Now()-p.running[0].since
	}
	if s.Idle == 0 {
		s.Overdue, s.Longest = p.olderThan(p.Sizer.OverdueAfter())
		s.StartingFor = p.startingFor()
	}
	return s
}

// lanes is how many requests an instance takes at once.
func (p *Pool) lanes() int {
	switch {
	case len(p.all) > 0:
		return p.all[len(p.all)-1].Lanes
	case p.source != nil:
		return p.source.Lanes
	}
	return 1
}

// Reconcile forks or retires towards the wanted count.
func (p *Pool) Reconcile() {
	defer p.host.TendSpare()
	defer p.serveQueue()
	p.superviseStarts()
	want := p.withBuyers(p.Sizer.Want(p.host.Now(), p.State()))
	defer p.hurryStreams(want)
	defer p.yieldStreams()
	p.setAlarm()
	p.shedStarts()
	p.tendHealth(want)
	withTrial := p.tendOverdue(want)
	if p.Mixed() {
		p.reconcileMix(want)
		return
	}
	p.remixer = pool.Remixer{}
	p.noteMain()
	p.retireSurplus(want)
	switch {
	case withTrial <= p.ready+p.starting || p.source == nil || p.host.Closed():
	case p.host.Recall(): // which has gone on from here
	case p.source.OnDisk:
		p.host.Load(p.source)
	default:
		for p.ready+p.starting < withTrial && len(p.all) < p.Allowed() && p.mayFork() && p.takeRoom() {
			p.host.Fork(p.source)
		}
	}
}

func (p *Pool) takeRoom() bool { return p.host.ChangeRoom(&p.room, p.room.Plus(1)) }

// WantsSpare reports whether the pool's next clone is worth restoring ahead.
func (p *Pool) WantsSpare() bool {
	s := p.source
	return s != nil && s.CostlyForks && s.Whole && !s.Cold && p.Sizer.Automatic && p.canary == nil && p.overdue == 0 && !p.host.Closed() &&
		pool.KeepsSpare(p.ready, p.starting, p.Fleet.Running() > 0, p.host.Now()-p.lastFork) && len(p.all) < p.Allowed()
}

// BeginGift sets rights aside: unused ones, or with recall any that no held total needs, whose instances then retire.
func (p *Pool) BeginGift(to map[string]int, recall bool) (quota.Gift, bool) {
	kept := max(len(p.all), p.Sizer.Target)
	if recall {
		kept = p.Sizer.Kept(p.State())
	}
	gift, ok := p.Purse.Give(to, kept)
	p.Reconcile()
	return gift, ok
}
