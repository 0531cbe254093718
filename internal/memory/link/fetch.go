package link

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/workset"
	"github.com/forktree/forktree/internal/sys/poll"
)

// runChunks is how many neighbouring chunks are asked for, and written, together.
const runChunks = 4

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

	images sync.Map // the running fetches of images, by snapshot.ID
}

// withMachine calls use with the machine that is fetching a snapshot's image, if there is one.
func (c *Client) withMachine(id snapshot.ID, use func(*source.Machine)) {
	if c == nil {
		return
	}
	if f, ok := c.images.Load(id); ok {
		f.(*Fetch).tell(func(m *source.Machine, _ time.Duration) { use(m) })
	}
}

// A Sink takes verified chunks, from several goroutines at once. Only an
// *image.Image can have a lazy link.
type Sink interface {
	Add(snapshot.Chunk) error
	Bitmap() snapshot.Bitmap
}

// A Status is where a fetch gets its chunks at present.
type Status struct {
	Parents     []string // see source.Machine.Parents
	LazyParent  string
	LazyPending bool // a first lazy link is still being asked for
}

// These kinds of news come once each, beside the machine's own.
const (
	Connected  source.Kind = "connected"   // Node is the first to accept
	FirstChunk source.Kind = "first chunk" // and Node the first to deliver
)

// A Fetch fills one sink. It only carries out what a source.Machine decides.
type Fetch struct {
	client   *Client
	manifest snapshot.Manifest
	id       snapshot.ID
	feed     source.Feed
	sink     Sink
	image    *image.Image // the sink, if it is one

	sources, peers atomic.Int32 // that the latest feed has it connect to

	// OnNews gets the Orphaned, Rescued, Refused, Connected and FirstChunk actions, and
	// OnStatus each change of status. Set them before Run, which calls them.
	OnNews   func(source.Action)
	OnStatus func(Status)

	feeds   chan source.Feed
	wake    chan struct{} // receives a value when there is news
	running sync.WaitGroup
	faults  faultTimer
	ctx     context.Context
	abort   context.CancelCauseFunc
	began   time.Time
	status  Status // only Run's goroutine uses it

	stragglers workset.Stragglers // likewise

	mu      sync.Mutex // guards the fields below
	machine *source.Machine
	streams map[source.ConnID]*stream // nil once Run is returning
	news    []source.Action
	reached []source.Kind
}

// NewFetch prepares to fill a sink with a snapshot's chunks.
func (c *Client) NewFetch(m snapshot.Manifest, feed source.Feed, sink Sink) *Fetch {
	f := &Fetch{
		client: c, manifest: m, id: m.ID(), feed: feed, sink: sink,
		OnNews: func(source.Action) {}, OnStatus: func(Status) {},
		feeds: make(chan source.Feed, 1), wake: make(chan struct{}, 1), streams: map[source.ConnID]*stream{},
	}
	f.image, _ = sink.(*image.Image)
	f.adopt(&f.feed)
	return f
}

// adopt notes what the streams need to know of a feed, and drops what the sink cannot have.
func (f *Fetch) adopt(feed *source.Feed) {
	if f.image == nil {
		feed.Lazy = nil
	}
	if len(feed.Parents()) == 0 {
		return
	}
	sources := 0
	for _, list := range feed.Stripes {
		sources += min(len(list), 1)
	}
	f.sources.Store(int32(sources))
	f.peers.Store(int32(len(feed.Peers) * feed.ConnsToPeer()))
}

// Follow passes on newer advice: see source.Machine.Follow. It never blocks, and is
// for one goroutine at a time.
func (f *Fetch) Follow(feed source.Feed) {
	select {
	case older := <-f.feeds:
		feed = older.Updated(feed)
	default:
	}
	f.feeds <- feed
}

// FaultTime is how long the lazy link has lately taken to bring a chunk, or 0 if
// it has brought none. The code is timed too, so it is known before a clone starts.
func (f *Fetch) FaultTime() time.Duration { return f.faults.recent(f.image.Has) }

// Account is the machine's, once Run has returned.
func (f *Fetch) Account() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.machine == nil {
		return ""
	}
	return f.machine.Account()
}

