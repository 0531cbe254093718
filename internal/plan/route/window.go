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

	// A small machine can turn away bearable requests at once, or in each second,
	// and still send its image. All who may send to it share that number.
	bearable = 1000
	// maxPause keeps a node in a very large fleet from going unused for long.
	maxPause = 300 * time.Millisecond
)

// A window limits the requests outstanding at another node.
//
// A full node's quote drains as fast as anyone's, so by quotes alone a whole
// fleet would go on offering it everything. Turning those requests away would
// take the CPU that it needs to serve, and to send the image to others. In a burst
// even the first refusal comes too late, so a window also starts small, as TCP's does.
type window struct {
	size      float64 // since a refusal; 0 is no limit
	refusedAt time.Duration
	earned    int // by answers, beyond the sender's share of what is bearable
}

// full reports whether refusals have closed the window. senders is how many nodes
// may be doing as this one does, or 0 if they are few.
func (w *window) full(now time.Duration, outstanding, senders int) bool {
	rest := min(max(pause, time.Duration(senders)*time.Second/bearable), maxPause)
	return w.size > 0 && (w.size == 1 && now < w.refusedAt+rest || float64(outstanding) >= w.size)
}

// starting reports whether more requests must wait until some have been answered.
func (w *window) starting(outstanding, senders int) bool {
	return senders > 0 && outstanding >= max(2, bearable/senders)+w.earned
}

// replied doubles what is earned with each round trip, as far as it is used.
func (w *window) replied(wait time.Duration, outstanding int) {
	w.earned = min(w.earned+1, 2*(outstanding+1))
	if wait < calmWait {
		w.size = 0
	} else if w.size > 0 {
		w.size += 0.25
	}
}

func (w *window) refused(now time.Duration, outstanding int) {
	w.size, w.refusedAt, w.earned = max(1, float64(outstanding)*3/4), now, 0
}
