package gateway

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

const (
	// DefaultStreamMemory is the size of a node's room for open streams, in bytes.
	DefaultStreamMemory = 1 << 30

	// How full the room may be, in sixteenths, before a request that is likely to open a stream is refused,
	// and before an answer that turns out to be one is dropped. A hog leaves room for the others.
	refuseStreamsAt, dropStreamsAt       = 14, 15
	refuseHogStreamsAt, dropHogStreamsAt = 12, 13

	// sweepEvery is how often the room looks at what its streams have come to hold.
	sweepEvery = 100 * time.Millisecond
	// Up to lastingStream, a stream may be an ordinary answer that was written in parts. A drain leaves it alone.
	lastingStream = time.Second
)

// A streamRoom bounds the memory and the descriptors of open streams. Its memory is apart from
// the Budget's, so that streams, which last, never keep an ordinary request out.
type streamRoom struct {
	limit    int64
	budget   *Budget      // whose descriptors it shares
	fullness atomic.Int64 // in sixteenths
	paths    marks        // those that have lately had lasting streams

	mu            sync.Mutex
	open          map[*openStream]struct{}
	total         usage
	clients       map[fair.Client]usage
	heavy         int64 // of the clients
	sweeping      bool
	drainingSince time.Time // zero while the node is in service
}

type usage struct{ bytes, descriptors int64 }

// isHeavy reports whether that is more than one buyer's streams hold. See shareOfLimit.
func (u usage) isHeavy() bool { return u.bytes > 8<<20 || u.descriptors > 64 }

// An openStream is one exchange's place in the room.
type openStream struct {
	pool   *dispatch.Pool // of its function; nil for an HTTP/2 connection's own place
	client fair.Client
	path   uint64
	fixed  int64 // bytes that it holds while it is idle
	// socket says that it has a client's connection to itself, which the Budget counts already.
	socket bool
	// grace is how long it may go on at a draining node. A negative one is without end.
	grace time.Duration
	// ofInstance says that it is a call which ends with its caller's grace, so that no drain need end it sooner.
	ofInstance bool
	abort      func() // must not block; it is never called once the room has let the stream go

	up, down flow

	// These are guarded by the room's mu.
	began    time.Time
	held     usage
	instance bool // it has a connection to an instance too
}

func newStreamRoom(limit int64, budget *Budget) *streamRoom {
	return &streamRoom{limit: limit, budget: budget, open: map[*openStream]struct{}{}, clients: map[fair.Client]usage{}}
}

func (r *streamRoom) sixteenths(u usage) int64 {
	return max(16*u.bytes/r.limit, 16*u.descriptors/r.budget.maxConnections)
}

// hasRoom reports whether the room is less full than that, for a hog or for another client.
func (r *streamRoom) hasRoom(client fair.Client, isHog func(fair.Client) bool, forHog, forOthers int64) bool {
	fullness := r.fullness.Load()
	if fullness < forHog || fullness >= forOthers {
		return fullness < forHog
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return !isHog(client)
}

// isHog and isOverShare are as a Budget's.
func (r *streamRoom) isHog(client fair.Client) bool       { return r.exceeds(client, 0) }
func (r *streamRoom) isOverShare(client fair.Client) bool { return r.exceeds(client, r.heavy) }

func (r *streamRoom) exceeds(client fair.Client, heavy int64) bool {
	u := r.clients[client]
	return u.bytes >= shareOfLimit(r.limit, u.isHeavy(), heavy) || u.descriptors >= shareOfLimit(r.budget.maxConnections, u.isHeavy(), heavy)
}

// crowded is false while every client is invited.
func (r *streamRoom) crowded() bool { return r.fullness.Load() >= refuseHogStreamsAt }

// invites reports whether a client may ask for another stream.
func (r *streamRoom) invites(client fair.Client) bool {
	return r.hasRoom(client, r.isOverShare, refuseHogStreamsAt, refuseStreamsAt)
}

// admits reports whether there is room for a stream that a function has begun.
func (r *streamRoom) admits(client fair.Client) bool {
	return r.hasRoom(client, r.isHog, dropHogStreamsAt, dropStreamsAt)
}

func (r *streamRoom) enter(s *openStream) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open[s], s.began = struct{}{}, time.Now()
	r.charge(s, usage{bytes: s.fixed})
	if s.socket {
		r.charge(s, usage{descriptors: 1})
	}
	if !r.sweeping {
		r.sweeping = true
		time.AfterFunc(sweepEvery, r.sweep)
	}
}

// reachInstance charges a stream for its connection to an instance on this node.
func (r *streamRoom) reachInstance(s *openStream) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s.instance = true
	r.charge(s, usage{descriptors: 1})
	r.budget.connections.Add(1)
}

func (r *streamRoom) leave(s *openStream) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.remove(s)
}

func (r *streamRoom) remove(s *openStream) {
	if _, open := r.open[s]; !open {
		return
	}
	delete(r.open, s)
	r.charge(s, usage{-s.held.bytes, -s.held.descriptors})
	if s.instance {
		r.budget.connections.Add(-1)
	}
}