// Run returns when the sink is whole, or cannot become so. By then every
// connection is closed and the slot is free.
func (f *Fetch) Run(ctx context.Context) error {
	f.ctx, f.abort = context.WithCancelCause(ctx)
	defer f.stop()
	config := source.Config{
		Self: f.client.Self, Feed: f.feed, Patient: f.client.Patient,
		Chunks: f.manifest.Chunks(), ChunkBytes: snapshot.ChunkSize, Run: runChunks, First: f.manifest.CodeChunks(),
	}
	if f.client.Holders != nil {
		config.Holders = func() []string { return f.client.Holders(f.id) }
	}
	f.began, f.machine = time.Now(), source.New(config, 0)
	var faults *image.Cursor
	if f.image != nil {
		faults = f.image.Wants()
		defer faults.Close()
		bitmap, _ := f.image.WorkingSet()
		workingSet := source.NewSet(config.Chunks)
		workingSet.AddBitmap(bitmap)
		f.machine.Prefer(source.NewSet(config.Chunks).CatchUp(workingSet))
	}
	if f.image != nil {
		f.client.images.Store(f.id, f)
		defer f.client.images.CompareAndDelete(f.id, f)
	}
	f.tick(faults)
	ticker := time.NewTicker(source.TickEvery)
	defer ticker.Stop()
	for {
		if ended, err := f.report(); ended {
			return err
		}
		select {
		case <-ticker.C:
			f.tick(faults)
		case <-f.wake:
		case feed := <-f.feeds:
			f.adopt(&feed)
			f.tell(func(m *source.Machine, now time.Duration) { m.Follow(now, feed) })
		case <-f.ctx.Done():
			return context.Cause(f.ctx)
		}
	}
}

func (f *Fetch) stop() {
	f.abort(nil)
	f.mu.Lock()
	for id := range f.streams {
		f.hangUp(id)
	}
	f.streams = nil
	f.mu.Unlock()
	f.running.Wait()
}

// tick takes the image's faults, which may be nil.
func (f *Fetch) tick(faults *image.Cursor) {
	have := f.sink.Bitmap()
	var faulted []int
	if faults != nil {
		f.wantStragglers(have)
		for i, ok := faults.Next(); ok; i, ok = faults.Next() {
			faulted = append(faulted, i)
		}
		f.shareFaults(faulted)
	}
	f.tell(func(m *source.Machine, now time.Duration) {
		for id, s := range f.streams {
			if s.wasHeard() {
				m.Heard(now, id)
			}
		}
		for _, i := range faulted {
			m.Faulted(i)
		}
		m.Have(now, have)
		m.Tick(now)
	})
}

// tell passes something on to the machine, and carries out what follows. None of that blocks.
func (f *Fetch) tell(what func(m *source.Machine, now time.Duration)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.streams == nil {
		return
	}
	what(f.machine, time.Since(f.began))
	for actions := f.machine.Actions(); len(actions) > 0; actions = f.machine.Actions() {
		for _, a := range actions {
			switch a.Kind {
			case source.Ask:
				if s := f.streams[a.Conn]; s != nil {
					s.ask(a.Chunk, a.Count)
				}
			case source.Open:
				f.open(a)
			case source.Close:
				f.hangUp(a.Conn)
			default:
				f.news = append(f.news, a)
				poll.Nudge(f.wake)
			}
		}
	}
}

// reach makes news of a milestone, the first time. The lock is held.
func (f *Fetch) reach(milestone source.Kind, node string) {
	if !slices.Contains(f.reached, milestone) {
		f.reached, f.news = append(f.reached, milestone), append(f.news, source.Action{Kind: milestone, Node: node})
		poll.Nudge(f.wake)
	}
}

// report passes on the news and the status, and says whether the fetch is over.
func (f *Fetch) report() (ended bool, err error) {
	f.mu.Lock()
	news, now := f.news, Status{f.machine.Parents(), f.machine.LazyParent(), f.machine.LazyPending()}
	f.news = nil
	f.mu.Unlock()
	for _, a := range news {
		switch a.Kind {
		case source.Done:
			return true, nil
		case source.Lost:
			return true, ErrNoHolder
		}
		f.OnNews(a)
	}
	if was := f.status; !slices.Equal(now.Parents, was.Parents) || now.LazyParent != was.LazyParent || now.LazyPending != was.LazyPending {
		f.status = now
		f.OnStatus(now)
	}
	return false, nil
}

// open and hangUp need the lock.
func (f *Fetch) open(a source.Action) {
	s := &stream{
		fetch: f, id: a.Conn, node: a.Node, hello: hello{role: a.Role, id: f.id, peer: a.Peer, planned: a.Planned},
		giveBack: func() {}, more: make(chan struct{}, 1),
	}
	if a.Role == source.Lazy {
		var ok bool
		if s.giveBack, ok = f.client.Slots.take(); !ok {
			f.machine.Failed(time.Since(f.began), a.Conn, source.NoOwnSlot)
			return
		}
	}
	s.ctx, s.cancel = context.WithCancel(f.ctx)
	f.streams[a.Conn] = s
	f.running.Go(s.run)
}

func (f *Fetch) hangUp(id source.ConnID) {
	if s := f.streams[id]; s != nil {
		s.close()
		delete(f.streams, id)
	}
}
