package wasm

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A mailbox holds the request that a worker is to run next. It is a datagram socket
// whose reading end both processes have. The kernel gives a datagram to one
// reader, so a request that the node gets back has certainly not started.
type mailbox struct{ writer, reader *os.File }

func newMailbox() (mailbox, error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return mailbox{}, os.NewSyscallError("socketpair", err)
	}
	m := mailbox{os.NewFile(uintptr(fds[0]), "mailbox"), os.NewFile(uintptr(fds[1]), "mailbox")}
	// Even one of a pair can send to any address, which would be a way out of the sandbox.
	if err := unix.Shutdown(fds[1], unix.SHUT_WR); err != nil {
		m.close()
		return mailbox{}, os.NewSyscallError("shutdown", err)
	}
	return m, nil
}

// put reports false if the request is too large, or the mailbox is not empty.
func (m mailbox) put(ticket wire.Ticket, request []byte) bool {
	if len(ticket)+len(request) > wire.MailboxBytes || m.read(unix.MSG_PEEK) != unix.EAGAIN {
		return false
	}
	return use(m.writer, func(fd int) error {
		_, err := unix.SendmsgBuffers(fd, [][]byte{ticket[:], request}, nil, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
		return err
	}) == nil
}

// takeBack reports false if the worker may have taken the request.
func (m mailbox) takeBack() bool { return m.read(0) == nil }

func (m mailbox) read(flags int) error {
	return use(m.reader, func(fd int) error {
		var first [1]byte // the rest of a datagram goes with it
		_, _, err := unix.Recvfrom(fd, first[:], flags|unix.MSG_DONTWAIT)
		return err
	})
}

func (m mailbox) close() {
	m.writer.Close()
	m.reader.Close()
}

// use keeps the file's number from being closed and reused during the call.
func use(file *os.File, call func(fd int) error) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = call(int(fd)) }); closed != nil {
		return closed
	}
	return err
}
