package warden

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// A warden may be started long before it is needed. So it begins with a socket as
// AnchorFD, MemoryFD and MarkFD, through which the files for those numbers come.

// HandOver sends them to the other end of that socket. The mark goes by itself, since it is taken later.
func HandOver(socket, anchor, memory, mark *os.File) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) {
		send := func(fds ...int) error {
			return unix.Sendmsg(int(fd), []byte{0}, unix.UnixRights(fds...), nil, unix.MSG_NOSIGNAL)
		}
		err = errors.Join(send(int(anchor.Fd()), int(memory.Fd())), send(int(mark.Fd())))
	})
	return errors.Join(controlErr, err)
}

// takeMark replaces the socket by the mark, and maps it.
// Instances are counted by it, and a child has all that the warden has until its exec.
// So this must come after the start of CRIU, which would else count as a second instance.
func takeMark() error {
	if err := receiveFiles(MarkFD); err != nil {
		return err
	}
	_, err := unix.Mmap(MarkFD, 0, 1, unix.PROT_NONE, unix.MAP_PRIVATE)
	return err
}

func receiveFiles(numbers ...int) (err error) {
	control, size := make([]byte, unix.CmsgSpace(4*len(numbers))), 0
	for err = unix.EINTR; err == unix.EINTR; {
		_, size, _, _, err = unix.Recvmsg(MarkFD, make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	}
	var fds []int
	if messages, _ := unix.ParseSocketControlMessage(control[:size]); len(messages) == 1 {
		fds, _ = unix.ParseUnixRights(&messages[0])
	}
	if len(fds) != len(numbers) {
		return errors.Join(err, fmt.Errorf("%d files came from the node, and not %d", len(fds), len(numbers)))
	}
	for i, fd := range fds {
		err = errors.Join(err, unix.Dup3(fd, numbers[i], unix.O_CLOEXEC), unix.Close(fd))
	}
	return err
}
