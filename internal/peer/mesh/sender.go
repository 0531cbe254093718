package mesh

import (
	"errors"
	"io"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A Body is the rest of a call or a reply, which follows it in pieces. It has the methods
// and the rules of exchange.Body: pieces are lent, an empty one is an early end, and only io.EOF says that it is whole.
type Body interface {
	Next() ([]byte, error)
	Trailer() []abi.Field
	Close()
}

// ErrAborted is from a Body that will not be whole: its source failed, the connection was lost, or it was closed.
var ErrAborted = errors.New("the stream between the nodes was aborted")

// A call's body and its reply's each have a number of their own.
func callBodyID(call uint64) uint64  { return 2 * call }
func replyBodyID(call uint64) uint64 { return 2*call + 1 }

// A sender passes a Body to the peer, no further than the peer has granted. It has one
// piece at a time in the outbox, so a body whose reader is slow holds up nothing else.
type sender struct {
	conn   *conn
	id     uint64
	client uint64
	body   Body
	wake   chan struct{}
	// awaiting, unless nil, hears when a wait for the body's source begins and ends.
	awaiting func(begins bool)

	// These are guarded by conn.mu.
	credit           int
	started, stopped bool
	early            bool     // the body has had its early end
	answered         bool     // it is a call's, whose reply has had one
	queued           *message // the last that it put in the outbox
}

// newSender is called with mu held.
func (c *conn) newSender(id, client uint64, body Body) *sender {
	s := &sender{conn: c, id: id, client: client, body: body, wake: make(chan struct{}, 1)}
	c.senders[id] = s
	return s
}

// run sends all of the body, or else tells the peer that it is aborted.
func (s *sender) run() {
	whole := false
	s.conn.contain(func() { whole = s.sendBody() })
	s.conn.mu.Lock()
	if whole {
		s.forget()
	}
	s.conn.mu.Unlock()
	s.abort()
}

func (s *sender) sendBody() (whole bool) {
	for {
		piece, err := s.next()
		if err == io.EOF {
			return s.sendEnd()
		}
		if err != nil {
			return false
		}
		if len(piece) == 0 && !s.sendEarlyEnd() {
			return false
		}
		for len(piece) > 0 {
			size := s.awaitCredit(min(len(piece), turnBytes))
			if size == 0 || !s.send(newMessage(kindData, s.id, piece[:size])) {
				return false
			}
			piece = piece[size:]
		}
	}
}

func (s *sender) sendEarlyEnd() bool {
	s.conn.mu.Lock()
	s.early = true
	s.conn.mu.Unlock()
	return s.send(newMessage(kindEarly, s.id, nil)) && s.sendEnd()
}

func (s *sender) sendEnd() bool {
	return s.send(newMessage(kindEnd, s.id, EncodeTrailer(s.body.Trailer())))
}

func (s *sender) next() ([]byte, error) {
	if s.awaiting != nil {
		s.awaiting(true)
		defer s.awaiting(false)
	}
	return s.body.Next()
}

// awaitCredit takes up to that much, and returns 0 if the sender is stopped first.
func (s *sender) awaitCredit(most int) int {
	for ; ; <-s.wake {
		s.conn.mu.Lock()
		got, stopped := min(s.credit, most), s.stopped
		s.credit -= got
		s.conn.mu.Unlock()
		if got > 0 || stopped {
			return got
		}
	}
}

// send waits until the message has left the outbox, which keeps the body's frames in order across lanes.
func (s *sender) send(m *message) (sent bool) {
	c := s.conn
	m.client, m.onLeaving = s.client, s.wake
	var queued, flush bool
	c.mu.Lock()
	if !s.stopped {
		s.queued = m
		queued, flush = c.queue(m)
	}
	c.mu.Unlock()
	if flush && c.flush() {
		go c.flushAll()
	}
	for ; queued; <-s.wake {
		c.mu.Lock()
		left, stopped := m.left, s.stopped
		c.mu.Unlock()
		if left || stopped {
			return !stopped
		}
	}
	return false
}

// forget ends all use of the body's pieces, with conn.mu held.
func (s *sender) forget() {
	s.stopped = true
	delete(s.conn.senders, s.id)
	if s.queued != nil {
		s.queued.withdraw()
	}
	poll.Nudge(s.wake)
}

// abort ends the sender, if there is one. A body that it has not begun to read is left as it is.
func (s *sender) abort() {
	if s == nil {
		return
	}
	s.conn.mu.Lock()
	started, news := s.started, !s.stopped
	s.forget()
	s.conn.mu.Unlock()
	if started && news {
		s.conn.sendLater(kindAbort, s.id, nil)
	}
	if started {
		s.body.Close()
	}
}

// stop is for a sender whose reader has left, with conn.mu held.
func (s *sender) stop() {
	s.forget()
	if s.started {
		go s.body.Close()
	}
}

// grant lets a sender go on. The first grant for a call's body says that the peer has begun to read it.
func (c *conn) grant(id uint64, bytes int) {
	c.mu.Lock()
	s := c.senders[id]
	if s != nil {
		s.credit += bytes
		poll.Nudge(s.wake)
		if !s.started {
			s.started = true
			go s.run()
		}
	}
	c.mu.Unlock()
	if s == nil {
		c.sendLater(kindAbort, id, nil)
	}
}

// EncodeTrailer gives fields the form in which they pass between nodes: a request that has nothing else.
func EncodeTrailer(fields []abi.Field) []byte {
	b := abi.BeginRequest(nil, "", "", "")
	for _, field := range fields {
		b.AddField([]byte(field.Name), []byte(field.Value))
	}
	return b.End(nil)
}

// ParseTrailer undoes EncodeTrailer.
func ParseTrailer(encoded []byte) ([]abi.Field, error) {
	r, err := abi.ParseRequest(encoded)
	if r.Method+r.URI+r.Host != "" || len(r.Body) > 0 {
		return nil, abi.ErrMalformed
	}
	return r.Header, err
}
