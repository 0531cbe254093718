package wasm

import (
	"cmp"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/wasm/wire"
	"github.com/forktree/forktree/internal/sys/rawio"
)

// traffic is the node's ends of the two pipes that carry a worker's requests and calls.
type traffic struct {
	from   *os.File
	frames *wire.Conn // of from

	// sending holds a value while a frame is being written, and so guards the rest.
	sending chan struct{}
	to      int // kept out of Go's poller, which would hear of every read by the worker; -1 once it is closed
	frame   []byte
}

// newTraffic also returns the worker's ends, in the order of their numbers in package wire.
func newTraffic() (_ *traffic, theirs []*os.File, err error) {
	var in, out [2]int
	if err := unix.Pipe2(in[:], unix.O_CLOEXEC); err != nil {
		return nil, nil, os.NewSyscallError("pipe2", err)
	}
	if err := unix.Pipe2(out[:], unix.O_CLOEXEC); err != nil {
		unix.Close(in[0])
		unix.Close(in[1])
		return nil, nil, os.NewSyscallError("pipe2", err)
	}
	_, _ = unix.SetNonblock(in[1], true), unix.SetNonblock(out[0], true) // they fail only for a bad descriptor
	t := &traffic{from: os.NewFile(uintptr(out[0]), "worker"), sending: make(chan struct{}, 1), to: in[1]}
	reader := &pipeReader{}
	reader.raw, _ = t.from.SyscallConn() // fails only for a nil file
	reader.try = reader.read
	t.frames, t.frame = wire.NewConn(reader), make([]byte, 0, wire.BufferBytes)
	return t, []*os.File{os.NewFile(uintptr(in[0]), "in"), os.NewFile(uintptr(out[1]), "out")}, nil
}

// sendInTurn is for a caller that has put a value in t.sending. It never waits. A write fails only with the
// process, which the reader sees.
func (t *traffic) sendInTurn(kind wire.Kind, number uint64, payload []byte) {
	frame := wire.AppendNumbered(t.frame, kind, number, payload)
	n, _ := rawio.Write(uintptr(t.to), frame) // no more than a pipe holds
	if n == len(frame) {
		<-t.sending
		return
	}
	go t.sendRest(frame[n:])
}

func (t *traffic) sendRest(rest []byte) {
	defer func() { <-t.sending }()
	for len(rest) > 0 {
		n, err := unix.Write(t.to, rest)
		switch err {
		case nil:
			rest = rest[n:]
		case unix.EAGAIN, unix.EINTR:
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(t.to), Events: unix.POLLOUT}}, -1) // the next write tells
		default:
			return
		}
	}
}

// close is for a process that is gone.
func (t *traffic) close() {
	t.from.Close()
	t.sending <- struct{}{}
	unix.Close(t.to)
	t.to = -1
	<-t.sending
}

// A pipeReader is a wire.Socket that only reads. It holds the call in progress, so that a Read allocates nothing.
type pipeReader struct {
	wire.Socket
	raw  syscall.RawConn
	try  func(fd uintptr) (done bool)
	into []byte
	n    int
	err  error
}

func (r *pipeReader) Read(data, _ []byte) (n, controlBytes int, err error) {
	r.into = data
	err = r.raw.Read(r.try)
	r.into = nil
	return r.n, 0, cmp.Or(err, r.err)
}

func (r *pipeReader) read(fd uintptr) bool {
	r.n, r.err = rawio.Read(fd, r.into)
	return r.err != unix.EAGAIN
}
