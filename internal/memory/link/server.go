package link

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/sys/cores"
)

const (
	// MaxStreams bounds the bulk streams that a node serves. It protects
	// memory, not bandwidth, which is the planner's business.
	MaxStreams = 256

	// A planner tells parent and child at the same time, so the child may ask
	// before the parent has heard of the snapshot.
	orderGrace = 500 * time.Millisecond
	orderPoll  = time.Millisecond

	helloTimeout = 10 * time.Second

	// A child that has frozen or been cut off loses its stream, and its slot.
	childBeatEvery = 250 * time.Millisecond
	childTimeout   = 2 * time.Second
)

// A Server feeds other nodes. Set its exported fields before the first Serve.
type Server struct {
	Slots *Slots

	// Find returns what the node has of a snapshot, or nil. The stock must stay
	// usable until done is called, with the error that ended its use.
	Find func(snapshot.ID) (stock Stock, done func(error))

	// Client is the node's own, whose fetches tell their peers what they have claimed,
	// and hurry what their children wait for. It may be nil.
	Client *Client

	// Hold, if set, may delay the first offer on each bulk stream by blocking.
	// The child gets beats meanwhile. release is called when the stream ends.
	Hold func(ctx context.Context, child string, whole <-chan struct{}) (release func())

	Sent Meter

	mu       sync.Mutex // guards the fields below
	sessions map[*session]struct{}
	streams  int
	closed   bool
	serving  sync.WaitGroup
}

// A Child is one bulk stream or lazy link that a node is serving.
type Child struct {
	Node     string
	Snapshot snapshot.ID
	Lazy     bool
}

// Serve handles one connection from the named peer, and closes it.
func (s *Server) Serve(conn net.Conn, peer string) {
	defer conn.Close()
	c := &session{server: s, conn: conn, peer: peer, gone: make(chan struct{})}
	if !s.enter(c) {
		return
	}
	defer s.leave(c)

	conn.SetDeadline(time.Now().Add(helloTimeout))
	var err error
	if c.hello, err = readHello(conn); err != nil {
		return
	}
	giveBack, refusal := s.admit(c.hello.role)
	if giveBack == nil {
		conn.Write(refusalFrame(refusal))
		return
	}
	defer giveBack()
	defer conn.Close() // before the slot is free

	stock, done := s.awaitStock(c)
	if stock == nil {
		conn.Write(refusalFrame(source.NoSnapshot))
		return
	}
	s.mu.Lock()
	c.accepted = true
	s.mu.Unlock()
	defer cores.Hold()()
	done(c.run(stock))
}

func (s *Server) enter(c *session) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return false
	}
	if s.sessions == nil {
		s.sessions = map[*session]struct{}{}
	}
	s.sessions[c] = struct{}{}
	s.serving.Add(1)
	return true
}

func (s *Server) leave(c *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.sessions, c)
	s.serving.Done()
}

// admit claims a slot or a place among the streams, or says at once why not.
func (s *Server) admit(role source.Role) (giveBack func(), refusal source.Cause) {
	if role == source.Lazy {
		giveBack, _ = s.Slots.take()
		return giveBack, source.NoSlot
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.streams >= MaxStreams {
		return nil, source.Busy
	}
	s.streams++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.streams--
	}, ""
}

func (s *Server) awaitStock(c *session) (Stock, func(error)) {
	var lastBeat time.Time
	for began := time.Now(); ; time.Sleep(orderPoll) {
		if stock, done := s.Find(c.hello.id); stock != nil || !c.hello.planned || time.Since(began) > orderGrace {
			return stock, done
		}
		if time.Since(lastBeat) >= source.BeatEvery {
			lastBeat = time.Now()
			if _, err := c.conn.Write(appendFrame(nil, frameBeat)); err != nil {
				return nil, nil
			}
		}
	}
}

// Children lists the streams and links being served, sorted by node.
func (s *Server) Children() []Child {
	s.mu.Lock()
	defer s.mu.Unlock()
	var children []Child
	for c := range s.sessions {
		if c.accepted {
			children = append(children, Child{c.peer, c.hello.id, c.hello.role == source.Lazy})
		}
	}
	slices.SortFunc(children, func(a, b Child) int { return cmp.Compare(a.Node, b.Node) })
	return children
}

// Close hangs up on every child, and waits until no stock is in use.
func (s *Server) Close() {
	s.mu.Lock()
	s.closed = true
	for c := range s.sessions {
		c.conn.Close()
	}
	s.mu.Unlock()
	s.serving.Wait()
}