func (r *streamRoom) charge(s *openStream, more usage) {
	ofClient := r.clients[s.client]
	if ofClient.isHeavy() {
		r.heavy--
	}
	for _, u := range []*usage{&s.held, &r.total, &ofClient} {
		u.bytes += more.bytes
		u.descriptors += more.descriptors
	}
	if ofClient.isHeavy() {
		r.heavy++
	}
	r.clients[s.client] = ofClient
	if ofClient == (usage{}) {
		delete(r.clients, s.client)
	}
	r.fullness.Store(r.sixteenths(r.total))
}

// sweep charges streams for what waits for slow readers, and ends those that a drain or a full room must.
// So a piece that is passed on at once costs no more than a reading of the clock.
func (r *streamRoom) sweep() {
	cut := cuts{}
	defer cut.report()
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	age := now.Sub(r.budget.born)
	var slow []slowStream
	for s := range r.open {
		if lasted := now.Sub(s.began); lasted >= lastingStream {
			r.paths.add(age, s.path)
			if !r.drainingSince.IsZero() && !s.ofInstance && s.grace >= 0 && min(now.Sub(r.drainingSince), lasted) >= s.grace {
				r.end(s, cut, "their node drains; see stream_grace")
				continue
			}
		}
		bytes, waste := s.fixed, 0.0
		for _, f := range []*flow{&s.up, &s.down} {
			waiting, waited := f.backlog(now)
			bytes += waiting
			waste += float64(waiting) * waited.Seconds()
		}
		if bytes != s.held.bytes {
			r.charge(s, usage{bytes: bytes - s.held.bytes})
		}
		if waste > 0 {
			slow = append(slow, slowStream{s, waste})
		}
	}
	r.shed(slow, cut)
	r.sweeping = len(r.open) > 0
	if r.sweeping {
		time.AfterFunc(sweepEvery, r.sweep)
	}
}

type slowStream struct {
	*openStream
	waste float64 // in byte-seconds
}

// shed ends slow streams while the room is overfull: those of hogs, and then the most wasteful.
func (r *streamRoom) shed(slow []slowStream, cut cuts) {
	if r.total.bytes <= r.limit {
		return
	}
	slices.SortFunc(slow, func(a, b slowStream) int { return cmp.Compare(b.waste, a.waste) })
	for _, hogsOnly := range []bool{true, false} {
		for _, s := range slow {
			if r.total.bytes > r.limit && (!hogsOnly || r.isHog(s.client)) {
				r.end(s.openStream, cut, "their readers were behind; see --stream-memory-mb")
			}
		}
	}
}

// cuts counts the streams that were aborted together, so that they make one event.
type cuts map[cause]int

type cause struct {
	pool *dispatch.Pool
	why  string
}

func (c cuts) report() {
	for cause, streams := range c {
		if cause.pool != nil {
			cause.pool.ReportCutStreams(streams, cause.why)
		}
	}
}

func (r *streamRoom) end(s *openStream, cut cuts, why string) {
	if _, open := r.open[s]; open {
		s.abort()
		r.remove(s)
		cut[cause{s.pool, why}]++
	}
}

func (r *streamRoom) endWhere(ends func(*openStream) bool) {
	cut := cuts{}
	defer cut.report()
	r.mu.Lock()
	defer r.mu.Unlock()
	for s := range r.open {
		if ends(s) {
			r.end(s, cut, "their node stops; see --drain-timeout")
		}
	}
}

func (r *streamRoom) setDraining(draining bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !draining {
		r.drainingSince = time.Time{}
	} else if r.drainingSince.IsZero() {
		r.drainingSince = time.Now()
	}
}

// A flow is one direction of a stream. It knows how long its reader has had the last piece.
type flow struct {
	exchange.Body

	mu     sync.Mutex
	lentAt time.Time
	lent   int // the piece's bytes; 0 while the reader waits for the next
}

// A bufferedBody takes bytes in ahead of its reader, and tells how many it may have.
type bufferedBody interface{ Buffered() int }

// watch returns the body to read in place of that one.
func (f *flow) watch(body exchange.Body) exchange.Body {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.Body = body
	return f
}

// abort closes the body, if there is one yet.
func (f *flow) abort() {
	f.mu.Lock()
	body := f.Body
	f.mu.Unlock()
	if body != nil {
		body.Close()
	}
}

func (f *flow) Next() ([]byte, error) {
	f.lend(0, time.Time{})
	piece, err := f.Body.Next()
	f.lend(cap(piece), time.Now())
	return piece, err
}

func (f *flow) lend(bytes int, at time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lent, f.lentAt = bytes, at
}

// backlog is what waits for a reader that is behind: the piece, its copy on the way out, and what has come since.
func (f *flow) backlog(now time.Time) (bytes int64, waited time.Duration) {
	f.mu.Lock()
	lent, waited := f.lent, now.Sub(f.lentAt)
	f.mu.Unlock()
	if lent == 0 || waited < stallTime {
		return 0, 0
	}
	bytes = int64(lent + exchange.PieceBytes)
	if body, ok := f.Body.(bufferedBody); ok {
		bytes += int64(body.Buffered())
	}
	return bytes, waited
}
