// When and how fast an instance collects. Unlike a process it has a hard limit of memory, one thread, and no monitor thread.

package runtime

import (
	"internal/runtime/math"
	"structs"
	"unsafe"
)

const (
	markSliceWork  = 64 << 10 // bytes to scan before looking for a request again
	scavengedSlice = 2 << 20  // bytes to give back before that
)

var pacing struct {
	memory struct {
		_      structs.HostLayout
		limit  uint64 // the size that garbage must not push linear memory past
		budget uint64 // the private memory that a clone should keep to
	}
	isClone  bool
	clonedAt int64 // by nanotime

	allocatedAtTidy uint64 // gcController.totalAlloc when collectIdly last began a cycle
	liveAtTidy      uint64 // what that cycle found
	isTidying       bool   // it is not over

	allocatedAtLook uint64 // when isStale last read the clock
	isStale         bool   // what it found

	isBehind bool // the running cycle has let the heap take half of the room that was left

	unreleasable uint64 // the free memory that was last found in pieces too small to give back
}

//go:wasmimport forktree go_memory
//go:noescape
func hostMemory(answer unsafe.Pointer)

// These are how the SDK calls in. They are variables, so that it also links with a runtime that lacks them.
var (
	forktreeFreeze, forktreeAdopt, forktreeCollectForSnapshot, forktreeCollectIdly func()
	forktreeHasIdleWork                                                            func() bool
)

func init() {
	forktreeFreeze, forktreeAdopt, forktreeCollectForSnapshot = freezeHeap, adoptHeap, collectForSnapshot
	forktreeCollectIdly, forktreeHasIdleWork = collectIdly, hasIdleWork
}

// heapRoom is how large the heap that the pacer counts can become.
func heapRoom() uint64 {
	c := &gcController
	taken := uint64(bloc) - c.heapInUse.load() - c.heapFree.load() - c.heapReleased.load()
	if oldGen.adopted {
		taken += uint64(oldGen.pages * pageSize)
	}
	return pacing.memory.limit - min(taken, pacing.memory.limit)
}

// leastRunway is the allocation between two cycles when room is short. A heap that is full so takes few cycles to show it.
func leastRunway() uint64 { return max(gcController.heapMarked/64, 1<<20) }

// fitHeapGoal adjusts the goal that GOGC gives. It takes half of the room that is left at most, since spans are never full.
func fitHeapGoal(goal uint64) uint64 {
	hostMemory(unsafe.Pointer(&pacing.memory))
	c := &gcController
	live, room := c.heapMarked, heapRoom()
	if percent := c.gcPercent.Load(); oldGen.adopted && percent >= 0 {
		// Unwritten globals cost nothing, and written pages less than objects do.
		goal = live + (live+c.lastStackScan.Load()+c.lastHeapScan/4)*uint64(percent)/100
	}
	if pacing.isClone {
		goal = max(goal, live+pacing.memory.budget/4)
	}
	return min(goal, live+max((room-min(live, room))/2, leastRunway()))
}

// fitOvershoot bounds how far a cycle that is behind lets the heap grow.
func fitOvershoot(goal int64) int64 {
	return min(goal, int64(max(heapRoom(), gcController.heapGoal())))
}

// noteLag comes whenever the heap grows during a cycle. Go sells allocation for the work that it expects. Where that was too little,
// as in a clone's first cycle, one assist buys more than there is room for, and with one thread no other worker ends the cycle.
func noteLag(live uint64) {
	c := &gcController
	pacing.isBehind = live > max(c.heapGoal(), (c.heapMarked+heapRoom())/2)
}

// mayLimitCPU reports whether the collector may fall behind to save time. That is for a limit that is only a wish.
func mayLimitCPU() bool { return gcController.memoryLimit.Load() != math.MaxInt64 }

// isFullCollectionDue is for a clone. One that has kept as much as its snapshot holds has paid for reading that.
func isFullCollectionDue() bool {
	live := gcController.heapMarked
	return live > max(oldGen.liveBytes, pacing.memory.budget) || live > heapRoom()/4*3
}

