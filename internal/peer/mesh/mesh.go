// Package mesh keeps one connection open to each node that this one talks to,
// and carries two things on it: notes, which may be lost, and calls, which end
// in a reply or in an error that says whether the peer may have seen them.
// A call and its reply may each go on in a Body, which has flow control of its own.
//
// Nothing here waits for a connection. A peer that goes quiet is first reported
// unusable, and later hung up on. A connection that is full turns calls away,
// and finishes those that it has.
package mesh

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/sys/crew"
	"github.com/forktree/forktree/internal/sys/poll"
)

// Protocol is the mesh's name on the peer port.
const Protocol = transport.Mesh

const (
	// A peer that cannot be dialled is left alone for a while, longer each time.
	minRedial, maxRedial = 50 * time.Millisecond, time.Second
	dialTimeout          = 2 * time.Second
	// maxWaitingNotes are kept for a peer while it is being dialled.
	maxWaitingNotes = 4
)

// A call that fails does so with one of these. After ErrNotSent it is certain that
// the peer has not served it, and will not.
var (
	ErrNotSent = errors.New("the node is not connected, or the connection is full")
	ErrNoReply = errors.New("the node stopped answering")
)

// Config connects a mesh to its node.
type Config struct {
	Dial func(ctx context.Context, node string) (net.Conn, error)
	// Note must not block, and must not keep payload.
	Note func(from string, payload []byte)
	// Exchange answers a call, on a goroutine of its own. The mesh keeps the reply. ctx ends if the caller's does, or if the caller
	// gives up or is lost. Either body may be nil. The mesh closes both. Nothing of the call's is sent before its first Next.
	Exchange func(ctx context.Context, from string, payload []byte, body Body) (reply []byte, rest Body)
	// ClientOf tells whose a call is, so that large replies can take turns by client. It may be nil.
	ClientOf func(payload []byte) uint64
	// ClosesIdle says whether a connection with that node ends once neither has a use for it. It may be nil, for none.
	ClosesIdle func(node string) bool
	// Log hears of a panic in Exchange or Note. It may be nil.
	Log *slog.Logger
}

// A Mesh is one node's connections.
type Mesh struct {
	config Config
	ctx    context.Context
	cancel context.CancelFunc
	crew   *crew.Crew    // serves peers' calls
	watch  chan struct{} // wakes the watchdog

	draining atomic.Bool  // see Drain
	widening atomic.Int64 // see maxWidening

	mu    sync.RWMutex
	peers map[string]*peer
	conns map[*conn]struct{}
}

type peer struct {
	conn     *conn   // the newest; either end may have dialled it
	open     []*conn // all; it is replaced, and never changed
	dialling bool
	failed   bool // the last dial did
	waiting  [][]byte
	redial   time.Duration
	dialAt   time.Time
}

// New returns a mesh with no connections yet.
func New(config Config) *Mesh {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	m := &Mesh{config: config, watch: make(chan struct{}, 1), peers: map[string]*peer{}, conns: map[*conn]struct{}{}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.crew = crew.New(m.ctx.Done())
	go m.watchdog()
	return m
}

// Close hangs up on everyone.
func (m *Mesh) Close() {
	m.cancel()
	for _, c := range m.allConns(nil) {
		c.close()
	}
}

// Usable reports whether the node is connected and has not gone quiet.
func (m *Mesh) Usable(node string) bool {
	c := m.conn(node)
	return c != nil && !c.suspect.Load() && c.keepInTouch() < staleAfter
}

// Connect starts dialling the node, unless it is connected. Called twice a
// second, it keeps an idle connection usable.
func (m *Mesh) Connect(node string) {
	if c := m.conn(node); c != nil {
		c.keepInTouch()
		return
	}
	m.dial(node, nil)
}

// Send passes a note on, or drops it. It never blocks, and keeps payload.
func (m *Mesh) Send(node string, payload []byte) {
	if c := m.conn(node); c != nil {
		c.note(payload)
		return
	}
	m.dial(node, payload)
}

// Exchange sends the parts as one payload, and waits for the reply. The timeout
// covers both. The end of ctx is passed on to the peer, whose reply is still awaited.
//
// body may be nil. It is left untouched unless the peer reads it, and the timeout starts again with
// each of its pieces. If the reply has a rest, the caller must close that, which ends the use of body too.
func (m *Mesh) Exchange(ctx context.Context, node string, timeout time.Duration, body Body, parts ...[]byte) ([]byte, Body, error) {
	c := m.conn(node)
	if c == nil {
		return nil, nil, ErrNotSent
	}
	return c.call(ctx, timeout, body, parts)
}

// Backlog is the bytes of long calls and replies that wait to be sent to the node.
func (m *Mesh) Backlog(node string) (bytes int) {
	for _, c := range m.connsOf(node) {
		c.mu.Lock()
		bytes += c.outbox.long.bytes
		c.mu.Unlock()
	}
	return bytes
}

// Owes reports whether any of the Backlog is a reply for that client.
func (m *Mesh) Owes(node string, client uint64) bool {
	return slices.ContainsFunc(m.connsOf(node), func(c *conn) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.outbox.long.has(client)
	})
}

