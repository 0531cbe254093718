// Package lobby bounds the connections that have not yet shown who they are: their
// number, their bytes and their time. A full lobby turns nobody away at the door,
// or strangers could keep a node's own out by filling it. It makes room instead, at
// the cost of the address that holds the most and of those who have stayed longest.
package lobby

import (
	"container/list"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// Capacity is the memory that one lobby's guests may hold, in bytes, beyond the room that they bring.
	Capacity = 48 << 20
	// In a fleet's lobby each address, of up to maxFleet, brings room for one ordinary handshake.
	nodeBytes, maxFleet = 64 << 10, 4096
	// guestBytes is for a goroutine, a socket and their buffers.
	guestBytes = 32 << 10
	// Inflation is how many bytes a parser may keep for each that it has read, of a
	// TLS hello with many protocols or of an HTTP header with many fields.
	Inflation = 20
	// subscriberBits is the prefix of an IPv6 address that one subscriber is given whole.
	subscriberBits = 64
)

// ErrTooMuch ends the reading of a guest that has used up its allowance.
var ErrTooMuch = errors.New("the other end sent too much before it showed who it is")

// A Lobby is one port's. It is safe for concurrent use.
type Lobby struct {
	patience  time.Duration
	allowance int
	fleet     int // how many addresses bring room of their own

	mu     sync.Mutex // guards the rest, and the guests' cost and place
	guests list.List  // of *Guest, the oldest first
	held   int
	// ownRoom is how much of held is in the room that addresses have brought.
	ownRoom int
	hosts   map[netip.Addr]*host
}

// A host is an address that has guests here.
type host struct {
	address netip.Addr
	held    int
}

// New returns a lobby whose guests may each stay that long, and send that many bytes.
// It is for a port at which all of a fleet may arrive at once.
func New(patience time.Duration, allowance int) *Lobby {
	return &Lobby{patience: patience, allowance: allowance, fleet: maxFleet, hosts: map[netip.Addr]*host{}}
}

// A Guest is a connection's stay in a lobby.
type Guest struct {
	lobby *Lobby
	conn  net.Conn
	since time.Time
	timer *time.Timer
	host  *host

	cost, read int
	place      *list.Element // nil once it has left
}

// Enter takes a connection in. Until Leave it is to be read through the guest, and may be closed at any time.
func (l *Lobby) Enter(conn net.Conn) *Guest {
	socket, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	address := Subscriber(socket.Addr())
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hosts[address] == nil {
		l.hosts[address] = &host{address: address}
	}
	g := &Guest{lobby: l, conn: conn, since: time.Now(), host: l.hosts[address]}
	g.place = l.guests.PushBack(g)
	g.timer = time.AfterFunc(l.patience, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.evict(g)
	})
	l.charge(g, guestBytes)
	return g
}

// Subscriber returns what tells one client's address from another's.
func Subscriber(ip netip.Addr) netip.Addr {
	if ip = ip.Unmap().WithZone(""); ip.Is6() {
		return netip.PrefixFrom(ip, subscriberBits).Masked().Addr()
	}
	return ip
}

// Read reads from the connection, and charges the guest for it unless it has left.
func (g *Guest) Read(p []byte) (int, error) {
	l := g.lobby
	l.mu.Lock()
	stays, left := g.place != nil, l.allowance-g.read
	l.mu.Unlock()
	if !stays {
		return g.conn.Read(p)
	}
	if left <= 0 {
		return 0, ErrTooMuch
	}
	n, err := g.conn.Read(p[:min(len(p), left)])
	l.mu.Lock()
	defer l.mu.Unlock()
	if g.read += n; g.place != nil {
		l.charge(g, n*Inflation)
	}
	return n, err
}

// Leave is for a connection that has shown who it is, or has ended. It may be called again.
func (g *Guest) Leave() {
	g.lobby.mu.Lock()
	defer g.lobby.mu.Unlock()
	g.lobby.remove(g)
}

// The rest run with mu held.

func (l *Lobby) charge(g *Guest, bytes int) {
	l.add(g, bytes)
	for l.held > Capacity+min(l.ownRoom, l.fleet*nodeBytes) {
		l.evict(l.worst())
	}
}

func (l *Lobby) add(g *Guest, bytes int) {
	l.ownRoom += min(g.host.held+bytes, nodeBytes) - min(g.host.held, nodeBytes)
	g.cost, g.host.held, l.held = g.cost+bytes, g.host.held+bytes, l.held+bytes
}

// worst ranks by what a guest's address holds, times the length of its own stay.
func (l *Lobby) worst() (worst *Guest) {
	now, most := time.Now(), -1.0
	for at := l.guests.Front(); at != nil; at = at.Next() {
		g := at.Value.(*Guest)
		if waste := float64(g.host.held) * float64(now.Sub(g.since)); waste > most {
			worst, most = g, waste
		}
	}
	return worst
}

func (l *Lobby) evict(g *Guest) {
	if g.place != nil {
		l.remove(g)
		go g.conn.Close() // which waits for a read to end
	}
}

func (l *Lobby) remove(g *Guest) {
	if g.place == nil {
		return
	}
	g.timer.Stop()
	l.guests.Remove(g.place)
	l.add(g, -g.cost)
	if g.place = nil; g.host.held == 0 {
		delete(l.hosts, g.host.address)
	}
}
