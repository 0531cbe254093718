package route

import "time"

const (
	// A node that quotes less than calmWait has room for anything.
	calmWait = 20 * time.Millisecond
	// pause is the rest after a refusal once the window can shrink no further.
	pause = 20 * time.Millisecond
	// windowLasts is how long a window is kept once nothing is sent through it.
	// Only replies widen it, and an old refusal must not narrow the next burst.
	windowLasts = 5 * time.Second
)

// A window limits the requests outstanding at a node that has refused one.
//
// A full node's quote drains as fast as anyone's, so by quotes alone a whole
// fleet would go on offering it everything. Turning those requests away would
// take the CPU that it needs to serve, and to send the image to others.
type window struct {
	size  float64 // 0 is no limit
	until time.Duration
}

func (w *window) full(now time.Duration, outstanding int) bool {
	return w.size > 0 && (now < w.until || float64(outstanding) >= w.size)
}

func (w *window) replied(wait time.Duration) {
	if wait < calmWait {
		w.size = 0
	} else if w.size > 0 {
		w.size += 0.25
	}
}

func (w *window) refused(now time.Duration, outstanding int) {
	if w.size = max(1, float64(outstanding)*3/4); w.size == 1 {
		w.until = now + pause
	}
}