func (m *Mesh) connsOf(node string) []*conn {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if p := m.peers[node]; p != nil {
		return p.open
	}
	return nil
}

// Accept serves a connection that the named node has dialled, until it ends.
func (m *Mesh) Accept(raw net.Conn, node string) {
	c := newConn(m, raw, node)
	m.mu.Lock()
	p := m.peer(node)
	waiting := p.waiting
	p.conn, p.waiting, p.redial = c, nil, 0
	p.open = append(slices.Clip(p.open), c)
	m.conns[c] = struct{}{}
	m.mu.Unlock()

	for _, payload := range waiting {
		c.note(payload)
	}
	if m.config.ClosesIdle != nil {
		defer c.closeWhenIdle()()
	}
	if m.ctx.Err() == nil {
		c.read()
	}
	c.close()

	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.conns, c)
	p.open = slices.DeleteFunc(slices.Clone(p.open), func(other *conn) bool { return other == c })
	if p.conn == c {
		p.conn = nil
	}
}

func (m *Mesh) conn(node string) *conn {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if p := m.peers[node]; p != nil {
		return p.conn
	}
	return nil
}

func (m *Mesh) peer(node string) *peer {
	p := m.peers[node]
	if p == nil {
		p = &peer{}
		m.peers[node] = p
	}
	return p
}

func (m *Mesh) dial(node string, note []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.peer(node)
	if p.conn != nil || !p.dialling && time.Now().Before(p.dialAt) {
		return
	}
	if note != nil {
		p.waiting = append(p.waiting[max(0, len(p.waiting)+1-maxWaitingNotes):], note)
	}
	if p.dialling {
		return
	}
	p.dialling = true
	go func() {
		ctx, cancel := context.WithTimeout(m.ctx, dialTimeout)
		raw, err := m.config.Dial(ctx, node)
		cancel()
		m.mu.Lock()
		p.redial = min(maxRedial, max(minRedial, 2*p.redial))
		p.dialling, p.dialAt = false, time.Now().Add(p.redial)
		if p.failed = err != nil; p.failed {
			p.waiting = nil
		}
		m.mu.Unlock()
		if err == nil {
			m.Accept(raw, node)
		}
	}()
}

func (m *Mesh) allConns(reuse []*conn) []*conn {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for c := range m.conns {
		reuse = append(reuse, c)
	}
	return reuse
}

// watchdog checks the connections that owe an answer, and sleeps when none does.
// It counts its own ticks and not the time, so that a node that was paused does
// not blame its peers.
func (m *Mesh) watchdog() {
	var conns []*conn
	for m.ctx.Err() == nil {
		time.Sleep(watchTick)
		owed := false
		conns = m.allConns(conns[:0])
		for _, c := range conns {
			owed = c.check() || owed
		}
		if !owed {
			select {
			case <-m.watch:
			case <-m.ctx.Done():
			}
		}
	}
}

func (m *Mesh) wakeWatchdog() { poll.Nudge(m.watch) }
