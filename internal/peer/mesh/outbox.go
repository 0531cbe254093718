package mesh

import "github.com/forktree/forktree/internal/sys/poll"

const (
	// turnBytes is each lane's share of a write, and the size of a piece.
	turnBytes = 64 << 10
	// A lane that holds more than maxBacklog takes no more notes or calls.
	maxBacklog = 8 << 20
	// maxOwed is as full as this node's own calls can make the long lane. Replies
	// cannot be turned away, so beyond it the peer's calls are.
	maxOwed = maxBacklog + MaxPayload
)

// A message is a frame that waits to be written. Its parts are not copied until then.
type message struct {
	kind      kind
	begun     bool // the peer may get some of it
	withdrawn bool
	left      bool          // it is no longer in the outbox
	onLeaving chan struct{} // nudged then, unless nil
	id        uint64
	parts     [][]byte

	size, taken int // of the payload, in bytes
	next        *message

	// The long lane is shared among clients by self-clocked fair queueing.
	client uint64
	finish int // its place in the order, in bytes
}

// newMessage makes one allocation, not two.
func newMessage(k kind, id uint64, payload []byte) *message {
	m := &struct {
		message
		room [1][]byte
	}{message{kind: k, id: id}, [1][]byte{payload}}
	m.parts = m.room[:]
	return &m.message
}

// withdraw keeps whatever is left of a message from being sent, and lets go of its parts.
func (m *message) withdraw() { m.withdrawn, m.parts = true, nil }

// A lane is a queue of messages.
type lane struct {
	first, last *message
	bytes       int // yet to be taken; a withdrawn message counts until its turn
}

func (l *lane) push(m *message) {
	if l.first == nil {
		l.first = m
	} else {
		l.last.next = m
	}
	l.last = m
	l.bytes += headerSize + m.size
}

// insert puts a message where its client's turn comes. However much other clients have waiting,
// it waits only for the first message, and for as many bytes of each as its own client has here.
func (l *lane) insert(m *message) {
	if l.first == nil {
		l.push(m)
		return
	}
	for at := l.first; at != nil; at = at.next {
		if at == l.first || at.client == m.client {
			m.finish = at.finish + m.size
		}
	}
	before := l.first
	for before.next != nil && before.next.finish <= m.finish {
		before = before.next
	}
	if m.next, before.next = before.next, m; m.next == nil {
		l.last = m
	}
	l.bytes += headerSize + m.size
}

func (l *lane) has(client uint64) bool {
	at := l.first
	for at != nil && at.client != client {
		at = at.next
	}
	return at != nil
}

func (l *lane) pop() {
	m := l.first
	m.left = true
	if m.onLeaving != nil {
		poll.Nudge(m.onLeaving)
	}
	l.bytes -= headerSize + m.size - m.taken
	if l.first, m.next = m.next, nil; l.first == nil {
		l.last = nil
	}
}

// takeFrames appends one turn of whole frames.
func (l *lane) takeFrames(dst []byte) []byte {
	for end := len(dst) + turnBytes; l.first != nil && len(dst) < end; l.pop() {
		if m := l.first; !m.withdrawn {
			dst, m.begun = appendFrame(dst, m.kind, m.id, m.parts...), true
		}
	}
	return dst
}

// takePiece appends the next piece of the first message.
func (l *lane) takePiece(dst []byte) []byte {
	for ; l.first != nil && l.first.withdrawn; l.pop() {
		if l.first.begun {
			dst = appendFrame(dst, kindAbandon, 0)
		}
	}
	m := l.first
	if m == nil {
		return dst
	}
	if !m.begun {
		dst, m.begun = appendHeader(appendHeader(dst, kindLong, 0, headerSize), m.kind, m.id, m.size), true
	}
	size := min(turnBytes, m.size-m.taken)
	dst = appendHeader(dst, kindPiece, 0, size)
	from, to := m.taken, m.taken+size // counted from the start of part
	for _, part := range m.parts {
		if from < len(part) && to > 0 {
			dst = append(dst, part[max(from, 0):min(to, len(part))]...)
		}
		from, to = from-len(part), to-len(part)
	}
	l.bytes -= size
	if m.taken += size; m.taken == m.size {
		l.pop()
	}
	return dst
}

// A sharedLane lets its clients take turns of one message.
type sharedLane struct {
	queues map[uint64]*lane
	turns  []uint64 // the clients that have a queue
	bytes  int
}

func (l *sharedLane) push(m *message) {
	if l.queues == nil {
		l.queues = map[uint64]*lane{}
	}
	if l.queues[m.client] == nil {
		l.queues[m.client], l.turns = &lane{}, append(l.turns, m.client)
	}
	l.queues[m.client].push(m)
	l.bytes += headerSize + m.size
}

// takeFrames appends one turn of whole frames.
func (l *sharedLane) takeFrames(dst []byte) []byte {
	for end := len(dst) + turnBytes; len(l.turns) > 0 && len(dst) < end; l.turns = l.turns[1:] {
		queue := l.queues[l.turns[0]]
		m := queue.first
		if !m.withdrawn {
			dst = appendFrame(dst, m.kind, m.id, m.parts...)
		}
		queue.pop()
		l.bytes -= headerSize + m.size
		if queue.first == nil {
			delete(l.queues, m.client)
		} else {
			l.turns = append(l.turns, m.client)
		}
	}
	return dst
}

// An outbox is what waits to be written to one connection. Its lanes take turns,
// so that a large body holds up a checkout, a note or a ping for one piece only.
type outbox struct {
	control      lane       // all but calls, their cancellations and replies
	short, long  lane       // calls and replies, up to turnBytes and above
	events, bulk sharedLane // bodies' pieces, up to smallPiece and above
}

// add queues a message, unless its lane is too full for one of its kind.
func (o *outbox) add(m *message) bool {
	m.size = sizeOf(m.parts)
	l := &o.control
	switch m.kind {
	case kindCall, kindCallWithBody, kindReply, kindReplyWithBody, kindCancel: // which must not overtake its call
		l = &o.short
		if m.size > turnBytes {
			l = &o.long
		}
	case kindData, kindEnd: // bounded, since each body has one at a time
		if m.size > smallPiece {
			o.bulk.push(m)
		} else {
			o.events.push(m)
		}
		return true
	}
	switch m.kind {
	case kindReply, kindReplyWithBody: // bounded by swamped, and by how many calls the node serves at once
	case kindCancel: // bounded by the calls
	case kindNote, kindCall, kindCallWithBody:
		if l.bytes > maxBacklog {
			return false
		}
	default: // notes leave room for these
		if l.bytes > 2*maxBacklog {
			return false
		}
	}
	if l == &o.long {
		l.insert(m)
	} else {
		l.push(m)
	}
	return true
}

// swamped reports whether so much waits that no more replies should be taken on.
func (o *outbox) swamped() bool { return o.short.bytes > maxBacklog || o.long.bytes > maxOwed }

func (o *outbox) empty() bool {
	return o.control.bytes+o.short.bytes+o.long.bytes+o.events.bytes+o.bulk.bytes == 0
}

// take appends the next write.
func (o *outbox) take(dst []byte) []byte {
	dst = o.events.takeFrames(o.short.takeFrames(o.control.takeFrames(dst)))
	return o.bulk.takeFrames(o.long.takePiece(dst))
}
