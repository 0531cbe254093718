package jail

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// destroyGroups are SKNLGRP_INET_TCP_DESTROY and SKNLGRP_INET6_TCP_DESTROY, in which the kernel describes each socket as it ends.
const destroyGroups = 1<<0 | 1<<2

const (
	// closeLimit is for a Java server, which shuts a socket's sending half at once, and closes it when its selector next wakes.
	closeLimit = 2 * time.Second
	// wordLimit is the wait for the kernel's description. That of a socket which was read and then aborted lacks the port.
	wordLimit = 500 * time.Millisecond
)

// A closing is a connection from Peer that the server has closed.
type closing struct {
	port, unread int
	heard        time.Time
}

// closings holds a cell's latest ones.
type closings struct {
	begin sync.Once

	mu     sync.Mutex // guards the rest
	latest [256]closing
	count  int
}

// Watch makes LeftUnread work from now on, for all of the cell's connections.
func (c Conn) Watch() {
	if c.cell != nil {
		c.cell.closings.begin.Do(c.cell.watchClosings)
	}
}

// LeftUnread takes a connection that the server ended, and reports whether it closed it without having read any of the last bytes,
// which were written at the given time. Neither a FIN nor a reset tells.
func (c Conn) LeftUnread(written int, at, deadline time.Time) bool {
	if c.cell == nil {
		return false
	}
	port, began := c.port(), time.Now()
	for seen := began; time.Since(seen) < wordLimit && time.Since(began) < closeLimit && time.Now().Before(deadline); {
		if unread, found := c.cell.closings.find(port, at); found {
			return unread == written
		}
		// A socket that is only half shut may yet be read.
		facts, err := c.cell.sockets.facts(c.cell, c.server, netip.AddrPortFrom(Peer, uint16(port)))
		if err != ErrDropped && (err != nil || int(facts.Unread) != written) {
			return false
		}
		if err == nil {
			seen = time.Now()
		}
		time.Sleep(time.Millisecond)
	}
	return false
}

// Backlog is how many of the bytes that were written the server has yet to read, as far as the kernel tells.
func (c Conn) Backlog() (bytes int) {
	c.control(func(fd int) { bytes, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQNSD) })
	if c.cell != nil {
		if facts, err := c.cell.sockets.facts(c.cell, c.server, netip.AddrPortFrom(Peer, uint16(c.port()))); err == nil {
			bytes += int(facts.Unread)
		}
	}
	return bytes
}

// Abandoned reports whether the server has closed its end, and not just shut its sending half.
func (c Conn) Abandoned() bool {
	return c.cell != nil && c.cell.HasClosed(c.server, netip.AddrPortFrom(Peer, uint16(c.port())))
}

func (c *Cell) watchClosings() {
	var fd int
	err := c.InNetwork(func() (err error) {
		fd, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
		return err
	})
	if err != nil {
		return // so every request that is reset may have run
	}
	ended := os.NewFile(uintptr(fd), "sock_diag")
	if unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: destroyGroups}) != nil {
		ended.Close()
		return
	}
	go c.closings.listen(ended)
	go func() {
		<-c.Gone()
		ended.Close()
	}()
}

func (c *closings) listen(ended *os.File) {
	for {
		var facts socketFacts
		err := binary.Read(ended, binary.NativeEndian, &facts)
		if errors.Is(err, unix.ENOBUFS) {
			continue // some were missed
		}
		if err != nil {
			return
		}
		peer := netip.AddrFrom16(facts.ID.Peer).Unmap()
		if facts.Family == unix.AF_INET {
			peer = netip.AddrFrom4([4]byte(facts.ID.Peer[:]))
		}
		if peer == Peer {
			c.add(closing{port: int(binary.BigEndian.Uint16(facts.ID.PeerPort[:])), unread: int(facts.Unread), heard: time.Now()})
		}
	}
}

func (c *closings) add(closed closing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest[c.count%len(c.latest)] = closed
	c.count++
}

func (c *closings) find(port int, since time.Time) (unread int, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, closed := range c.latest {
		if closed.port == port && closed.heard.After(since) {
			return closed.unread, true
		}
	}
	return 0, false
}
