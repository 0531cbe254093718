package mesh

import (
	"bufio"
	"bytes"
	"context"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/sys/panics"
)

const (
	watchTick = 20 * time.Millisecond
	// Silence from a peer that owes an answer, beyond its round trip.
	suspectAfter = 60 * time.Millisecond
	deadAfter    = 2 * time.Second
	// A peer that has lately come back from silences is short of processor time, and is hung up on later by their
	// sum, up to maxStutter. Meanwhile it gets no calls. The sum falls by one part in stutterFades of the time that passes.
	maxStutter, stutterFades = 6 * time.Second, 4
	// A peer that owes nothing is pinged after pingAfter of silence, if this node
	// has a use for it. After staleAfter it gets no call until it has answered,
	// since a call into an old partition would be lost.
	pingAfter, staleAfter = time.Second, 2 * time.Second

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
	swamped   atomic.Bool  // the outbox, for those who do not hold mu
	roundTrip atomic.Int64 // the least that a ping has taken
	echoed    atomic.Int64 // the age at which the last ping that was answered had been sent
	lag       atomic.Int64 // see Mesh.Lag
	clock     peerClock
	silence   time.Duration // the watchdog's own
	steadyAt  time.Duration // likewise: the age at which the stutter will have faded

	mu        sync.Mutex
	closed    bool
	outbox    outbox
	flushing  bool   // one goroutine has the right to write
	batch     []byte // that goroutine's own
	pinged    bool   // and not yet answered
	lastID    uint64
	calls     map[uint64]*call
	serving   map[uint64]context.CancelFunc // the peer's calls
	senders   map[uint64]*sender
	receivers map[uint64]*receiver
}

// A call is one that this node has made. Whoever takes it out of conn.calls ends it.
type call struct {
	message
	limit   time.Duration // the age of the connection at which it is given up
	timeout time.Duration
	timer   *time.Timer // that gives it up
	paused  bool        // it waits for its own body
	writing atomic.Bool // the caller itself is in a write

	held      time.Duration // by the peer, before it replied
	heldKnown bool

	upload *sender      // nil unless the call has a body
	hear   func([]byte) // nil unless it wants interim messages

	ended sync.WaitGroup
	reply []byte
	rest  Body // of the reply
	err   error
}

func (c *call) end(reply []byte, err error) {
	c.reply, c.err = reply, err
	c.ended.Done()
}

// fail ends a call that has had no answer, with conn.mu held.
func (c *call) fail() {
	if c.withdraw(); c.begun {
		c.end(nil, ErrNoReply)
	} else {
		c.end(nil, ErrNotSent)
	}
}

func newConn(m *Mesh, raw net.Conn, node string) *conn {
	// Lanes are of no use if the kernel has megabytes lined up beyond them.
	if socket, ok := raw.(interface{ KeepLittleUnsent() }); ok {
		socket.KeepLittleUnsent()
	}
	return &conn{
		mesh: m, raw: raw, node: node, born: time.Now(),
		calls: map[uint64]*call{}, serving: map[uint64]context.CancelFunc{},
		senders: map[uint64]*sender{}, receivers: map[uint64]*receiver{},
	}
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
	r := frameReader{in: bufio.NewReaderSize(c, 8<<10)}
	var spokeAt, longBegan time.Duration
	for {
		f, err := r.next()
		if err != nil {
			return
		}
		f.arrived = time.Duration(c.heardAt.Load())
		if f.kind == kindLong {
			longBegan = f.arrived
		} else if len(f.payload) > turnBytes {
			f.arrived = longBegan
		}
		// The sender's pings may be seconds behind in the network's queues.
		if f.kind == kindPiece || f.kind == kindData {
			if now := c.age(); now-spokeAt > watchTick {
				spokeAt = now
				c.sendLater(kindAlive, 0, nil)
			}
		}
		switch f.kind {
		case kindNote:
			c.contain(func() { c.mesh.config.Note(c.node, f.payload) })
		case kindCall, kindCallWithBody:
			c.accept(f)
		case kindCancel:
			c.mu.Lock()
			cancel := c.serving[f.id]
			c.mu.Unlock()
			if cancel != nil {
				cancel()
			}
		case kindFailed:
			c.answered(f, ErrNoReply)
		case kindReply, kindReplyWithBody:
			c.answered(f, nil)
		case kindBusy:
			c.answered(f, ErrNotSent)
		case kindData, kindEnd, kindAbort, kindCredit, kindStop, kindEarly:
			if !c.handleBodyFrame(f) {
				return
			}
		case kindMoved:
			c.renewLimit(f.id)
		case kindAlive:
			if len(f.payload) >= leastInterim {
				c.hearInterim(f)
			} else {
				c.hearHeld(f)
			}
		case kindPing:
			c.clock.lagOf(time.Duration(f.id), f.arrived) // the first comes before any call can have filled the link
			c.sendLater(kindPong, f.id, encodeDuration(c.age()))
		case kindPong:
			c.hearPong(f)
		}
	}
}

