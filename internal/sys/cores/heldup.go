package cores

import "time"

const (
	// Nap is shorter than a host's time slices, so that few of those pass unseen.
	Nap = 4 * time.Millisecond
	// TimerSlack is how late Go's timers may be on idle cores.
	TimerSlack = 1200 * time.Microsecond
)

// HeldUp sleeps for at least the given time, in short naps, and adds up how late it woke. That shows whatever
// keeps the process from running: a cgroup's quota, other processes, or a host that runs another machine.
func HeldUp(atLeast time.Duration) (span, heldUp time.Duration) {
	for began := time.Now(); span < atLeast; {
		time.Sleep(Nap)
		before := span
		span = time.Since(began)
		heldUp += max(0, span-before-Nap-TimerSlack)
	}
	return span, heldUp
}
