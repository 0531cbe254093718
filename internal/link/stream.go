package link

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/snapshot"
)

// receiversPerFetch is how many goroutines take in a fetch's bulk chunks, unless
// it has more stripes. One core manages about 7 Gbit/s, and each further
// goroutine is one more for a request to queue behind.
const receiversPerFetch = 4

var frameBuffers = sync.Pool{New: func() any { return new([snapshot.MaxSealedSize]byte) }}

// A stream is the child's end of one connection, in any role.
type stream struct {
	fetch    *Fetch
	id       source.ConnID
	role     source.Role
	node     string
	stripe   int
	ctx      context.Context
	cancel   func()
	giveBack func()   // the slot
	spare    *spare   // dialled ahead for this node; may be nil
	have     chan int // chunks that came by the lazy link, to tell a bulk parent of

	// What the next sample will report.
	heard, caughtUp atomic.Bool
	chunks          atomic.Int64
	accepted        atomic.Bool
	reading         atomic.Bool

	readMu sync.Mutex // held to read one frame

	mu   sync.Mutex // guards conn until it is set
	conn net.Conn
}

// close hangs up at once. A dial that completes afterwards says nothing.
func (s *stream) close() {
	s.cancel()
	s.mu.Lock()
	if s.conn != nil {
		s.conn.Close()
	}
	s.mu.Unlock()
	s.giveBack()
}

func (s *stream) sample() (news source.News, alive bool) {
	news = source.News{
		Chunks:   int(s.chunks.Swap(0)),
		CaughtUp: s.caughtUp.Swap(false),
		Behind:   s.accepted.Load() && !s.reading.Load(),
	}
	return news, s.heard.Swap(false) || news != source.News{}
}

// Read notes every sign of life, as one frame takes long on a slow path.
func (s *stream) Read(p []byte) (int, error) {
	n, err := s.conn.Read(p)
	if n > 0 {
		s.heard.Store(true)
	}
	return n, err
}

func (s *stream) report(r report) {
	r.stream = s
	select {
	case s.fetch.reports <- r:
	case <-s.ctx.Done():
	}
}

func (s *stream) fail(cause source.Cause) { s.report(report{cause: cause}) }

func (s *stream) run() {
	if err := s.connect(); err != nil {
		s.fail(source.Crashed)
		return
	}
	if !s.awaitAnswer() {
		return
	}
	f := s.fetch
	received := f.client.Received.counter(f.id, s.node)
	if s.role == source.Lazy {
		s.runLazy(received)
		return
	}
	f.running.Go(s.tellHaves)
	// The receivers take turns to read a frame, and each verifies and fills its
	// own while the next one reads. So a chunk stays in one core's cache.
	for range min(receiversPerFetch/f.stripes, runtime.GOMAXPROCS(0)) - 1 {
		f.running.Go(func() { s.receive(received, nil) })
	}
	s.receive(received, nil)
}

func (s *stream) connect() error {
	f := s.fetch
	conn, err := s.dial(s.role == source.Lazy)
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.conn = conn
	s.mu.Unlock()
	if err := s.ctx.Err(); err != nil {
		conn.Close()
		return err
	}
	h := hello{role: s.role, id: f.id, stripe: s.stripe, stripes: f.stripes}
	if s.role != source.Lazy {
		h.have = f.sink.Bitmap()
	}
	_, err = conn.Write(h.marshal())
	return err
}

// awaitAnswer reports the answer to the hello, and whether chunks will follow.
func (s *stream) awaitAnswer() bool {
	var buf [source.MaxStripes]byte
	for {
		t, body, err := readFrame(s, buf[:])
		switch {
		case err == nil && t == frameBeat && s.role != source.Probe:
		case err == nil && t == frameAccept && s.role != source.Probe:
			s.accepted.Store(true)
			s.report(report{})
			return true
		case err == nil && t == frameOffers && s.role == source.Probe:
			offers := make([]source.Offer, len(body))
			for i, b := range body {
				offers[i] = min(source.Offer(b), source.All)
			}
			s.report(report{offers: offers})
			return false
		default:
			s.fail(causeOf(t, body, err))
			return false
		}
	}
}

// receive takes in chunks until the connection ends. added may be nil.
func (s *stream) receive(received *atomic.Int64, added func(i int)) {
	buf := frameBuffers.Get().(*[snapshot.MaxSealedSize]byte)
	defer frameBuffers.Put(buf)
	var runner bulkRunner
	if s.role == source.Bulk {
		runner = startBulkRunner()
		defer runner.stop()
	}
	for {
		sealed, ok := s.nextChunk(buf[:])
		if !ok {
			return
		}
		received.Add(int64(len(sealed)))
		c, err := s.fetch.manifest.Open(sealed)
		if err == nil {
			err = s.fetch.sink.Add(c)
		}
		if errors.Is(err, snapshot.ErrBadChunk) {
			s.fail(source.BadChunk)
			return
		} else if err != nil {
			s.report(report{fatal: err})
			return
		}
		s.chunks.Add(1)
		if added != nil {
			added(c.Index)
		}
		if s.role == source.Bulk {
			runner.giveWay()
		}
	}
}

func (s *stream) nextChunk(buf []byte) (sealed []byte, ok bool) {
	s.readMu.Lock()
	defer s.readMu.Unlock()
	s.reading.Store(true)
	defer s.reading.Store(false)
	for {
		t, body, err := readFrame(s, buf)
		switch {
		case err == nil && t == frameChunk:
			return body, true
		case err == nil && t == frameBeat:
			s.caughtUp.Store(true)
		default:
			s.fail(causeOf(t, body, err))
			return nil, false
		}
	}
}

// causeOf says why a frame, or the failure to read one, ends a connection.
func causeOf(t frameType, body []byte, err error) source.Cause {
	switch {
	case err != nil && !errors.Is(err, errProtocol):
		return source.Crashed
	case err == nil && t == frameRefuse && len(body) == 1 && int(body[0]) < len(refusals):
		return refusals[body[0]]
	}
	return source.BadChunk
}

// tellHaves spares a bulk parent the chunks that the lazy link has brought.
// It never names one that is only asked for, since the link might die first.
func (s *stream) tellHaves() {
	beat := time.NewTicker(childBeatEvery)
	defer beat.Stop()
	var out []byte
	for {
		select {
		case i := <-s.have:
			out = appendIndexFrame(out[:0], frameHave, i)
		case <-beat.C:
			out = appendFrame(out[:0], frameBeat)
		case <-s.ctx.Done():
			return
		}
		if _, err := s.conn.Write(out); err != nil {
			return // the receivers will find out, once they have what was sent
		}
	}
}
