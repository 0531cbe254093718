package link

import (
	"context"
	"encoding/binary"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/sys/poll"
)

// batchBytes is how much goes in one write when that much is ready. Nothing is ever
// held back to fill a batch.
const batchBytes = runChunks * snapshot.ChunkSize

// faultPatience is how long a parent may itself wait for a chunk that a lazy child
// has asked for. It then hangs up, and the child asks its first choices again.
// Orphans that have turned to each other would otherwise pass their faults round for good.
const faultPatience = time.Second

// A session is the parent's end of one connection.
type session struct {
	server   *Server
	conn     net.Conn
	peer     string
	hello    hello
	accepted bool          // guarded by the server's mutex
	gone     chan struct{} // closed when the child stops talking

	stock     Stock
	sent      *atomic.Int64
	batch     *transport.Batch // frames not yet written
	out       []byte           // short ones that follow those
	lastWrite time.Time
	timer     *time.Timer
	asked     chan struct{} // receives a value when wanted grows

	mu     sync.Mutex      // guards the fields below
	seen   snapshot.Bitmap // the child has asked for these
	wanted []int           // asked for and not yet taken; seen keeps out repeats, which bounds it
}

// run feeds the child until either end stops.
func (c *session) run(stock Stock) error {
	c.stock, c.sent = stock, c.server.Sent.counter(c.hello.id, c.peer)
	c.seen = snapshot.NewBitmap(stock.Manifest().Chunks())
	c.asked, c.timer = make(chan struct{}, 1), time.NewTimer(source.BeatEvery)
	defer c.timer.Stop()
	c.batch = transport.NewBatch(c.conn)

	c.conn.SetWriteDeadline(time.Time{}) // listen closes the connection under a write that hangs
	go c.listen()
	defer func() { c.conn.Close(); <-c.gone }()

	var news *reporter
	switch {
	case c.hello.role == source.Lazy:
		c.out = appendFrame(c.out, frameAccept)
	case c.server.Hold != nil:
		c.out = appendFrame(c.out, frameAccept)
		release, err := c.awaitTurn()
		defer release()
		if err != nil {
			return err
		}
		news = c.newReporter()
	default:
		news = c.newReporter()
		c.out = appendFrame(news.appendNews(c.out), frameAccept)
	}
	return c.serve(news)
}

// listen reads what the child says.
func (c *session) listen() {
	defer close(c.gone)
	defer c.conn.Close()
	var buf [wantSize]byte
	for {
		c.conn.SetReadDeadline(time.Now().Add(childTimeout))
		t, body, err := readFrame(c.conn, buf[:])
		if err == nil && t == frameBeat {
			continue
		}
		first, count := int(binary.BigEndian.Uint32(buf[:])), int(buf[4])
		if err != nil || t != frameWant || len(body) != wantSize || first+count > c.stock.Manifest().Chunks() {
			return
		}
		for i := first; i < first+count; i++ {
			if c.hello.role == source.Lazy {
				c.stock.Want(i) // an incomplete parent passes the fault up
			} else if !c.stock.Has(i) {
				c.server.Client.withMachine(c.hello.id, func(m *source.Machine) { m.Awaited(i) })
			}
		}
		c.mu.Lock()
		for i := first; i < first+count; i++ {
			if !c.seen.Has(i) {
				c.seen.Set(i)
				c.wanted = append(c.wanted, i)
			}
		}
		c.mu.Unlock()
		poll.Nudge(c.asked)
	}
}

// A want is a chunk that the child is waiting for.
type want struct {
	chunk int
	since time.Time
}

// take appends the chunks that have been asked for since it was last called.
func (c *session) take(pending []want) []want {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	for _, i := range c.wanted {
		pending = append(pending, want{i, now})
	}
	c.wanted = c.wanted[:0]
	return pending
}

// serve sends each chunk that is asked for, as soon as the stock has it. A bulk stream
// has news to tell as well; a lazy link has none.
func (c *session) serve(news *reporter) error {
	var arrivals <-chan struct{}
	if img := c.stock.image(); img != nil {
		cursor := img.Arrivals()
		defer cursor.Close()
		if arrivals = cursor.More(); news != nil && !c.hello.peer {
			defer img.Relay()()
		}
	}
	longest, sent := source.BeatEvery, func() {}
	if news != nil {
		runner := startBulkRunner()
		defer runner.stop()
		longest, sent = source.OfferEvery, runner.giveWay
	}
	for pending := []want(nil); ; {
		var err error
		pending = slices.DeleteFunc(c.take(pending), func(w want) bool {
			if err != nil || !c.stock.Has(w.chunk) {
				return false
			}
			if err = c.send(w.chunk); err == nil && c.batch.Len() >= batchBytes {
				c.out = news.appendNews(c.out)
				err = c.flush()
			}
			sent()
			return true
		})
		c.out = news.appendNews(c.out)
		switch {
		case err != nil:
		case len(pending) == 0:
			err = c.rest(nil, longest)
		case news == nil && time.Since(pending[0].since) > faultPatience:
			err = c.refuse(os.ErrDeadlineExceeded)
		default:
			err = c.rest(arrivals, longest)
		}
		if err != nil {
			return err
		}
	}
}

// awaitTurn waits for the server's Hold. Call release even after an error.
func (c *session) awaitTurn() (release func(), err error) {
	ctx, cancel := context.WithCancel(context.Background())
	allowed := make(chan struct{})
	var done func()
	go func() {
		defer close(allowed)
		done = c.server.Hold(ctx, c.peer, c.stock.Whole())
	}()
	for err == nil && !poll.Closed(allowed) {
		err = c.rest(allowed, source.BeatEvery)
	}
	return func() {
		cancel()
		if <-allowed; done != nil {
			done()
		}
	}, err
}

func (c *session) send(i int) error {
	return c.stock.WithChunk(i, func(seal, payload []byte) error {
		c.out = append(appendHead(c.out, frameChunk, len(seal)+len(payload)), seal...)
		c.batch.Add(c.out)
		c.batch.Add(payload)
		c.out = c.out[:0]
		c.sent.Add(int64(len(seal) + len(payload)))
		return nil
	})
}

// rest writes what is ready, or a beat if one is due. It then waits until there may be
// more to do, for at most so long.
func (c *session) rest(more <-chan struct{}, longest time.Duration) error {
	if c.unwritten() == 0 && time.Since(c.lastWrite) >= source.BeatEvery {
		c.out = appendFrame(c.out, frameBeat)
	}
	if err := c.flush(); err != nil {
		return err
	}
	c.timer.Reset(min(longest, source.BeatEvery-time.Since(c.lastWrite)))
	select {
	case <-c.timer.C:
	case <-more:
	case <-c.asked:
	case <-c.gone:
		return net.ErrClosed
	case <-c.stock.Lost():
		return c.refuse(image.ErrClosed)
	}
	return nil
}

// refuse tells the child to look elsewhere, and returns the reason.
func (c *session) refuse(reason error) error {
	c.out = append(c.out, refusalFrame(source.NoSnapshot)...)
	_ = c.flush() // the session ends either way
	return reason
}

func (c *session) unwritten() int { return c.batch.Len() + len(c.out) }

func (c *session) flush() error {
	if c.unwritten() == 0 {
		return nil
	}
	c.batch.Add(c.out)
	err := c.batch.Flush()
	c.out, c.lastWrite = c.out[:0], time.Now()
	return err
}
