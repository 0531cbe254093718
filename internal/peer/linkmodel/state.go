package linkmodel

import (
	"math"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// state points into the shared file. All zeros is an idle, healthy network.
type state struct {
	fleet *fleetState
	nodes []nodeState
	sites []duplex

	inUse atomic.Bool // private to this process: see Model.Close
}

type fleetState struct {
	// Each partition owns one bit of these masks and of nodeState.partitions.
	allocated   atomic.Uint64
	cutOutbound atomic.Uint64 // members cannot send to others
	cutInbound  atomic.Uint64 // others cannot send to members
	_           [40]byte

	// closedAt is when an end of a connection last closed in good order, by a
	// hash of its addresses. It lets the other end tell a close, which the
	// sender has already delayed, from a crash, which nobody has. A collision
	// makes the news of one crash early.
	closedAt [1 << 14]atomic.Int64
}

type nodeState struct {
	duplex
	partitions    atomic.Uint64
	spared        atomic.Uint64 // by these it is cut off from neither side
	lazyLinks     atomic.Int64
	peakLazyLinks atomic.Int64
	_             [32]byte
}

type duplex struct{ out, in link }

// link is one direction of a cable, alone on its cache line.
type link struct {
	busyUntil atomic.Int64 // when it will have sent everything given to it
	bytes     atomic.Int64
	mbit      atomic.Uint64 // float64 bits; 0 means the rate in the Spec
	_         [40]byte
}

// nanosPerByte is 0 for an unlimited link.
func (l *link) nanosPerByte(specMbit float64) float64 {
	mbit := math.Float64frombits(l.mbit.Load())
	if mbit == 0 {
		mbit = specMbit
	}
	if mbit == 0 {
		return 0
	}
	return 8000 / mbit
}

// enqueue puts n bytes, offered at the given moment, at the back of the link's
// queue and returns when the last of them leaves.
func (l *link) enqueue(at moment, n int64, nanosPerByte float64) moment {
	l.bytes.Add(n)
	for {
		busy := l.busyUntil.Load()
		done := max(busy, int64(at)) + int64(float64(n)*nanosPerByte)
		if l.busyUntil.CompareAndSwap(busy, done) {
			return moment(done)
		}
	}
}

func stateOffset(descriptionBytes int) int {
	page := os.Getpagesize()
	return (headerBytes + descriptionBytes + page - 1) / page * page
}

func stateBytes(desc description) int {
	return int(unsafe.Sizeof(fleetState{})) +
		len(desc.Nodes)*int(unsafe.Sizeof(nodeState{})) +
		len(desc.Sites)*int(unsafe.Sizeof(duplex{}))
}

// overlay points s at memory, which is page-aligned and stateBytes(desc) long.
// The structures hold no pointers and any bit pattern is valid for them.
func (s *state) overlay(memory []byte, desc description) {
	s.fleet = (*fleetState)(unsafe.Pointer(&memory[0]))
	memory = memory[unsafe.Sizeof(fleetState{}):]
	s.nodes = unsafe.Slice((*nodeState)(unsafe.Pointer(&memory[0])), len(desc.Nodes))
	memory = memory[len(desc.Nodes)*int(unsafe.Sizeof(nodeState{})):]
	s.sites = unsafe.Slice((*duplex)(unsafe.Pointer(&memory[0])), len(desc.Sites))
}

// moment is a reading of CLOCK_MONOTONIC, which all processes share.
type moment = time.Duration

// Go reads the same clock without a system call but hides its origin, so the
// origin is found once. The tightest of several brackets is kept, in case the
// thread is preempted in between.
var processStart, processStartMoment = func() (start time.Time, at moment) {
	tightest := time.Duration(math.MaxInt64)
	for range 16 {
		var ts unix.Timespec
		before := time.Now()
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts) // fails only for an unknown clock
		if gap := time.Since(before); gap < tightest {
			tightest, start, at = gap, before, moment(ts.Nano())
		}
	}
	return start, at
}()

func now() moment { return processStartMoment + time.Since(processStart) }
