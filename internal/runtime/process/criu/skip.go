package criu

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// More system calls of x86-64, and the parts of a futex's operation.
const (
	sysPoll, sysFutex, sysEpollWait, sysEpollPwait, sysEpollPwait2 = 7, 202, 232, 281, 441

	futexWait, futexWaitUntil, futexPrivate, futexByDate = 0, 9, 128, 256
)

// A Skip is time that passes at once in a trial clone that already runs. Its time namespace cannot
// be changed, so the vDSO adds the time, and each wait that would have ended meanwhile is ended.
// The kernel's own timers are left as they are, and the clone is good for nothing else afterwards.
type Skip struct {
	Length time.Duration // with that of all earlier skips
	// The process's date was ahead by Date before them. MoveDate had added InVDSO of that.
	Date, InVDSO time.Duration
}

// Apply does nothing except on x86-64.
func (s Skip) Apply(cell *jail.Cell, inner int) error {
	pid, err := cell.OuterPID(inner)
	if err != nil || !movesClocks {
		return err
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		return err
	}
	defer memory.Close()
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	if err != nil {
		return err
	}
	ends := map[int]func(*tracee) error{}
	for _, entry := range threads {
		var thread int
		var call uint64
		var args [6]uint64
		fmt.Sscan(entry.Name(), &thread)
		state, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", thread)) // it may just have ended
		fmt.Sscanf(string(state), "%d %v %v %v %v %v %v", &call, &args[0], &args[1], &args[2], &args[3], &args[4], &args[5])
		if left, result, timed := s.waitOf(pid, memory, call, args); timed && left <= s.Length {
			ends[thread] = func(t *tracee) error { t.endWait(call, result); return nil }
		}
	}
	err = moveClocks(pid, s.InVDSO, s.Length, func(pid int, move func(*tracee) error) error {
		return seize(pid, func(t *tracee) error {
			if end := ends[pid]; end != nil {
				return cmp.Or(move(t), end(t))
			}
			t.keepCall()
			return move(t)
		})
	})
	for thread, end := range ends {
		if thread != pid {
			_ = seize(thread, end) // it may just have ended
		}
	}
	return err
}

// waitOf returns how much of a thread's wait was left at most before all skips, and what its call returns to end it.
func (s Skip) waitOf(pid int, memory *os.File, call uint64, args [6]uint64) (left time.Duration, result unix.Errno, timed bool) {
	length := func(arg int) (time.Duration, bool) { return Sleep{Call: call}.lengthAt(memory, args[arg]) }
	milliseconds := func(arg int) (time.Duration, bool) {
		return time.Duration(int32(args[arg])) * time.Millisecond, int32(args[arg]) >= 0
	}
	until := func(arg int, byDate bool) (time.Duration, bool) {
		deadline, timed := length(arg)
		if byDate {
			return time.Until(time.Unix(0, 0).Add(deadline)) - s.Date, timed
		}
		return deadline - monotonicNow(pid), timed
	}
	result = unix.EINTR
	switch operation := uint32(args[1]) &^ futexPrivate; {
	case call == sysNanosleep:
		left, timed = length(0)
		result = 0
	case call == sysClockNanosleep && args[1]&unix.TIMER_ABSTIME == 0:
		left, timed = length(2)
		result = 0
	case call == sysClockNanosleep:
		left, timed = until(2, args[0] == unix.CLOCK_REALTIME)
		result = 0
	case call == sysFutex && operation == futexWait:
		left, timed = length(3)
		result = unix.ETIMEDOUT
	case call == sysFutex && operation&^futexByDate == futexWaitUntil:
		left, timed = until(3, operation&futexByDate != 0)
		result = unix.ETIMEDOUT
	case call == sysSelect, call == sysPselect:
		left, timed = length(4)
	case call == sysPpoll:
		left, timed = length(2)
	case call == sysEpollPwait2:
		left, timed = length(3)
	case call == sysPoll:
		left, timed = milliseconds(2)
	case call == sysEpollWait, call == sysEpollPwait:
		left, timed = milliseconds(3)
	}
	return left, result, timed
}

// monotonicNow returns the kernel's monotonic clock in the time namespace of a process.
func monotonicNow(pid int) time.Duration {
	offset := func(pid int) time.Duration {
		var seconds, rest time.Duration
		offsets, _ := os.ReadFile(fmt.Sprintf("/proc/%d/timens_offsets", pid)) // it may just have ended
		fmt.Sscan(strings.TrimPrefix(string(offsets), "monotonic"), &seconds, &rest)
		return seconds*time.Second + rest
	}
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // every kernel has it
	return time.Duration(now.Nano()) - offset(os.Getpid()) + offset(pid)
}
