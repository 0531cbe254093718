package mesh

import (
	"bufio"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	watchTick = 20 * time.Millisecond
	// Silence from a peer that owes an answer, beyond its round trip.
	suspectAfter = 60 * time.Millisecond
	deadAfter    = 2 * time.Second
	// A peer that owes nothing is pinged after pingAfter of silence, if this node
	// has a use for it. After staleAfter it gets no call until it has answered,
	// since a call into an old partition would be lost.
	pingAfter, staleAfter = time.Second, 2 * time.Second

	// maxBacklog bounds what is waiting to be written, but for one last frame.
	maxBacklog = 8 << 20
	// keptBuffer is the largest write buffer that is used again.
	keptBuffer = 256 << 10
)

type conn struct {
	mesh *Mesh
	raw  net.Conn
	node string
	born time.Time

	heard     atomic.Bool // since the watchdog's last look
	heardAt   atomic.Int64
	suspect   atomic.Bool
	roundTrip atomic.Int64  // the least that a ping has taken
	silence   time.Duration // the watchdog's own

	mu       sync.Mutex
	closed   bool
	backlog  []byte
	spare    []byte
	flushing bool
	pinged   bool // and not yet answered
	lastID   uint64
	sentID   uint64 // calls up to this one have been written
	calls    map[uint64]chan []byte
}

func newConn(m *Mesh, raw net.Conn, node string) *conn {
	return &conn{mesh: m, raw: raw, node: node, born: time.Now(), calls: map[uint64]chan []byte{}}
}

func (c *conn) age() time.Duration { return time.Since(c.born) }

// Read counts any bytes as a sign of life, even part of a large frame.
func (c *conn) Read(p []byte) (int, error) {
	n, err := c.raw.Read(p)
	c.heard.Store(true)
	c.heardAt.Store(int64(c.age()))
	c.suspect.Store(err != nil)
	return n, err
}

func (c *conn) read() {
	c.ping()
	r := bufio.NewReaderSize(c, 8<<10)
	for {
		f, err := readFrame(r)
		if err != nil {
			return
		}
		switch f.kind {
		case kindNote:
			c.mesh.config.Note(c.node, f.payload)
		case kindCall:
			go c.serve(f)
		case kindReply:
			if replies := c.take(f.id); replies != nil {
				replies <- f.payload
			}
		case kindPing:
			c.sendLater(kindPong, f.id, nil)
		case kindPong:
			if took, least := int64(c.age())-int64(f.id), c.roundTrip.Load(); least == 0 || took < least {
				c.roundTrip.Store(took)
			}
			c.mu.Lock()
			c.pinged = false
			c.mu.Unlock()
		}
	}
}

func (c *conn) serve(call frame) {
	reply := c.mesh.config.Serve(c.node, call.payload)
	c.mu.Lock()
	queued, flush := c.queue(kindReply, call.id, reply)
	c.mu.Unlock()
	if flush {
		c.flush()
	} else if !queued {
		c.close() // the caller must hear something
	}
}

func (c *conn) note(payload []byte) {
	c.sendLater(kindNote, 0, payload)
	c.keepInTouch()
}

// keepInTouch returns how long the peer has been silent.
func (c *conn) keepInTouch() time.Duration {
	silent := c.age() - time.Duration(c.heardAt.Load())
	if silent > pingAfter {
		c.ping()
	}
	return silent
}

func (c *conn) ping() {
	c.mu.Lock()
	already := c.pinged
	c.pinged = true
	c.mu.Unlock()
	if !already {
		c.sendLater(kindPing, uint64(c.age()), nil)
		c.mesh.wakeWatchdog()
	}
}

func (c *conn) call(timeout time.Duration, parts [][]byte) ([]byte, error) {
	replies := make(chan []byte, 1)
	c.mu.Lock()
	c.lastID++
	id := c.lastID
	queued, flush := c.queue(kindCall, id, parts...)
	if queued {
		c.calls[id] = replies
	}
	c.mu.Unlock()
	if !queued {
		return nil, ErrNotSent
	}
	c.mesh.wakeWatchdog()
	timer := time.AfterFunc(timeout, func() { c.giveUp(id) })
	defer timer.Stop()
	if flush {
		c.flush() // if this blocks, the watchdog or the timer ends it
	}
	if reply, ok := <-replies; ok {
		return reply, nil
	}
	return nil, ErrNoReply
}

// giveUp ends a call whose time is over. If it has not even been written, the
// link crawls while the peer is still heard, which the watchdog lets by. Only
// hanging up frees a caller from its write, and drops a backlog that is as late.
func (c *conn) giveUp(id uint64) {
	c.mu.Lock()
	unwritten := id > c.sentID
	c.mu.Unlock()
	if unwritten {
		c.close()
	} else if replies := c.take(id); replies != nil {
		close(replies)
	}
}

func (c *conn) take(id uint64) chan []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	replies := c.calls[id]
	delete(c.calls, id)
	return replies
}

// queue adds a frame to the backlog, with mu held. The caller must see to a
// flush if told to.
func (c *conn) queue(k kind, id uint64, parts ...[]byte) (queued, flush bool) {
	if c.closed || len(c.backlog) > maxBacklog {
		return false, false
	}
	c.backlog = appendFrame(c.backlog, k, id, parts...)
	flush = !c.flushing
	c.flushing = true
	return true, flush
}

// sendLater is for callers that must not block.
func (c *conn) sendLater(k kind, id uint64, payload []byte) {
	c.mu.Lock()
	_, flush := c.queue(k, id, payload)
	c.mu.Unlock()
	if flush {
		go c.flush()
	}
}

// flush writes the backlog once. What has gathered meanwhile is left to a new
// goroutine, since the caller has a request of its own to finish.
func (c *conn) flush() {
	c.mu.Lock()
	batch, lastID := c.backlog, c.lastID
	c.backlog, c.spare = c.spare[:0], nil
	c.mu.Unlock()

	if _, err := c.raw.Write(batch); err != nil {
		c.close()
		return
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	c.sentID = lastID
	if cap(batch) <= keptBuffer {
		c.spare = batch
	}
	if c.flushing = len(c.backlog) > 0; c.flushing {
		go c.flush()
	}
}

// check is one tick of the watchdog. It reports whether the peer owes an answer.
func (c *conn) check() bool {
	c.mu.Lock()
	owes := c.pinged || len(c.calls) > 0 || c.flushing
	c.mu.Unlock()
	if c.heard.Swap(false) || !owes {
		c.silence = 0
		return owes
	}
	c.silence += watchTick
	c.ping() // a slow function is not a dead node
	roundTrip := time.Duration(c.roundTrip.Load())
	if roundTrip > 0 && c.silence > suspectAfter+roundTrip {
		c.suspect.Store(true)
	}
	if c.silence > deadAfter+roundTrip {
		c.close()
	}
	return true
}

func (c *conn) close() {
	c.suspect.Store(true)
	c.mu.Lock()
	c.closed = true
	for id, replies := range c.calls {
		close(replies)
		delete(c.calls, id)
	}
	c.mu.Unlock()
	c.raw.Close()
}
