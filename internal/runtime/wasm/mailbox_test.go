package wasm

import (
	"testing"

	"golang.org/x/sys/unix"
)

func testTray(t *testing.T) mailbox {
	mailbox, err := newMailbox()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(mailbox.close)
	return mailbox
}

// The test is a worker that saw a request in the mailbox, and was stopped before it
// could take it. Whatever it finds there later must be the next to be answered.
func TestMailboxStaysEmptyForAWorkerThatMayBeReachingForIt(t *testing.T) {
	l := &line{mailbox: testTray(t)}
	l.join([]byte("answered"))
	l.noteSent()
	if seen, _ := l.join([]byte("seen")); !seen.offered || l.await(seen, 0) {
		t.Fatal("the follower was not offered, or could not leave")
	}
	l.callNext()

	l.join([]byte("on the socket"))
	l.noteSent()
	l.join([]byte("behind it"))
	if l.mailbox.takeBack() {
		t.Fatal("the worker would run a follower before the request on the socket")
	}

	l.callNext() // the worker has answered, so it is reaching no more
	l.noteSent()
	if f, _ := l.join([]byte("later")); !f.offered {
		t.Error("the mailbox is not used again")
	}
}

// The sandbox allows sendmsg, on the grounds that a worker's sockets lead only to the node.
func TestMailboxReachesNoOtherSocket(t *testing.T) {
	other, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(other)
	t.Chdir(t.TempDir()) // a socket's path must be short
	address := &unix.SockaddrUnix{Name: "log"}
	if err := unix.Bind(other, address); err != nil {
		t.Fatal(err)
	}
	if use(testTray(t).reader, func(fd int) error {
		return unix.Sendmsg(fd, []byte("from a worker"), nil, address, unix.MSG_NOSIGNAL)
	}) == nil {
		t.Error("a worker can write to any datagram socket of the machine")
	}
}
