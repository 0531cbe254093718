package linkmodel

import (
	"context"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timer is a timerfd. An idle Go process sleeps in epoll in whole milliseconds,
// which would make a 0.2 ms round trip take over 2 ms; a timerfd wakes that
// same epoll on time.
type timer struct {
	fd   uintptr
	file *os.File
}

func newTimer() (timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return timer{}, os.NewSyscallError("timerfd_create", err)
	}
	return timer{fd: uintptr(fd), file: os.NewFile(uintptr(fd), "timerfd")}, nil
}

// set replaces the timer's alarm. It must not be called once file is closed.
func (t timer) set(at moment) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(at))}
	// The call cannot block, so the scheduler need not hear of it; it cannot
	// fail for an open timer and a positive time.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, t.fd, unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}

// run calls step now and after each alarm, until step returns true or file is
// closed. Go polls for edges and set clears the count of alarms, so the
// descriptor never has to be read.
func (t timer) run(step func() (done bool)) {
	if raw, err := t.file.SyscallConn(); err == nil {
		_ = raw.Read(func(uintptr) bool { return step() }) // fails only when file is closed
	}
}

func sleepUntil(ctx context.Context, at moment) error {
	t, err := newTimer()
	if err != nil {
		return err
	}
	defer t.file.Close()
	t.set(at)
	defer context.AfterFunc(ctx, func() { t.file.Close() })()
	t.run(func() bool { return now() >= at })
	return ctx.Err()
}
