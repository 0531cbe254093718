package instances

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
)

// streamGrace is as in pool.Mix.
func (p *Pool) streamGrace() (grace time.Duration) {
	for _, in := range p.all {
		if in.Ready && in.Streams.Open() > 0 {
			grace = max(grace, in.StreamGrace)
		}
	}
	return grace
}

// Workers says what is known of whether an instance's streams have left it a worker.
type Workers int

// Only an instance with a WorkerFree gets requests, whatever its lanes say.
const (
	WorkerFree Workers = iota
	WorkersInDoubt
	WorkersTaken // the pool needs another instance in its place
)

// SetWorkers does nothing unless the instance is ready.
func (p *Pool) SetWorkers(in *Instance, workers Workers) {
	if in.Ready && in.workers != workers {
		p.markWorkers(in, workers)
		p.Offer(in)
	}
}

// markWorkers leaves it to the caller to make the instance idle again. An ejected one has no worker to count on.
func (p *Pool) markWorkers(in *Instance, workers Workers) {
	if in.ejected {
		workers = WorkersTaken
	}
	p.noteWorkers(in, workers)
	p.idle = slices.DeleteFunc(p.idle, func(other *Instance) bool { return other == in })
}

func (p *Pool) noteWorkers(in *Instance, workers Workers) {
	if in.workers == WorkersTaken {
		p.blocked--
	}
	if workers == WorkersTaken {
		p.blocked++
	}
	in.workers = workers
}

// crowded is as in pool.State.
func (p *Pool) crowded() bool {
	return len(p.idle) > 0 && !slices.ContainsFunc(p.idle, func(in *Instance) bool { return !in.Streams.Full() })
}

func (in *Instance) awaitsStreams() bool {
	return in.Streams.Open() > 0 && in.Process.GivesStreamsTime()
}

// owesGrace says that the instance is sound, and that the function is not down for want of its place.
func (p *Pool) owesGrace(in *Instance) bool { return !p.down() && in.Cause != Faulty }

func (p *Pool) down() bool { return p.Fleet.NoneReady && p.ready == 0 }

// yieldStreams cuts those of retired instances short, for as many as have room that a higher priority or a minimum needs.
func (p *Pool) yieldStreams() {
	if !p.room.Outranked {
		return
	}
	waiting := slices.DeleteFunc(slices.Clone(p.all), func(in *Instance) bool { return !in.awaitsStreams() })
	slices.SortStableFunc(waiting, bySoonestEnd)
	staying := p.room.Limit(p.ready + p.starting + p.overdue)
	spared := p.room.Limit(staying+len(waiting)) - staying
	for _, in := range waiting[:len(waiting)-spared] {
		in.Process.CutStreamsShort()
	}
}

// hurryStreams cuts those of retired instances short, for as many as stand in the way of new ones.
func (p *Pool) hurryStreams(want int) {
	if want <= p.ready+p.starting || !slices.ContainsFunc(p.all, (*Instance).awaitsStreams) || p.failing() {
		return
	}
	for _, in := range p.all {
		if in.Retired != "" && !in.awaitsStreams() { // its place is about to be free
			want--
		}
	}
	for _, in := range p.all {
		if in.awaitsStreams() && !p.owesGrace(in) && pool.CutsStreamsShort(p.State(), len(p.all), want) {
			in.Process.CutStreamsShort()
			want--
		}
	}
}

// freeARight cuts one instance's streams short, if the function is down because all its rights wait on draining nodes.
func (p *Pool) freeARight() {
	leaving := func(in *Instance) bool { return !in.awaitsStreams() }
	if p.down() && p.Fleet.Short() && len(p.all) > 0 && max(len(p.all), p.Fleet.Departing) >= p.Fleet.FleetHeld && !slices.ContainsFunc(p.all, leaving) {
		slices.MinFunc(p.all, bySoonestEnd).Process.CutStreamsShort()
	}
}
