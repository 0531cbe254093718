package gateway

import (
	"bufio"
	"context"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A hangUp ends a connection's context when its client has gone.
//
// As in net/http, a client that closes only its sending side has gone too, though
// it is still answered. That applies to the last request that it sent, and not to
// those that were pipelined before it. A reset applies to all.
type hangUp struct {
	ctx    context.Context
	cancel context.CancelFunc
	conn   net.Conn
	closed atomic.Bool // the client will send nothing more

	mu     sync.Mutex
	next   *bufio.Reader // what follows the request in progress; nil while the connection's own goroutine may read
	queued bool          // the request has an upload that nothing reads yet, and whose reader so cannot notice a close
}

func newHangUp(conn net.Conn) *hangUp {
	h := &hangUp{conn: conn}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	return h
}

// beginRequest follows the reading of a whole request from in, which the caller
// must leave alone until endRequest.
func (h *hangUp) beginRequest(in *bufio.Reader) {
	h.mu.Lock()
	h.next = in
	h.mu.Unlock()
	if h.closed.Load() {
		h.cancelIfLast()
	}
}

// setQueued says whether an upload waits for its first reader.
func (h *hangUp) setQueued(queued bool) {
	h.mu.Lock()
	h.queued = queued
	h.mu.Unlock()
	if queued && h.closed.Load() {
		h.cancelIfLast()
	}
}

func (h *hangUp) endRequest() {
	h.mu.Lock()
	h.next, h.queued = nil, false
	h.mu.Unlock()
}

// cancelIfLast reads ahead, since the bytes left in the socket may be only TLS's
// closing alert. The read cannot wait: the client has closed.
func (h *hangUp) cancelIfLast() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.next == nil {
		if h.queued {
			h.cancel()
		}
		return
	}
	h.conn.SetReadDeadline(time.Now().Add(readTimeout))
	if _, err := h.next.Peek(1); err != nil {
		h.cancel()
	}
}

// A hangUpPoller watches all of a server's connections with one epoll instance.
// It asks for no event but a close or a reset, so requests cost it nothing.
type hangUpPoller struct {
	file  *os.File
	epoll syscall.RawConn

	mu      sync.Mutex
	lastID  uint64 // an event names an id, as its descriptor may by then be another client's
	watched map[uint64]*hangUp
}

func newHangUpPoller() (*hangUpPoller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if err := unix.SetNonblock(fd, true); err != nil { // so that Go's own poller waits for it
		unix.Close(fd)
		return nil, os.NewSyscallError("fcntl", err)
	}
	p := &hangUpPoller{file: os.NewFile(uintptr(fd), "epoll"), watched: map[uint64]*hangUp{}}
	p.epoll, _ = p.file.SyscallConn() // fails only for a nil file
	go p.epoll.Read(p.deliver)
	return p, nil
}

func (p *hangUpPoller) close() { p.file.Close() }

// watch reports the socket's end to h, until forget is called with the id.
func (p *hangUpPoller) watch(socket syscall.Conn, h *hangUp) (id uint64, err error) {
	p.mu.Lock()
	p.lastID++
	id = p.lastID
	p.watched[id] = h
	p.mu.Unlock()

	event := unix.EpollEvent{Events: unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(id), Pad: int32(id >> 32)}
	raw, _ := socket.SyscallConn() // fails only for a zero value
	err = net.ErrClosed
	p.epoll.Control(func(epoll uintptr) {
		raw.Control(func(fd uintptr) { err = unix.EpollCtl(int(epoll), unix.EPOLL_CTL_ADD, int(fd), &event) })
	})
	return id, os.NewSyscallError("epoll_ctl", err)
}

// forget needs no system call: closing the socket takes it out of the epoll instance.
func (p *hangUpPoller) forget(id uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.watched, id)
}

// deliver passes on every event that is ready, and is never done.
func (p *hangUpPoller) deliver(epoll uintptr) (done bool) {
	var events [64]unix.EpollEvent
	for {
		n, err := unix.EpollWait(int(epoll), events[:], 0)
		if err == unix.EINTR {
			continue
		}
		for _, event := range events[:max(n, 0)] {
			p.mu.Lock()
			h := p.watched[uint64(uint32(event.Fd))|uint64(uint32(event.Pad))<<32]
			p.mu.Unlock()
			switch {
			case h == nil:
			case event.Events&(unix.EPOLLHUP|unix.EPOLLERR) != 0:
				h.cancel()
			default:
				h.closed.Store(true)
				go h.cancelIfLast() // TLS may write while it reads
			}
		}
		if n < len(events) {
			return false
		}
	}
}
