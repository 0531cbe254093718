package runtime

import (
	"sync"
	"time"
)

// lookEvery is how often a watchdog looks whether the function reads what waits for it.
const lookEvery = 100 * time.Millisecond

// A Watchdog keeps the time limits of an exchange whose messages are not both whole. Until the answer's head, the function may
// keep it waiting for the timeout at a time. Any other wait, which may be the client's doing, is bounded by the idle limit.
type Watchdog struct {
	cut  func()
	done chan struct{}

	mu            sync.Mutex // guards the rest
	timeout, idle time.Duration
	finishing     bool // see AwaitRest
	timer         *time.Timer
	due           time.Time
	failure       error // at that time
	answered      bool
	clientsTurn   bool
	over          bool
	cause         error
	held          bool // see AwaitReader

	backlog func() int // see Follow
	moved   func()
	unread  int // the backlog at the last look, unknownBacklog before the first, and 0 if none is due
}

const unknownBacklog = -1

// NewWatchdog begins by waiting for the function. cut must interrupt the exchange. It is called once at most.
func NewWatchdog(timeout, idle time.Duration, cut func()) *Watchdog {
	w := &Watchdog{timeout: timeout, idle: idle, cut: cut, done: make(chan struct{}), due: time.Now().Add(timeout), failure: ErrTimeout}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(timeout, w.check)
	return w
}

// Follow has it count as a move when the function reads from a buffer. backlog
// returns how much of the request waits there. moved, unless nil, hears of each move.
func (w *Watchdog) Follow(backlog func() int, moved func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.backlog, w.moved = backlog, moved
}

// AwaitFunction says that something has moved, and that it is the function's turn.
func (w *Watchdog) AwaitFunction() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.awaitFunction()
}

func (w *Watchdog) awaitFunction() {
	w.clientsTurn = false
	if w.backlog != nil {
		w.unread = unknownBacklog
	}
	w.allowFunction()
}

func (w *Watchdog) allowFunction() {
	if w.finishing {
		w.allow(w.timeout, ErrIdle)
		return
	}
	if w.answered {
		w.allow(w.idle, ErrIdle)
		return
	}
	w.allow(w.timeout, ErrTimeout)
	if w.moved != nil {
		w.moved()
	}
}

// AwaitClient says that something has moved, and that it is the client's turn.
func (w *Watchdog) AwaitClient() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unread, w.clientsTurn = 0, true
	w.allow(w.idle, ErrIdle)
}

// Answered says that the answer's head has come, or that its reader waits for more.
func (w *Watchdog) Answered() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.answered, w.held = true, false
	w.allow(w.idle, ErrIdle)
}

// AwaitRest says that the answer has ended before the request, and for how long at a time each side may now hold that up.
func (w *Watchdog) AwaitRest(function, client time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.finishing, w.timeout, w.idle = true, min(function, w.idle), min(client, w.idle)
	if w.clientsTurn {
		w.allow(w.idle, ErrIdle)
	} else {
		w.awaitFunction()
	}
}

// AwaitReader stops the clock until Answered, while some of the answer is on its way. Buffers
// hide how fast the client takes that, so whoever writes to the client keeps the idle limit.
func (w *Watchdog) AwaitReader() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.held = true
}

func (w *Watchdog) allow(wait time.Duration, failure error) {
	w.due, w.failure = time.Now().Add(wait), failure
	w.schedule()
}

func (w *Watchdog) schedule() {
	wait := time.Until(w.due)
	if w.unread != 0 {
		wait = min(wait, lookEvery)
	}
	if !w.over {
		w.timer.Reset(wait)
	}
}

func (w *Watchdog) check() {
	if failure := w.look(); failure != nil {
		w.Cut(failure)
	}
}

// look returns nil unless the time is over.
func (w *Watchdog) look() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.held || w.over {
		return nil
	}
	if before := w.unread; before != 0 {
		if w.unread = w.backlog(); w.unread != before && before != unknownBacklog {
			w.allowFunction()
		}
	}
	if !time.Now().Before(w.due) {
		return w.failure
	}
	w.schedule()
	return nil
}

// Done is closed once the exchange has been cut, or the watchdog stopped.
func (w *Watchdog) Done() <-chan struct{} { return w.done }

// Cut interrupts the exchange, unless that has happened or the watchdog was stopped.
func (w *Watchdog) Cut(cause error) {
	if w.end(cause) {
		w.cut()
	}
}

// Stop reports whether it came before any Cut or other Stop.
func (w *Watchdog) Stop() bool { return w.end(nil) }

func (w *Watchdog) end(cause error) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.over {
		return false
	}
	w.over, w.cause = true, cause
	w.timer.Stop()
	close(w.done)
	return true
}

// Cause is why the exchange was cut, or nil. The watchdog may be nil.
func (w *Watchdog) Cause() error {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.cause
}
