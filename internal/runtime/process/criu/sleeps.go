package criu

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// A wait for a length of time fails with EINTR in a clone, and the kernel has told its caller how much
// was left at the checkpoint. Many callers would wait that long again, however old the snapshot is, and
// others would not wait at all. So the node takes the age off what is left, and has a sleep go on for the rest.

// System calls of x86-64.
const sysSelect, sysNanosleep, sysRestart, sysClockNanosleep, sysPselect, sysPpoll = 23, 35, 219, 230, 270, 271

// A Sleep is a thread's wait for a length of time.
type Sleep struct {
	Process, Thread int
	Call            uint64
	Resumes         uint64        // the address after the call's instruction
	Left            time.Duration // at most, if Remainder is 0
	Remainder       uint64        // the address at which the caller is told that

	doubtful bool // it may be another call, until Sleepers has looked at it
}

// unit is that of the second half of a length of time in memory.
func (s Sleep) unit() time.Duration {
	if s.Call == sysSelect {
		return time.Microsecond
	}
	return time.Nanosecond
}

// lengthAt reports false if an address holds no length of time.
func (s Sleep) lengthAt(memory *os.File, address uint64) (time.Duration, bool) {
	const endless = 100 * 365 * 24 * 60 * 60 // seconds, well within a time.Duration
	var length struct{ Seconds, Parts uint64 }
	if address == 0 || address > math.MaxInt64/2 || binary.Read(io.NewSectionReader(memory, int64(address), int64(binary.Size(length))), binary.NativeEndian, &length) != nil {
		return 0, false
	}
	return time.Duration(min(length.Seconds, endless))*time.Second + time.Duration(length.Parts)*s.unit(), length.Parts < uint64(time.Second/s.unit())
}

// sleeps returns those of a stopped process. prepareTimers must have come first.
func (s *splitter) sleeps(cell *jail.Cell, pid int, threads []uint32) (sleeps []Sleep, err error) {
	memory, err := os.Open(cell.Path(fmt.Sprintf("/proc/%d/mem", pid)))
	if err != nil {
		return nil, err
	}
	defer memory.Close()
	for _, thread := range threads {
		image, err := s.decode(fmt.Sprintf("core-%d.img", thread), &core.CoreEntry{})
		if err != nil {
			return nil, err
		}
		sleep, asked := sleepOf(image.Entries[0].Message.(*core.CoreEntry))
		left, isLength := sleep.lengthAt(memory, asked)
		if isLength && sleep.Remainder != 0 {
			left, isLength = sleep.lengthAt(memory, sleep.Remainder)
		}
		if isLength {
			sleep.Process, sleep.Thread, sleep.Left = pid, int(thread), left
			sleeps = append(sleeps, sleep)
		}
	}
	return sleeps, nil
}

// sleepOf also returns the address of the length that was asked for, or 0 if the thread is not in such a wait.
func sleepOf(thread *core.CoreEntry) (_ Sleep, asked uint64) {
	const lowestAddress = 64 << 10
	r := thread.GetThreadInfo().GetGpregs()
	if int64(r.GetAx()) != -int64(unix.EINTR) {
		return Sleep{}, 0
	}
	s := Sleep{Call: r.GetOrigAx(), Resumes: r.GetIp()}
	isClock := r.GetDi() == unix.CLOCK_REALTIME || r.GetDi() == unix.CLOCK_MONOTONIC || r.GetDi() == unix.CLOCK_BOOTTIME
	// A thread that was once stopped in its wait has only the arguments left. poll and futex
	// restart too, but their second is small, and the third of a poll of nothing leads to no length.
	if s.Call == sysRestart && isClock && r.GetSi() == 0 {
		s.Call = sysClockNanosleep
	} else if s.Call == sysRestart && r.GetDi() >= lowestAddress && (r.GetSi() >= lowestAddress || r.GetSi() == 0) {
		s.Call, s.doubtful = sysNanosleep, r.GetSi() == 0
	}
	switch {
	case s.Call == sysNanosleep:
		asked, s.Remainder = r.GetDi(), r.GetSi()
	case s.Call == sysClockNanosleep && isClock && r.GetSi()&unix.TIMER_ABSTIME == 0:
		asked, s.Remainder = r.GetDx(), r.GetR10()
	case s.Call == sysSelect, s.Call == sysPselect:
		asked, s.Remainder = r.GetR8(), r.GetR8()
	case s.Call == sysPpoll:
		asked, s.Remainder = r.GetDx(), r.GetDx()
	}
	return s, asked
}

// ageSleeps is for a clone that has not run yet, and whose memory is guarded.
func ageSleeps(cell *jail.Cell, sleeps []Sleep, age time.Duration) error {
	for _, s := range sleeps {
		if s.doubtful {
			continue
		}
		s.Left = max(s.Left-age, 0)
		thread, err := cell.OuterThread(s.Process, s.Thread)
		if err == nil && s.Remainder != 0 {
			err = s.tell(thread)
		}
		if err == nil && (s.Call == sysNanosleep || s.Call == sysClockNanosleep) {
			err = trace(thread, func(t *tracee) error { return t.sleep(s) })
		}
		if err != nil {
			return fmt.Errorf("taking the snapshot's age off the sleep of thread %d: %w", s.Thread, err)
		}
	}
	return nil
}

func (s Sleep) encodeLeft() []byte {
	raw := binary.NativeEndian.AppendUint64(nil, uint64(s.Left/time.Second))
	return binary.NativeEndian.AppendUint64(raw, uint64(s.Left%time.Second/s.unit()))
}

// tell writes the remainder. Unlike /proc/PID/mem, this way waits for a page that has yet to come.
func (s Sleep) tell(thread int) error {
	raw := s.encodeLeft()
	_, err := unix.ProcessVMWritev(thread, []unix.Iovec{{Base: &raw[0], Len: uint64(len(raw))}}, []unix.RemoteIovec{{Base: uintptr(s.Remainder), Len: len(raw)}}, 0)
	if err == unix.EFAULT {
		return nil // the kernel could not tell the caller either
	}
	return err
}
