// Takes a goroutine out of whatever it waits for, as if it had never begun to wait, and makes it panic there.
// Goexit would not do: a deferred function that commits unless it recovers would commit half the work.
// There is one thread, and the caller cannot be preempted, so nothing here takes a lock.

package runtime

import "unsafe"

var forktreeInterrupt func(goid uint64)

func init() { forktreeInterrupt = interrupt }

// interruption is what the goroutine panics with. Its param points here until then.
var interruption error = plainError("forktree: the handler was interrupted here, since it still waited when its grace was over")

func panicIfInterrupted(gp *g) {
	if gp.param == unsafe.Pointer(&interruption) {
		gp.param = nil
		panic(interruption)
	}
}

func interrupt(goid uint64) {
	for _, gp := range allgs {
		if gp.goid == goid && readgstatus(gp) == _Gwaiting && stopWaiting(gp) {
			gp.param = unsafe.Pointer(&interruption)
			goready(gp, 0)
		}
	}
}

// stopWaiting reports false for a wait that cannot be undone.
func stopWaiting(gp *g) bool {
	switch gp.waitreason {
	case waitReasonChanReceiveNilChan, waitReasonChanSendNilChan, waitReasonSelectNoCases:
	case waitReasonSleep:
		gp.timer.stop()
	case waitReasonChanReceive, waitReasonChanSend, waitReasonSelect:
		leaveChannels(gp)
	case waitReasonSyncWaitGroupWait:
		*(*uint64)(unsafe.Add(leaveSemaphore(gp), -8))-- // its state, whose lowest bits count the waiters
	case waitReasonSyncMutexLock:
		const starving, waiter = 4, 8 // as in internal/sync
		state := (*int32)(unsafe.Add(leaveSemaphore(gp), -4))
		if *state -= waiter; *state < waiter {
			*state &^= starving
		}
	default:
		return false
	}
	return true
}

func leaveChannels(gp *g) {
	for s := gp.waiting; s != nil; s = s.waitlink {
		c, first := s.c.get(), s
		for first.prev != nil {
			first = first.prev
		}
		if first == c.sendq.first {
			c.sendq.dequeueSudoG(s)
		} else {
			c.recvq.dequeueSudoG(s)
		}
		if c.timer != nil {
			unblockTimerChan(c)
		}
		s.elem.set(nil) // it points into the stack
	}
	gp.waiting, gp.activeStackChans = nil, false
}

// leaveSemaphore returns its address. The other waiters keep their order.
func leaveSemaphore(gp *g) unsafe.Pointer {
	own := gp.waiting
	address := own.elem.get()
	root := semtable.rootFor((*uint32)(address))
	root.nwait.Add(-1)
	first := root.treap
	for first.elem.get() != address {
		if uintptr(address) < first.elem.uintptr() {
			first = first.prev
		} else {
			first = first.next
		}
	}
	if first == own {
		root.dequeue((*uint32)(address))
		return address
	}
	before := first
	for before.waitlink != own {
		before = before.waitlink
	}
	before.waitlink, gp.waiting = own.waitlink, nil
	if first.waitlink == nil {
		first.waittail = nil
	} else if first.waittail == own {
		first.waittail = before
	}
	return address
}
