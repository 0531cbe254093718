package route

import "time"

// A flood is mostly refusals, and to weigh each would take the processor from those who are served. So after floodRun
// refusals in a row under lasting load, the verdict stands for a moment. A place that comes free meanwhile is taken
// that much later, from a queue that is many times longer. See journal/decisions/cheap-refusals.md.
const floodRun, longestShut = 8, time.Millisecond

// A door follows the verdicts on clients' new requests that have no claim of their own.
type door struct {
	refusals  int // in a row
	shutUntil time.Duration
}

// ShutUntil is the time until which Place refuses every such request, so that it need not be asked.
func (r *Router) ShutUntil() time.Duration { return r.door.shutUntil }

func (a *Attempts) atTheDoor() bool {
	return a.Origin == Client && a.made == 1 && !a.rerouted && !a.Rank.OfCall() && a.Bond == nil
}

func (d *door) note(now, deadline time.Duration, refused bool) {
	if !refused {
		d.refusals = 0
	} else if d.refusals++; d.refusals >= floodRun {
		d.shutUntil = now + min(longestShut, deadline/128)
	}
}
