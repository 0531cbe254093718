package route

import "time"

// A flood is mostly refusals, and to weigh each would take the processor from those who are served. So after floodRun
// refusals in quick succession under lasting load, the verdict stands for a moment. A place that comes free meanwhile is taken
// that much later, from a queue that is many times longer. See journal/decisions/cheap-refusals.md.
const floodRun, floodGap, longestShut = 8, 2 * time.Millisecond, time.Millisecond

// A door follows the verdicts on clients' new requests that have no claim of their own.
type door struct {
	refusals          int // in a row, and at most floodGap apart
	lastAt, shutUntil time.Duration
}

// ShutUntil is the time until which Place refuses every such request, so that it need not be asked.
func (r *Router) ShutUntil() time.Duration { return r.door.shutUntil }

func (a *Attempts) atTheDoor() bool {
	return a.Origin == Client && a.made == 1 && !a.rerouted && !a.Rank.OfCall() && a.Bond == nil
}

func (d *door) note(now, deadline time.Duration, refused bool) {
	if !refused || now > d.lastAt+floodGap {
		d.refusals = 0
	}
	if d.lastAt = now; refused {
		d.refusals++
	}
	if d.refusals >= floodRun {
		d.shutUntil = now + min(longestShut, deadline/128)
	}
}
