// A goroutine that is held does not run when its wait ends. It is let go as soon as another waits for a lock, which it may
// have. There is one thread, so nothing here needs a lock.

package runtime

import "unsafe"

var hold struct {
	g           guintptr
	woken       bool // it is runnable, and in no queue
	lockWaiters int
}

// forktreeHold is how the SDK calls in, with a goroutine that waits.
var forktreeHold func(unsafe.Pointer)

func init() { forktreeHold = holdGoroutine }

func holdGoroutine(gp unsafe.Pointer) {
	if hold.lockWaiters == 0 && hold.g == 0 {
		hold.g.set((*g)(gp))
	}
}

// withholds is for a goroutine that the scheduler has taken from its queue.
func withholds(gp *g) bool {
	if gp != hold.g.ptr() {
		return false
	}
	hold.woken = true
	return true
}

func beginLockWait(reason waitReason) {
	if !reason.isMutexWait() {
		return
	}
	hold.lockWaiters++
	if hold.woken {
		runqput(getg().m.p.ptr(), hold.g.ptr(), false)
	}
	hold.g, hold.woken = 0, false
}

func endLockWait(reason waitReason) {
	if reason.isMutexWait() {
		hold.lockWaiters--
	}
}
