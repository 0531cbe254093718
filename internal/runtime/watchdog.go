package runtime

import (
	"sync"
	"time"
)

// A Watchdog keeps the time limits of an exchange whose messages are not both whole. Until the answer's head, the function may
// keep it waiting for the timeout at a time. Any other wait, which may be the client's doing, is bounded by the idle limit.
type Watchdog struct {
	timeout, idle time.Duration
	cut           func()

	mu       sync.Mutex // guards the rest
	timer    *time.Timer
	due      time.Time
	failure  error // at that time
	answered bool
	over     bool
	cause    error
}

// NewWatchdog begins by waiting for the function. cut must interrupt the exchange. It is called once at most.
func NewWatchdog(timeout, idle time.Duration, cut func()) *Watchdog {
	w := &Watchdog{timeout: timeout, idle: idle, cut: cut, due: time.Now().Add(timeout), failure: ErrTimeout}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(timeout, w.check)
	return w
}

// AwaitFunction says that something has moved, and that it is the function's turn.
func (w *Watchdog) AwaitFunction() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.answered {
		w.allow(w.idle, ErrIdle)
	} else {
		w.allow(w.timeout, ErrTimeout)
	}
}

// AwaitClient says that something has moved, and that it is the client's turn.
func (w *Watchdog) AwaitClient() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.allow(w.idle, ErrIdle)
}

// Answered says that the answer's head has come, or a piece of its body.
func (w *Watchdog) Answered() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.answered = true
	w.allow(w.idle, ErrIdle)
}

func (w *Watchdog) allow(wait time.Duration, failure error) {
	if !w.over {
		w.due, w.failure = time.Now().Add(wait), failure
		w.timer.Reset(wait)
	}
}

func (w *Watchdog) check() {
	w.mu.Lock()
	expired, failure := !time.Now().Before(w.due), w.failure
	w.mu.Unlock()
	if expired {
		w.Cut(failure)
	}
}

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
