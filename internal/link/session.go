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

	"github.com/forktree/forktree/internal/image"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/snapshot"
)

// batchChunks is how many full chunks go in one write when that many are ready.
// None is ever held back to fill a batch.
const batchChunks = 3

const batchSize = batchChunks*(frameHeadSize+snapshot.MaxSealedSize) + 2*frameHeadSize

// faultPatience is how long a parent may itself wait for a chunk that a lazy child
// has asked for. It then hangs up, and the child asks its first choices again.
// Orphans that have turned to each other would otherwise pass their faults round for good.
const faultPatience = time.Second

var batches = sync.Pool{New: func() any { return new([batchSize]byte) }}

// A session is the parent's end of one connection.
type session struct {
	server   *Server
	conn     net.Conn
	peer     string
	hello    hello
	accepted bool          // guarded by the server's mutex
	gone     chan struct{} // closed when the child stops talking

	stock Stock
	sent  *atomic.Int64
	out   []byte // frames not yet written
	beat  *time.Timer
	asked chan struct{} // receives a value when wanted grows
	// overdue fires when the oldest fault has used up faultPatience; nil if there is none.
	overdue <-chan time.Time

	mu     sync.Mutex      // guards the fields below
	skip   snapshot.Bitmap // the child has these, or has already asked for them
	wanted []int           // asked for and not yet sent; skip keeps out repeats
}

// run feeds the child until either end stops.
func (c *session) run(stock Stock) error {
	c.stock, c.sent = stock, c.server.Sent.counter(c.hello.id, c.peer)
	c.mu.Lock()
	c.skip = snapshot.NewBitmap(stock.Manifest().Chunks())
	copy(c.skip, c.hello.have)
	c.mu.Unlock()
	c.asked, c.beat = make(chan struct{}, 1), time.NewTimer(source.BeatEvery)
	defer c.beat.Stop()
	batch := batches.Get().(*[batchSize]byte)
	defer batches.Put(batch)

	c.conn.SetWriteDeadline(time.Time{}) // listen closes the connection under a write that hangs
	go c.listen()
	defer func() { c.conn.Close(); <-c.gone }()

	c.out = appendFrame(batch[:0], frameAccept)
	if err := c.flush(); err != nil {
		return err
	}
	if c.hello.role == source.Lazy {
		return c.answer()
	}
	if c.server.Hold != nil {
		return c.pushWhenAllowed()
	}
	return c.push()
}

// listen reads what the child says.
func (c *session) listen() {
	defer close(c.gone)
	defer c.conn.Close()
	expected := frameHave
	if c.hello.role == source.Lazy {
		expected = frameWant
	}
	var buf [4]byte
	for {
		c.conn.SetReadDeadline(time.Now().Add(childTimeout))
		t, body, err := readFrame(c.conn, buf[:])
		if err == nil && t == frameBeat {
			continue
		}
		i := int(binary.BigEndian.Uint32(buf[:]))
		if err != nil || t != expected || len(body) != len(buf) || i >= c.stock.Manifest().Chunks() {
			return
		}
		if t == frameWant {
			c.stock.Want(i) // an incomplete parent passes the fault up
		}
		c.mu.Lock()
		if t == frameWant && !c.skip.Has(i) {
			c.wanted = append(c.wanted, i)
			poll.Nudge(c.asked)
		}
		c.skip.Set(i)
		c.mu.Unlock()
	}
}

// push sends one stripe, each chunk as soon as the stock has it.
func (c *session) push() error {
	chunks := c.stock.follow(c.hello.stripe, c.hello.stripes)
	defer chunks.Close()
	runner := startBulkRunner()
	defer runner.stop()
	for {
		for i, ok := chunks.Next(); ok; i, ok = chunks.Next() {
			c.mu.Lock()
			skip := c.skip.Has(i)
			c.mu.Unlock()
			if skip {
				continue
			}
			if err := c.send(i); err != nil {
				return err
			}
			runner.giveWay()
		}
		if err := c.rest(chunks.More()); err != nil {
			return err
		}
	}
}

// answer sends each chunk that is asked for, as soon as the stock has it.
func (c *session) answer() error {
	arrivals := c.stock.follow(0, 1)
	defer arrivals.Close()
	type fault struct {
		chunk int
		since time.Time
	}
	var pending []fault // oldest first
	for {
		c.mu.Lock()
		for _, i := range c.wanted {
			pending = append(pending, fault{i, time.Now()})
		}
		c.wanted = c.wanted[:0]
		c.mu.Unlock()

		var err error
		pending = slices.DeleteFunc(pending, func(f fault) bool {
			if err != nil || !c.stock.Has(f.chunk) {
				return false
			}
			err = c.send(f.chunk)
			return true
		})
		var arrived <-chan struct{}
		if c.overdue = nil; len(pending) > 0 {
			arrived, c.overdue = arrivals.More(), time.After(faultPatience-time.Since(pending[0].since))
		}
		if err == nil {
			err = c.rest(arrived)
		}
		if err != nil {
			return err
		}
	}
}

func (c *session) pushWhenAllowed() error {
	ctx, cancel := context.WithCancel(context.Background())
	allowed := make(chan struct{})
	var release func()
	go func() {
		defer close(allowed)
		release = c.server.Hold(ctx, c.peer, c.stock.Whole())
	}()
	defer func() {
		cancel()
		if <-allowed; release != nil {
			release()
		}
	}()
	if err := c.rest(allowed); err != nil {
		return err
	}
	return c.push()
}

func (c *session) send(i int) error {
	if len(c.out)+2*frameHeadSize+snapshot.MaxSealedSize > batchSize {
		if err := c.flush(); err != nil {
			return err
		}
	}
	return c.stock.WithChunk(i, func(seal, payload []byte) error {
		c.out = appendFrame(c.out, frameChunk, seal, payload)
		c.sent.Add(int64(len(seal) + len(payload)))
		return nil
	})
}

// rest tells the child that it has all there is, and goes on saying so until
// there may be more to do.
func (c *session) rest(more <-chan struct{}) error {
	for due := len(c.out) > 0; ; due = true {
		if due {
			c.out = appendFrame(c.out, frameBeat)
			if err := c.flush(); err != nil {
				return err
			}
			c.beat.Reset(source.BeatEvery)
		}
		select {
		case <-c.beat.C:
		case <-more:
			return nil
		case <-c.asked:
			return nil
		case <-c.gone:
			return net.ErrClosed
		case <-c.overdue:
			c.conn.Write(refusalFrame(source.NoSnapshot))
			return os.ErrDeadlineExceeded
		case <-c.stock.Lost():
			c.conn.Write(refusalFrame(source.NoSnapshot))
			return image.ErrClosed
		}
	}
}

func (c *session) flush() error {
	_, err := c.conn.Write(c.out)
	c.out = c.out[:0]
	return err
}
