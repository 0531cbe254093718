package worker

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// On WebAssembly Go has no monitor thread, so a goroutine that computes keeps
// all timers and other goroutines waiting. A preempter does that thread's job in
// the same way: it overwrites the goroutine's stack bound, and the check at the
// start of the next function then calls the scheduler.
type preempter struct {
	yielded atomic.Bool // the guest has called "wait" since the last tick

	mu      sync.Mutex
	inside  bool           // an export is running
	memory  unsafe.Pointer // the guest's; nil unless it allows preemption
	running uint32         // the address of its pointer to the running goroutine
}

const (
	// preemptTick is in the guest's CPU time, so waiting costs no ticks. A
	// goroutine is interrupted after one or two.
	preemptTick = 5 * time.Millisecond

	// Go's compiler and runtime share these.
	stackGuardOffset = 16
	stackPreempt     = 1<<64 - 1314
)

// allowPreemption is the import go_preempt. An address of 0 disallows it.
func (w *worker) allowPreemption(args []uint64) (int32, error) {
	p := &w.preempter
	if args[0] == 0 {
		p.disallow()
		return 0, nil
	}
	if _, err := w.guest.bytes(args[0], 8); err != nil {
		return 0, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.memory, p.running = unsafe.Pointer(&w.guest.view[0]), uint32(args[0])
	return 0, nil
}

func (p *preempter) disallow() { p.set(func() { p.memory = nil }) }
func (p *preempter) enter()    { p.set(func() { p.inside = true }) }
func (p *preempter) leave()    { p.set(func() { p.inside = false }) }

func (p *preempter) set(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
}

func (p *preempter) run() {
	for tick := unix.NsecToTimespec(int64(preemptTick)); ; {
		err := unix.ClockNanosleep(unix.CLOCK_PROCESS_CPUTIME_ID, 0, &tick, nil)
		if err != nil && err != unix.EINTR {
			panic(err) // the guest would keep its deadlines no longer
		}
		if err == nil && !p.yielded.Swap(false) {
			p.set(p.interrupt)
		}
	}
}

// interrupt stays within the addresses that are reserved for the guest. One that
// points beyond its memory ends its own process.
func (p *preempter) interrupt() {
	if !p.inside || p.memory == nil {
		return
	}
	if goroutine := *(*uint32)(unsafe.Add(p.memory, p.running)); goroutine != 0 {
		*(*uint64)(unsafe.Add(p.memory, goroutine+stackGuardOffset)) = stackPreempt
	}
}
