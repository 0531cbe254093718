package pager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/seccomp"
)

const (
	// CRIU's restorer moves each of a process's mappings into place, thousands for
	// some, before any is the pager's. It runs below this address, where programs
	// are never loaded, and is not held up.
	lowestProgram = 1 << 20
	// madviseGuardInstall empties pages, and MADV_WIPEONFORK a child's, with no event.
	madviseGuardInstall = 102
	madviseGuardRemove  = 103
)

// harmlessAdvice changes no byte, or has an event, or faults as a touch does. Any other could
// reach a page behind the pager's back, as MADV_COLLAPSE does, and seems not to exist.
var harmlessAdvice = []uint32{
	unix.MADV_DONTNEED, unix.MADV_DONTNEED_LOCKED, unix.MADV_REMOVE, unix.MADV_POPULATE_READ, unix.MADV_POPULATE_WRITE,
	unix.MADV_NORMAL, unix.MADV_RANDOM, unix.MADV_SEQUENTIAL, unix.MADV_WILLNEED, unix.MADV_COLD, unix.MADV_PAGEOUT,
	unix.MADV_HUGEPAGE, unix.MADV_NOHUGEPAGE, unix.MADV_MERGEABLE, unix.MADV_UNMERGEABLE, unix.MADV_DONTDUMP, unix.MADV_DODUMP,
	unix.MADV_DONTFORK, unix.MADV_DOFORK, unix.MADV_KEEPONFORK, madviseGuardRemove,
}

// A call is the kernel's struct seccomp_notif: a system call whose thread waits.
type call struct {
	id           uint64
	thread, _    uint32
	number, arch uint32
	address      uint64 // of the instruction
	args         [6]uint64
}

// Intercept makes the calling thread, and every process that it starts, wait for
// the pager before each call that moves pages or empties them unreported, and fails
// the advice that the pager does not know. The thread must be locked, and anchor must be the pager's.
func Intercept(anchor int) error {
	advice := seccomp.Argument(2)
	rules := []seccomp.Rule{
		seccomp.On(unix.SYS_MREMAP, seccomp.Allow, seccomp.AddressHigh.Is(0), seccomp.AddressLow.Below(lowestProgram)),
		seccomp.On(unix.SYS_MREMAP, seccomp.Notify),
		seccomp.On(unix.SYS_MADVISE, seccomp.Notify, advice.Is(unix.MADV_WIPEONFORK)),
		seccomp.On(unix.SYS_MADVISE, seccomp.Notify, advice.Is(madviseGuardInstall)),
		// This only permits the kernel to drop pages, so it may succeed and do nothing.
		// On a shared extent the kernel would report them as gone, and then fail.
		seccomp.On(unix.SYS_MADVISE, seccomp.Fail(0), advice.Is(unix.MADV_FREE)),
		seccomp.On(unix.SYS_PROCESS_MADVISE, seccomp.Fail(unix.EPERM)),
		seccomp.On(unix.SYS_PTRACE, seccomp.Notify, seccomp.Argument(0).Is(unix.PTRACE_DETACH)), // see registerShared
	}
	for _, harmless := range harmlessAdvice {
		rules = append(rules, seccomp.On(unix.SYS_MADVISE, seccomp.Allow, advice.Is(harmless)))
	}
	rules = append(rules, seccomp.On(unix.SYS_MADVISE, seccomp.Fail(unix.EINVAL)))
	listener, err := seccomp.Install(unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV, rules...)
	if err == unix.EINVAL { // before Linux 5.19 a signal can interrupt all of the wait
		listener, err = seccomp.Install(unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, rules...)
	}
	if err != nil {
		return fmt.Errorf("intercepting mremap with seccomp: %w", err)
	}
	defer unix.Close(listener)
	return unix.Sendmsg(anchor, []byte{0}, unix.UnixRights(listener), nil, unix.MSG_NOSIGNAL)
}

// supervise answers the intercepted calls, one at a time, until the pager is closed.
func (p *Pager) supervise() error {
	fd, err := ReceiveDescriptor(p.sender)
	if err != nil {
		return fmt.Errorf("receiving a seccomp listener: %w", err)
	}
	_ = p.sender.CloseRead()       // or the tree could leave descriptors there, and the memory behind them
	_ = unix.SetNonblock(fd, true) // fails only for a bad descriptor
	for err == nil {
		fd, err = p.answerAll(fd)
	}
	return err
}

// answerAll takes over a listener. A poll of one reports an error if a signal interrupts it, after which Go's
// poller waits no more for that descriptor. answerAll then returns another, with which to go on.
func (p *Pager) answerAll(fd int) (next int, err error) {
	listener := os.NewFile(uintptr(fd), "seccomp listener")
	defer listener.Close()
	defer context.AfterFunc(p.ctx, func() { listener.Close() })()
	raw, err := listener.SyscallConn()
	if err := cmp.Or(err, listener.SetDeadline(time.Time{})); err != nil { // which fails unless the poller took it
		return 0, err
	}
	_ = raw.Read(func(uintptr) bool { // if it has been closed, Control says so too
		for err == nil && callWaits(fd) { // receiving blocks, whatever the descriptor's flags
			err = p.answer(fd)
		}
		return err != nil
	})
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(fd uintptr) { next, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return next, cmp.Or(closed, err)
}

func callWaits(listener int) bool {
	for {
		if events := pollNow(listener); events != unix.POLLERR {
			return events&unix.POLLIN != 0
		}
	}
}

func readable(fd int) bool { return pollNow(fd)&unix.POLLIN != 0 }

func pollNow(fd int) (events int16) {
	for fds := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}; ; {
		if _, err := unix.Poll(fds, 0); err != unix.EINTR {
			return fds[0].Revents
		}
	}
}

func (p *Pager) answer(listener int) error {
	// ENOENT says that the caller has been interrupted or killed.
	ioctl := func(request uintptr, arg unsafe.Pointer) error {
		for {
			if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), request, uintptr(arg)); errno == 0 {
				return nil
			} else if errno != unix.EINTR {
				return errno
			}
		}
	}
	var c call
	err := ioctl(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&c))
	reply := struct {
		id, value uint64
		errno     int32
		flags     uint32
	}{id: c.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	if err == nil {
		if guarded, detaches := p.guarded.Load(), c.number == unix.SYS_PTRACE; detaches && !guarded {
			err = p.registerShared()
		} else if guarded && !detaches {
			err = p.prepare(c)
		}
		if errno, refused := err.(refusal); refused {
			reply.errno, reply.flags = -int32(errno), 0
		} else if err != nil && ioctl(unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&c.id)) == nil {
			return err
		}
		err = nil
	}
	if err == nil {
		err = ioctl(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&reply))
	}
	if errors.Is(err, unix.ENOENT) {
		return nil
	}
	return err
}

// ReceiveDescriptor returns the one that comes with the next byte on a Unix socket.
func ReceiveDescriptor(conn *net.UnixConn) (int, error) {
	control := make([]byte, unix.CmsgSpace(4))
	_, size, _, _, err := conn.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return 0, err
	}
	if messages, _ := unix.ParseSocketControlMessage(control[:size]); len(messages) == 1 {
		if fds, _ := unix.ParseUnixRights(&messages[0]); len(fds) == 1 {
			return fds[0], nil
		}
	}
	return 0, errors.New("none came; the node may be out of descriptors")
}