func (c *conn) hearPong(f frame) {
	c.echoed.Store(int64(f.id))
	if took, least := int64(c.age())-int64(f.id), c.roundTrip.Load(); least == 0 || took < least {
		c.roundTrip.Store(took)
	}
	if answered, ok := parseDuration(f.payload); ok {
		c.clock.check(time.Duration(f.id), answered, time.Duration(c.roundTrip.Load()))
	}
	c.mu.Lock()
	c.pinged = false
	c.mu.Unlock()
}

// contain keeps a panic over one message from ending the node.
func (c *conn) contain(handle func()) {
	defer func() {
		if bug := recover(); bug != nil {
			panics.Report(c.mesh.config.Log, "a message from "+c.node, bug)
		}
	}()
	handle()
}

// accept starts serving a call, which can be cancelled from the next frame on.
func (c *conn) accept(call frame) {
	ctx := c.contextFor(call)
	c.mu.Lock()                                               // so that Drain sees every call that it did not turn away
	if c.serving[call.id] != nil || call.id > math.MaxInt64 { // its body's number would be another's
		c.mu.Unlock()
		c.close()
		return
	}
	if c.swamped.Load() || c.mesh.draining.Load() {
		c.mu.Unlock()
		c.sendLater(kindBusy, call.id, nil)
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	c.serving[call.id] = cancel
	var body Body
	if call.kind == kindCallWithBody {
		body = c.newReceiver(callBodyID(call.id), 0)
	}
	c.mu.Unlock()
	c.mesh.wakeWatchdog()
	c.mesh.crew.Go(func() { c.serve(&served{ctx, c, call.id}, call, body) })
}

func (c *conn) serve(ctx context.Context, call frame, body Body) {
	if body != nil {
		defer body.Close()
	}
	k, payload, rest := kindFailed, []byte(nil), Body(nil)
	c.contain(func() {
		payload, rest = c.mesh.config.Exchange(ctx, c.node, call.payload, body)
		k = kindReply
	})
	reply := newMessage(k, call.id, payload)
	if len(payload) > turnBytes || rest != nil {
		reply.client = c.clientOf(call.payload)
	}
	if rest != nil {
		c.replyWithBody(call, reply, rest)
		return
	}
	c.mu.Lock()
	delete(c.serving, call.id)
	flushFirst := c.tellHeld(call)
	_, flush := c.queue(reply)
	c.mu.Unlock()
	if flushFirst || flush {
		c.flushAll()
	}
}

// replyWithBody returns when the body has ended. Until then the call counts as being served.
func (c *conn) replyWithBody(call frame, reply *message, rest Body) {
	id := reply.id
	reply.kind = kindReplyWithBody
	c.mu.Lock()
	s := c.newSender(replyBodyID(id), reply.client, rest)
	s.credit, s.started = firstWindow, true
	flush := c.tellHeld(call)
	c.mu.Unlock()
	if flush {
		go c.flushAll()
	}
	if s.send(reply) {
		s.run()
	} else {
		s.abort()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.serving, id)
}

func (c *conn) clientOf(payload []byte) (client uint64) {
	if c.mesh.config.ClientOf != nil {
		c.contain(func() { client = c.mesh.config.ClientOf(payload) })
	}
	return client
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

func (c *conn) call(ctx context.Context, timeout time.Duration, body Body, parts [][]byte) ([]byte, Body, error) {
	call := &call{message: message{kind: kindCall, parts: parts}, limit: c.age() + timeout, timeout: timeout}
	var client uint64
	if body != nil {
		call.kind, client = kindCallWithBody, c.clientOf(bytes.Join(parts, nil))
	}
	call.hear, _ = ctx.Value(hearerKey{}).(func([]byte))
	call.ended.Add(1)
	c.mu.Lock()
	call.id = c.nextCallID()
	queued, flush := c.queue(&call.message)
	if !queued {
		c.mu.Unlock()
		return nil, nil, ErrNotSent
	}
	c.calls[call.id] = call
	// A short call saves a goroutine's wake-up by making its own write.
	writes := flush && call.size <= turnBytes
	call.writing.Store(writes)
	call.timer = time.AfterFunc(timeout, func() { c.giveUp(call) })
	defer call.timer.Stop()
	if body != nil {
		call.upload = c.newSender(callBodyID(call.id), client, body)
		call.upload.awaiting = func(begins bool) { c.pauseLimit(call, begins) }
	}
	c.mu.Unlock()
	c.mesh.wakeWatchdog()
	defer context.AfterFunc(ctx, func() { c.cancel(call) })()
	if writes {
		flush = c.flush()
		call.writing.Store(false)
	}
	if flush {
		go c.flushAll()
	}
	call.ended.Wait()
	if call.rest == nil {
		call.upload.abort()
	}
	return call.reply, call.rest, call.err
}

// pauseLimit keeps the time that a call's body takes to arrive from counting against the peer.
func (c *conn) pauseLimit(call *call, paused bool) {
	c.mu.Lock()
	call.paused = paused
	call.timer.Stop()
	c.mu.Unlock()
	c.renewLimit(call.id)
}

// renewLimit follows a move of a call's body.
func (c *conn) renewLimit(id uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if call := c.calls[id]; call != nil && !call.paused {
		call.limit = c.age() + call.timeout
		call.timer.Reset(call.timeout)
	}
}

// giveUp ends a call whose time is over, and no other. But if in all that time
// the caller's one small write has not gone, the link is of no use though the
// peer is still heard, and only hanging up frees the caller.
func (c *conn) giveUp(call *call) {
	if call.writing.Load() {
		c.close()
		return
	}
	c.mu.Lock()
	open := c.calls[call.id] != nil
	if open {
		delete(c.calls, call.id)
		call.fail()
	}
	c.mu.Unlock()
	if open {
		c.sendLater(kindCancel, call.id, nil)
	}
}

// cancel tells the peer that a call is no longer wanted. A long call that has not
// all been written is taken back instead, as the news would overtake it.
func (c *conn) cancel(call *call) {
	c.mu.Lock()
	open := c.calls[call.id] != nil
	unsent := open && call.size > turnBytes && call.taken < call.size
	if unsent {
		delete(c.calls, call.id)
		call.withdraw()
	}
	c.mu.Unlock()
	if unsent {
		call.end(nil, ErrNotSent)
	} else if open {
		c.sendLater(kindCancel, call.id, nil)
	}
}

func (c *conn) answered(answer frame, err error) {
	c.mu.Lock()
	call := c.calls[answer.id]
	if call != nil {
		delete(c.calls, answer.id)
		call.withdraw()
		c.noteLag(call, answer)
		if answer.kind == kindReplyWithBody {
			rest := c.newReceiver(replyBodyID(answer.id), firstWindow)
			rest.opposite, call.rest = call.upload, rest
		}
	}
	c.mu.Unlock()
	if call != nil {
		call.end(answer.payload, err)
	} else if answer.kind == kindReplyWithBody {
		c.sendLater(kindStop, replyBodyID(answer.id), nil)
	}
}

// queue adds a message to the outbox, with mu held. The caller must see to a
// flush if told to.
func (c *conn) queue(m *message) (queued, flush bool) {
	if c.closed || !c.outbox.add(m) {
		return false, false
	}
	if c.outbox.swamped() {
		c.swamped.Store(true)
	}
	flush = !c.flushing
	c.flushing = true
	return true, flush
}

// sendLater is for callers that must not block.
func (c *conn) sendLater(k kind, id uint64, payload []byte) {
	m := newMessage(k, id, payload)
	c.mu.Lock()
	queued, flush := c.queue(m)
	c.mu.Unlock()
	if flush {
		go c.flushAll()
	} else if !queued && k != kindNote {
		c.close() // the peer asks and asks, and reads no answer
	}
}

// flush makes one write. If there is more, the caller must see to another.
func (c *conn) flush() (more bool) {
	c.mu.Lock()
	batch := c.outbox.take(c.batch[:0])
	if c.swamped.Load() {
		c.swamped.Store(c.outbox.swamped())
	}
	c.mu.Unlock()

	if _, err := c.raw.Write(batch); err != nil {
		c.close()
		return false
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if cap(batch) <= keptBuffer {
		c.batch = batch
	}
	c.flushing = !c.outbox.empty()
	return c.flushing
}

func (c *conn) flushAll() {
	for c.flush() {
	}
}

// check is one tick of the watchdog. It reports whether the peer owes an answer.
// One that is being served, or that sends a body, owes signs of life, so that those end if it dies.
func (c *conn) check() bool {
	c.mu.Lock()
	owes := c.pinged || len(c.calls) > 0 || len(c.serving) > 0 || len(c.receivers) > 0 || c.flushing
	c.mu.Unlock()
	roundTrip := time.Duration(c.roundTrip.Load())
	if c.heard.Swap(false) || !owes {
		if c.silence > suspectAfter+roundTrip {
			c.steadyAt = c.age() + stutterFades*min(c.stutter()+c.silence, maxStutter)
		}
		c.silence = 0
		return owes
	}
	c.silence += watchTick
	c.ping() // a slow function is not a dead node
	if roundTrip > 0 && c.silence > suspectAfter+roundTrip {
		c.suspect.Store(true)
	}
	if c.silence > deadAfter+roundTrip+c.stutter() {
		c.close()
	} else if c.silence > deadAfter+roundTrip {
		c.giveUpNearLimit()
	}
	return true
}

// giveUpNearLimit keeps patience with a silent peer from using the last deadAfter of any call's time.
// This node may be starved too, and needs some of that to pass the failure on.
func (c *conn) giveUpNearLimit() {
	var near []*call
	c.mu.Lock()
	for _, call := range c.calls {
		if call.limit < c.age()+deadAfter {
			near = append(near, call)
		}
	}
	c.mu.Unlock()
	for _, call := range near {
		c.giveUp(call)
	}
}

// stutter is as it was when the present silence began.
func (c *conn) stutter() time.Duration { return max(0, c.steadyAt-(c.age()-c.silence)) / stutterFades }

func (c *conn) close() {
	c.suspect.Store(true)
	c.mu.Lock()
	c.closed, c.outbox = true, outbox{}
	for id, call := range c.calls {
		call.fail()
		delete(c.calls, id)
	}
	for id, cancel := range c.serving {
		if s := c.senders[replyBodyID(id)]; s != nil && s.early && c.receivers[callBodyID(id)] == nil {
			s.forget() // it has been answered and has all arrived, so its function reads on without the caller
		} else {
			cancel()
		}
	}
	for _, s := range c.senders {
		s.stop()
	}
	for _, r := range c.receivers {
		r.end(ErrAborted, nil)
	}
	c.mu.Unlock()
	c.raw.Close()
}
