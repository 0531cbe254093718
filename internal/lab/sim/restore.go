package sim

import "time"

// A restore is a clone on its way to its sample.
type restore struct {
	endsAt time.Duration // as far as is known: a wait for a core puts it off
}

// beginRestore starts one. A spare's leaves its last part undone, which takes so long.
func (d *deployment) beginRestore(undone time.Duration) *restore {
	costs := &d.fn.costs
	switch {
	case d.Policy.Cold && d.now >= d.zero:
		return &restore{d.now + d.fn.ColdStart}
	case !costs.Servers:
		return &restore{d.now + d.takeBlank() + costs.Fork + d.compute(d.machine, 0, forkWakes)}
	}
	r := &restore{d.now + costs.Fork - undone}
	turns := 1 + costs.ForkCPU/timeSlice
	d.restoreInTurns(r, int(turns), (costs.Fork-undone)/turns, costs.ForkCPU/turns)
	return r
}

// timeSlice is about as long as the kernel lets a thread keep a core that others want.
const timeSlice = 3 * time.Millisecond

// restoreInTurns shares the cores between a server's restore and the node's requests. As one job, it would hold up all of them.
func (d *deployment) restoreInTurns(r *restore, turns int, length, work time.Duration) {
	wait := d.compute(d.machine, work, 1)
	r.endsAt += wait
	if turns > 1 {
		d.after(wait+length, func() { d.restoreInTurns(r, turns-1, length, work) })
	}
}

func (d *deployment) afterRestore(r *restore, next func()) {
	if d.now >= r.endsAt {
		next()
	} else {
		d.after(r.endsAt-d.now, func() { d.afterRestore(r, next) })
	}
}

// blanks are a node's waiting processes for Go functions.
type blanks struct {
	readyAt   []time.Duration
	spawnedAt time.Duration
}

// takeBlank returns the wait for the next, and starts another.
func (d *deployment) takeBlank() time.Duration {
	costs := &d.fn.costs
	if d.blanks == nil {
		d.blanks = &blanks{readyAt: make([]time.Duration, costs.Waiting)}
	}
	b := d.blanks
	b.spawnedAt = max(b.spawnedAt, d.now) + costs.Spawn + d.compute(d.machine, costs.ForkCPU, forkWakes)
	b.readyAt = append(b.readyAt, b.spawnedAt)
	wait := max(0, b.readyAt[0]-d.now)
	b.readyAt = b.readyAt[1:]
	return wait
}
