package link

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/sys/poll"
)

// receiversPerFetch is how many goroutines take in a fetch's bulk chunks, unless
// it has more parents. One core manages 4 to 7 Gbit/s, and each further
// goroutine is one more for a request to queue behind.
const receiversPerFetch = 6

var frameBuffers = sync.Pool{New: func() any { return new([snapshot.MaxSealedSize]byte) }}

// A stream is the child's end of one connection, in either role.
type stream struct {
	fetch    *Fetch
	id       source.ConnID
	node     string
	hello    hello
	ctx      context.Context
	cancel   func()
	giveBack func() // the slot
	received *atomic.Int64

	heard atomic.Bool // since the last tick

	readMu sync.Mutex // held to read one frame

	more chan struct{} // receives a value when asks grows
	mu   sync.Mutex    // guards asks, and conn until it is set
	conn net.Conn
	asks []byte // frames to write; the machine's window bounds them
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

// Read notes every sign of life, as one frame takes long on a slow path.
func (s *stream) Read(p []byte) (int, error) {
	n, err := s.conn.Read(p)
	if n > 0 {
		s.heard.Store(true)
	}
	return n, err
}

// wasHeard reports whether anything has come since it was last called.
func (s *stream) wasHeard() bool {
	s.mu.Lock()
	secure, ok := s.conn.(*transport.Conn)
	s.mu.Unlock()
	partOfRecord := ok && secure.Heard()
	return s.heard.Swap(false) || partOfRecord
}

func (s *stream) fail(cause source.Cause) {
	s.fetch.tell(func(m *source.Machine, now time.Duration) {
		s.fetch.hangUp(s.id)
		m.Failed(now, s.id, cause)
	})
}

func (s *stream) run() {
	if err := s.connect(); err != nil {
		s.fail(source.Crashed)
		return
	}
	f := s.fetch
	if s.hello.role == source.Bulk {
		f.running.Go(s.writeAsks)
	}
	if !s.awaitAnswer() {
		return
	}
	s.received = f.client.Received.counter(f.id, s.node)
	if s.hello.role == source.Lazy {
		s.runLazy()
		return
	}
	// The receivers take turns to read a frame, and each verifies and fills its
	// own while the next one reads. So a chunk stays in one core's cache.
	for range min(receivers(s.hello.peer, int(f.sources.Load()), int(f.peers.Load())), runtime.GOMAXPROCS(0)) - 1 {
		f.running.Go(func() { s.receive(nil) })
	}
	s.receive(nil)
}

// receivers gives a stream as large a share of them as it has of the chunks. Each peer
// brings as many as all the node's sources together.
func receivers(fromPeer bool, sources, peers int) int {
	if fromPeer {
		return (receiversPerFetch + peers) / (peers + 1)
	}
	return max(1, receiversPerFetch/(peers+1)/max(1, sources))
}

func (s *stream) connect() error {
	conn, err := s.fetch.client.Dial(s.ctx, s.node, s.hello.role == source.Lazy)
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
	_, err = conn.Write(s.hello.marshal())
	return err
}

// awaitAnswer reports the answer to the hello, and whether chunks will follow.
func (s *stream) awaitAnswer() bool {
	buf := frameBuffers.Get().(*[snapshot.MaxSealedSize]byte)
	defer frameBuffers.Put(buf)
	// A first offer names each word at most once.
	var first source.Offer
	for most := len(source.NewSet(s.fetch.manifest.Chunks())); len(first.Has) <= most && len(first.Claimed) <= most; {
		t, body, err := readFrame(s, buf[:])
		if err == nil && t == frameAccept {
			s.fetch.tell(func(m *source.Machine, now time.Duration) {
				s.fetch.reach(Connected, s.node)
				m.Accepted(now, s.id, first)
			})
			return true
		}
		if err != nil || !s.takeNews(t, body, &first) {
			s.fail(causeOf(t, body, err))
			return false
		}
	}
	s.fail(source.BadChunk)
	return false
}

// takeNews takes in a beat or a parent's news, and reports false for any other frame.
func (s *stream) takeNews(t frameType, body []byte, offer *source.Offer) bool {
	f := s.fetch
	switch t {
	case frameBeat:
	case frameHas:
		offer.Has = append(offer.Has, parseWords(body)...)
	case frameClaimed:
		offer.Claimed = append(offer.Claimed, parseWords(body)...)
	case frameWorkingSet:
		if f.image != nil {
			chunks := parseWords(body)
			f.image.AddToWorkingSet(bitmapOf(chunks, f.manifest.Chunks()))
			f.tell(func(m *source.Machine, _ time.Duration) { m.Prefer(chunks) })
		}
	case frameReads:
		// Peers only repeat what a source has said, and would keep an old figure going round.
		var reads image.Reads
		if _, err := binary.Decode(body, binary.BigEndian, &reads); err == nil && f.image != nil && (!s.hello.peer || f.sources.Load() == 0) {
			f.image.SetReads(reads)
		}
	default:
		return false
	}
	return true
}

// receive takes in chunks until the connection ends. added may be nil.
func (s *stream) receive(added func(i int)) {
	f := s.fetch
	buf := frameBuffers.Get().(*[snapshot.MaxSealedSize]byte)
	defer frameBuffers.Put(buf)
	var runner bulkRunner
	if s.hello.role == source.Bulk {
		runner = startBulkRunner()
		defer runner.stop()
	}
	for {
		sealed, ok := s.nextChunk(buf[:])
		if !ok {
			return
		}
		s.received.Add(int64(len(sealed)))
		c, err := f.manifest.Open(sealed)
		if err == nil && f.image != nil && !s.hello.peer && f.peers.Load() > 0 {
			err = f.image.AddRelayed(c)
		} else if err == nil {
			err = f.sink.Add(c)
		}
		if errors.Is(err, snapshot.ErrBadChunk) {
			s.fail(source.BadChunk)
			return
		} else if err != nil {
			f.abort(err)
			return
		}
		f.tell(func(m *source.Machine, now time.Duration) {
			f.reach(FirstChunk, s.node)
			m.Received(now, s.id, c.Index, len(sealed))
		})
		if added != nil {
			added(c.Index)
		}
		if s.hello.role == source.Bulk {
			runner.giveWay()
		}
	}
}

func (s *stream) nextChunk(buf []byte) (sealed []byte, ok bool) {
	s.readMu.Lock()
	defer s.readMu.Unlock()
	for {
		t, body, err := readFrame(s, buf)
		if err == nil && t == frameChunk {
			return body, true
		}
		var offer source.Offer
		if err != nil || !s.takeNews(t, body, &offer) {
			s.fail(causeOf(t, body, err))
			return nil, false
		}
		if len(offer.Has)+len(offer.Claimed) > 0 {
			s.fetch.tell(func(m *source.Machine, now time.Duration) { m.Offered(now, s.id, offer) })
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

// ask never blocks, as the fetch's lock is held.
func (s *stream) ask(chunk, count int) {
	s.mu.Lock()
	s.asks = appendWant(s.asks, chunk, count)
	s.mu.Unlock()
	poll.Nudge(s.more)
}

func (s *stream) writeAsks() {
	beat := time.NewTicker(childBeatEvery)
	defer beat.Stop()
	var out []byte
	for {
		select {
		case <-s.more:
			s.mu.Lock()
			out, s.asks = s.asks, out[:0]
			s.mu.Unlock()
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
