package warden

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// A warden may be started long before it is needed. So it begins with a socket as
// AnchorFD, MemoryFD and MarkFD, through which the files for those numbers come.

// HandOver sends them to the other end of that socket.
func HandOver(socket, anchor, memory, mark *os.File) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	rights := unix.UnixRights(int(anchor.Fd()), int(memory.Fd()), int(mark.Fd()))
	controlErr := raw.Control(func(fd uintptr) { err = unix.Sendmsg(int(fd), []byte{0}, rights, nil, unix.MSG_NOSIGNAL) })
	return errors.Join(controlErr, err)
}

func receiveFiles() (err error) {
	numbers := []int{AnchorFD, MemoryFD, MarkFD}
	control, size := make([]byte, unix.CmsgSpace(4*len(numbers))), 0
	for err = unix.EINTR; err == unix.EINTR; {
		_, size, _, _, err = unix.Recvmsg(AnchorFD, make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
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
