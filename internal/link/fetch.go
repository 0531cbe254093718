package link

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/image"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/snapshot"
)

// ErrNoHolder ends a fetch that cannot be finished.
var ErrNoHolder = errors.New("no reachable node has the missing chunks")

// A Client fetches snapshots for one node.
type Client struct {
	Self    string
	Slots   *Slots
	Holders func(snapshot.ID) []string // may be nil

	// Dial connects to a node's page server. Cancelling the context must end a
	// dial that hangs.
	Dial func(ctx context.Context, node string, lazy bool) (net.Conn, error)

	LazyLatency time.Duration // added to every request on a lazy link
	Patient     bool          // see source.Config

	Received Meter
}

// A Sink takes verified chunks, from several goroutines at once. Only an
// *image.Image can have a lazy link.
type Sink interface {
	Add(snapshot.Chunk) error
	Bitmap() snapshot.Bitmap
}

// A Status is where a fetch gets its chunks at present.
type Status struct {
	Parents     []string // by stripe; see source.Machine.Parents
	LazyParent  string
	LazyPending bool // a first lazy link is still being asked for
}

// A Fetch fills one sink. It only carries out what a source.Machine decides.
type Fetch struct {
	client   *Client
	manifest snapshot.Manifest
	id       snapshot.ID
	feed     source.Feed
	sink     Sink

	// OnNews gets the machine's Orphaned, Rescued and Refused actions, and
	// OnStatus each change of status. Set them before Run, which calls them.
	OnNews   func(source.Action)
	OnStatus func(Status)

	reports chan report
	addLazy chan []string
	bulk    [source.MaxStripes]atomic.Pointer[stream] // the accepted streams
	running sync.WaitGroup
	faults  faultTimer

	// Only Run's goroutine changes these.
	machine *source.Machine
	stripes int
	began   time.Time
	streams map[source.ConnID]*stream
	spares  [source.MaxStripes]*spare
	status  Status
}

// A report is something that a connection's goroutines tell the fetch at once.
type report struct {
	stream *stream
	offers []source.Offer // a probe's answer
	cause  source.Cause   // it failed
	fatal  error          // the sink failed
}

// NewFetch prepares to fill a sink with a snapshot's chunks.
func (c *Client) NewFetch(m snapshot.Manifest, feed source.Feed, sink Sink) *Fetch {
	return &Fetch{
		client: c, manifest: m, id: m.ID(), feed: feed, sink: sink,
		OnNews: func(source.Action) {}, OnStatus: func(Status) {},
		reports: make(chan report), addLazy: make(chan []string, 1),
		streams: map[source.ConnID]*stream{},
	}
}

// AddLazy asks for a lazy link, if the fetch has none. It never blocks.
func (f *Fetch) AddLazy(parents []string) {
	select {
	case f.addLazy <- parents:
	default: // an equally fresh request is waiting
	}
}

// FaultTime is how long the lazy link has lately taken to bring a chunk, or 0 if
// it has brought none. The code is timed too, so it is known before a clone starts.
func (f *Fetch) FaultTime() time.Duration { return f.faults.recent() }

// Run returns when the sink is whole, or cannot become so. By then every
// connection is closed and the slot is free.
func (f *Fetch) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		for _, s := range f.streams {
			s.close()
		}
		f.running.Wait()
	}()
	var whole <-chan struct{} // without it, the next tick notices
	if img, ok := f.sink.(*image.Image); ok {
		whole = img.Whole()
	} else {
		f.feed.Lazy = nil
	}
	config := source.Config{Self: f.client.Self, Feed: f.feed, Chunks: f.manifest.Chunks(), Patient: f.client.Patient}
	if f.client.Holders != nil {
		config.Holders = func() []string { return f.client.Holders(f.id) }
	}
	f.began = time.Now()
	f.machine = source.New(config, 0)
	f.stripes = f.machine.Stripes()
	ticker := time.NewTicker(source.TickEvery)
	defer ticker.Stop()
	for {
		if ended, err := f.act(ctx); ended {
			return err
		}
		select {
		case <-ticker.C:
			f.tick()
		case r := <-f.reports:
			if r.fatal != nil {
				return r.fatal
			}
			f.tell(ctx, r)
		case parents := <-f.addLazy:
			if whole != nil {
				f.machine.AddLazy(f.now(), parents)
			}
		case <-whole:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (f *Fetch) now() time.Duration { return time.Since(f.began) }

// tick samples the connections' counters, which keeps the machine and its
// channel off the path of every chunk.
func (f *Fetch) tick() {
	now := f.now()
	for id, s := range f.streams {
		if news, alive := s.sample(); alive {
			f.machine.Heard(now, id, news)
		}
	}
	have, chunks := f.sink.Bitmap(), f.manifest.Chunks()
	for stripe := range f.stripes {
		missing := 0
		for i := stripe; i < chunks; i += f.stripes {
			if !have.Has(i) {
				missing++
			}
		}
		f.machine.Missing(now, stripe, missing)
	}
	f.machine.Tick(now)
}

func (f *Fetch) tell(ctx context.Context, r report) {
	s, now := r.stream, f.now()
	if f.streams[s.id] == nil {
		return // the machine closed it first
	}
	switch {
	case r.cause != "":
		if news, alive := s.sample(); alive {
			f.machine.Heard(now, s.id, news)
		}
		f.hangUp(s.id)
		f.machine.Failed(now, s.id, r.cause)
	case r.offers != nil:
		f.hangUp(s.id)
		f.machine.Offered(now, s.id, r.offers)
	default:
		if s.role == source.Bulk {
			f.bulk[s.stripe].Store(s)
			f.dialSpare(ctx, s.stripe, s.node)
		}
		f.machine.Accepted(now, s.id)
	}
}

// act carries out the machine's actions, and reports whether the fetch is over.
func (f *Fetch) act(ctx context.Context) (ended bool, err error) {
	for actions := f.machine.Actions(); len(actions) > 0; actions = f.machine.Actions() {
		for _, a := range actions {
			switch a.Kind {
			case source.Open:
				f.open(ctx, a)
			case source.Close:
				f.hangUp(a.Conn)
			case source.Done:
				return true, nil
			case source.Lost:
				return true, ErrNoHolder
			default:
				f.OnNews(a)
			}
		}
	}
	now, was := Status{f.machine.Parents(), f.machine.LazyParent(), f.machine.LazyPending()}, f.status
	if !slices.Equal(now.Parents, was.Parents) || now.LazyParent != was.LazyParent || now.LazyPending != was.LazyPending {
		f.status = now
		f.OnStatus(now)
	}
	return false, nil
}

func (f *Fetch) open(ctx context.Context, a source.Action) {
	s := &stream{fetch: f, id: a.Conn, role: a.Role, node: a.Node, stripe: a.Stripe, giveBack: func() {}}
	if a.Role == source.Lazy {
		var ok bool
		if s.giveBack, ok = f.client.Slots.take(); !ok {
			f.machine.Failed(f.now(), a.Conn, source.NoOwnSlot)
			return
		}
	}
	if a.Role == source.Bulk {
		s.have = make(chan int, maxQueuedRequests)
		if ahead := f.spares[a.Stripe]; ahead != nil && ahead.node == a.Node {
			s.spare = ahead
		}
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	f.streams[a.Conn] = s
	f.running.Go(s.run)
}

func (f *Fetch) hangUp(id source.ConnID) {
	if s := f.streams[id]; s != nil {
		s.close()
		delete(f.streams, id)
	}
}
