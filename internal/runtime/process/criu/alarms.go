package criu

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/siginfo"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/timer"
	"golang.org/x/sys/unix"
)

// The kernel counts a repeating timer's periods from its last tick. So one that is overdue in a clone
// is set for its next tick on the old schedule, and the clone finds the signal of those that it missed waiting.

// These are SIGEV_NONE and SIGEV_THREAD_ID.
const notifyNone, notifyThread = 1, 4

// A tick is a signal that a timer would have sent.
type tick struct {
	thread int32 // 0 if any may take it
	info   signalInfo
}

// signalInfo is the kernel's siginfo_t for a timer.
type signalInfo struct {
	Signal, _, Code, _ int32
	Timer, Overruns    int32
	Value              uint64
	_                  [96]byte
}

// advanceAlarms lets time pass for a process's timers that send signals, and reports whether any is set.
func advanceAlarms(timers *timer.TaskTimersEntry, by time.Duration) (timed bool, ticks []tick) {
	const fromKernel, fromTimer = 0x80, -2 // SI_KERNEL and SI_TIMER
	countDown := func(seconds, parts *uint64, part, period time.Duration) (missed int64) {
		left := durationOf(*seconds, *parts*uint64(part))
		if left == 0 {
			return 0
		}
		if left -= by; left <= 0 && period > 0 {
			missed, left = 1+int64(-left/period), period+left%period
		}
		left, timed = max(left, part), true // one with nothing left would be off
		*seconds, *parts = uint64(left/time.Second), uint64(left%time.Second/part)
		return missed
	}
	if t := timers.GetReal(); t != nil {
		if countDown(t.Vsec, t.Vusec, time.Microsecond, durationOf(*t.Isec, *t.Iusec*uint64(time.Microsecond))) > 0 {
			ticks = append(ticks, tick{info: signalInfo{Signal: int32(unix.SIGALRM), Code: fromKernel}})
		}
		if *t.Vsec+*t.Vusec > 0 && *t.Isec+*t.Iusec == 0 {
			*t.Isec = math.MaxInt32 // CRIU 3.17 restores only an alarm that repeats
		}
	}
	for _, t := range timers.GetPosix() {
		if clock := int32(t.GetClockId()); clock != unix.CLOCK_REALTIME && clock != unix.CLOCK_MONOTONIC && clock != unix.CLOCK_BOOTTIME {
			continue
		}
		missed := countDown(t.Vsec, t.Vnsec, time.Nanosecond, durationOf(*t.Isec, *t.Insec))
		if missed == 0 || t.GetItSigevNotify() == notifyNone {
			continue
		}
		due := tick{info: signalInfo{
			Signal: int32(t.GetSiSigno()), Code: fromTimer, Timer: int32(t.GetItId()), Overruns: int32(min(missed-1, math.MaxInt32)), Value: t.GetSivalPtr(),
		}}
		if t.GetItSigevNotify()&notifyThread != 0 {
			due.thread = t.GetNotifyThreadId()
		}
		ticks = append(ticks, due)
	}
	return timed, ticks
}

// addTo leaves a queue as it is if the same timer's signal waits in it already.
func (t tick) addTo(queue *siginfo.SignalQueueEntry) *siginfo.SignalQueueEntry {
	const senderBytes = 20                                     // up to Overruns
	info, _ := binary.Append(nil, binary.NativeEndian, t.info) // its size is fixed
	if slices.ContainsFunc(queue.GetSignals(), func(e *siginfo.SiginfoEntry) bool { return bytes.HasPrefix(e.Siginfo, info[:senderBytes]) }) {
		return queue
	}
	return &siginfo.SignalQueueEntry{Signals: append(queue.GetSignals(), &siginfo.SiginfoEntry{Siginfo: info})}
}