// makeRoom comes before a large allocation, which Go would make first and collect for afterwards.
func makeRoom(size uintptr) {
	gp := getg()
	mayWait := memstats.enablegc && gp != gp.m.g0 && gp.m.locks == 0 && gp.m.preemptoff == "" && gp.bubble == nil
	if !mayWait || uint64(size) < leastRunway() || fits(size) {
		return
	}
	GC()
	if !fits(size) && oldGen.adopted {
		stw := stopTheWorldGC(stwUnknown)
		systemstack(thaw)
		startTheWorldGC(stw)
		GC()
	}
}

func fits(size uintptr) bool {
	if uint64(bloc+size) <= pacing.memory.limit {
		return true
	}
	var free uintptr
	systemstack(func() {
		lock(&mheap_.lock)
		free, _ = mheap_.pages.find(divRoundUp(size, pageSize))
		unlock(&mheap_.lock)
	})
	return free != 0
}

// collectForSnapshot collects all garbage, unless this is a refreshed snapshot that has gathered little. That one then
// differs from its parent only by what the refresh wrote. Its clones must not find a cycle due as they start.
func collectForSnapshot() {
	c := &gcController
	trigger, _ := c.trigger()
	if oldGen.end == 0 || c.heapLive.Load() > min(c.heapMarked+c.heapMarked/8, (c.heapMarked+trigger)/2) {
		runtime_debug_freeOSMemory()
	}
}

func hasIdleWork() bool {
	return gcphase != _GCoff || pacing.isTidying || hasSurplus() || isTidyDue() || isStale()
}

// collectIdly does a little of the collector's work, for a caller that has nothing else to do. Go's own idle workers
// never run, since the SDK waits for the host without blocking its goroutine.
func collectIdly() {
	c := &gcController
	switch {
	case gcBlackenEnabled != 0:
		markSlice()
	case pacing.isTidying:
		pacing.isTidying, pacing.liveAtTidy = false, c.heapMarked
	case hasSurplus():
		if mheap_.pages.scavenge(scavengedSlice, nil, true) == 0 {
			pacing.unreleasable = c.heapFree.load()
		}
	case isTidyDue() || isStale():
		pacing.isTidying, pacing.isStale, pacing.allocatedAtTidy = true, false, c.totalAlloc.Load()
		gcStart(gcTrigger{kind: gcTriggerCycle, n: work.cycles.Load() + 1})
	}
}

func markSlice() {
	gp := getg()
	systemstack(func() { gcAssistAlloc1(gp, markSliceWork) })
	isDone := gp.param != nil
	gp.param = nil
	if isDone {
		gcMarkDone()
	}
}

// isTidyDue reports whether a clone may be over its budget only for what a request needed while it ran.
// Otherwise it would keep that until it had allocated as much again.
func isTidyDue() bool {
	c, budget := &gcController, pacing.memory.budget
	pacing.liveAtTidy = min(pacing.liveAtTidy, c.heapMarked)
	return pacing.isClone && c.gcPercent.Load() >= 0 && c.heapMarked > pacing.liveAtTidy+budget/4 &&
		c.totalAlloc.Load()-pacing.allocatedAtTidy > max(budget/2, pacing.liveAtTidy)
}

// isStale reports whether Go's monitor thread would force a cycle by now, which is how start-up's garbage leaves
// a quiet server. The clock is a call to the host, so it is seldom read.
func isStale() bool {
	const lookEvery = 64 << 10
	if oldGen.end != 0 && !oldGen.adopted { // a cycle would thaw it
		pacing.isStale = false
		return false
	}
	if allocated := gcController.totalAlloc.Load(); allocated-pacing.allocatedAtLook > lookEvery {
		now := nanotime()
		pacing.allocatedAtLook = allocated
		pacing.isStale = now-pacing.clonedAt > forcegcperiod && gcTrigger{kind: gcTriggerTime, now: now}.test()
	}
	return pacing.isStale
}

// hasSurplus reports whether the heap holds much more free memory than it will use before its next cycle ends.
func hasSurplus() bool {
	c := &gcController
	free, goal := c.heapFree.load(), c.heapGoal()
	pacing.unreleasable = min(pacing.unreleasable, free)
	return free > max(pacing.unreleasable, goal-min(c.heapLive.Load(), goal))+pacing.memory.budget/4
}
