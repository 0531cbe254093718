// Package rawio moves small messages through sockets without telling Go's
// scheduler.
//
// An ordinary system call wakes the runtime's monitor thread, in case it should
// block. These calls cannot block, and in a process that sleeps between requests
// the wake-up costs more than the call. Waiting is still done in Go's poller, so
// deadlines and Close work as usual.
package rawio

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SmallBytes is the most that is moved in this way. A longer copy should let
// other goroutines have the processor.
const SmallBytes = 64 << 10

// Receive is recv(2) that fails with EAGAIN rather than wait.
func Receive(fd uintptr, p []byte, flags int) (int, error) {
	return call(unix.SYS_RECVFROM, fd, p, flags)
}

// Send is send(2) that fails with EAGAIN rather than wait.
func Send(fd uintptr, p []byte) (int, error) {
	return call(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL)
}

// Read is read(2), for a descriptor that does not block.
func Read(fd uintptr, p []byte) (int, error) { return call(unix.SYS_READ, fd, p, 0) }

// Write is write(2), for a descriptor that does not block.
func Write(fd uintptr, p []byte) (int, error) { return call(unix.SYS_WRITE, fd, p, 0) }

func call(number, fd uintptr, p []byte, flags int) (int, error) {
	n, _, errno := unix.RawSyscall6(number, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), uintptr(flags|unix.MSG_DONTWAIT), 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// A Socket is a *net.TCPConn, a *net.UnixConn, or what a Listener accepts.
type Socket interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// A Conn is a connection whose small reads and writes are raw.
type Conn struct {
	Socket
	raw     syscall.RawConn
	in, out transfer

	// These are guarded by in.mu.
	tryAhead func(fd uintptr) (done bool)
	lent     *[aheadBytes]byte // nil unless Await has read something that Read has not taken
	ahead    []byte            // the part of lent that is left
}

// aheadBytes holds most requests.
const aheadBytes = 4 << 10

var aheadBuffers = sync.Pool{New: func() any { return new([aheadBytes]byte) }}

// A transfer is the call in progress in one direction. It lives in the Conn so
// that a call allocates nothing.
type transfer struct {
	mu    sync.Mutex
	try   func(fd uintptr) (done bool)
	data  []byte
	now   bool // it does not wait
	moved int
	err   error
}

// Wrap takes over a connection.
func Wrap(socket Socket) *Conn {
	raw, _ := socket.SyscallConn() // fails only for a zero value
	c := &Conn{Socket: socket, raw: raw}
	c.in.try, c.out.try, c.tryAhead = c.in.receive, c.out.send, c.receiveAhead
	return c
}

func (t *transfer) receive(fd uintptr) bool {
	t.moved, t.err = Receive(fd, t.data, 0)
	return t.err != unix.EAGAIN || t.now
}

func (t *transfer) send(fd uintptr) bool {
	for t.err = nil; t.err == nil && t.moved < len(t.data); {
		var n int
		n, t.err = Send(fd, t.data[t.moved:])
		t.moved += n
	}
	return t.err != unix.EAGAIN
}

func (c *Conn) Read(p []byte) (int, error) { return c.read(p, false) }

// ReadNow is Read for a few bytes, and returns none rather than wait.
func (c *Conn) ReadNow(p []byte) (int, error) { return c.read(p, true) }

// Await waits until there is something to read, so that an idle connection needs no buffer. It fails as Read would.
// It takes the first bytes out of the socket, where a look at them would cost as much, and keeps them for Read.
func (c *Conn) Await() error {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	if c.lent != nil {
		return nil
	}
	_, err := c.receive(c.tryAhead, nil, false)
	return err
}

func (c *Conn) receiveAhead(fd uintptr) bool {
	buffer := aheadBuffers.Get().(*[aheadBytes]byte)
	c.in.data = buffer[:]
	done := c.in.receive(fd)
	if c.in.data = nil; c.in.moved > 0 {
		c.lent, c.ahead = buffer, buffer[:c.in.moved]
	} else {
		aheadBuffers.Put(buffer)
	}
	return done
}

func (c *Conn) read(p []byte, now bool) (int, error) {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	switch {
	case c.lent != nil:
		return c.takeAhead(p), nil
	case len(p) == 0 || len(p) > SmallBytes:
		return c.Socket.Read(p)
	}
	return c.receive(c.in.try, p, now)
}

func (c *Conn) takeAhead(p []byte) int {
	n := copy(p, c.ahead)
	if c.ahead = c.ahead[n:]; len(c.ahead) == 0 {
		aheadBuffers.Put(c.lent)
		c.lent, c.ahead = nil, nil
	}
	return n
}

// receive is called with in.mu held.
func (c *Conn) receive(try func(fd uintptr) bool, p []byte, now bool) (int, error) {
	t := &c.in
	t.data, t.now, t.moved = p, now, 0
	err := c.raw.Read(try)
	if err == nil && t.err == nil && t.moved == 0 {
		err = io.EOF
	} else if t.err == unix.EAGAIN {
		t.err = nil
	}
	return c.finish(t, "read", err)
}

func (c *Conn) Write(p []byte) (int, error) {
	if len(p) > SmallBytes {
		return c.Socket.Write(p)
	}
	t := &c.out
	t.mu.Lock()
	defer t.mu.Unlock()
	t.data, t.moved = p, 0
	return c.finish(t, "write", c.raw.Write(t.try))
}

// finish reports the poller's error, or else the socket's, as package net would.
func (c *Conn) finish(t *transfer, op string, err error) (int, error) {
	t.data = nil
	if err == nil && t.err != nil {
		err = &net.OpError{Op: op, Net: c.LocalAddr().Network(), Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, t.err)}
	}
	return t.moved, err
}
