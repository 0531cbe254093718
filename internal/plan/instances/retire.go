package instances

import "slices"

// A Cause is why an instance is retired. It decides what its streams are owed; the reason's words decide nothing.
type Cause uint8

const (
	// Faulty instances' streams make way for a successor that has no other place.
	Faulty Cause = iota
	// Dismissed instances are sound, and go for a release, a drain or the like.
	Dismissed
	// Surplus instances are sound too, and go back into service if they are wanted again.
	Surplus
)

// retireSurplus takes ejected instances, and then idle ones. Beyond what rights and room allow it also takes those that streams fill, which need never fall idle.
func (p *Pool) retireSurplus(want int) {
	if p.ready > want && p.blocked > 0 {
		p.retireSome(p.ready-want, Surplus, p.room.WhyEnd(p.ready), func(in *Instance) bool { return in.ejected })
	}
	for p.ready > want && len(p.idle) > 0 {
		p.Retire(p.insteadOf(slices.MinFunc(p.idle, byLeastLoss), (*Instance).InService), Surplus, p.room.WhyEnd(p.ready))
	}
	if p.mayKeepAll() {
		return
	}
	filled := slices.DeleteFunc(slices.Clone(p.all), func(in *Instance) bool { return !in.Ready || !in.filledByStreams() })
	slices.SortStableFunc(filled, bySoonestEnd)
	for _, in := range filled[:max(0, len(filled)-p.room.Limit(p.Purse.Usable()))] {
		p.Retire(in, Surplus, p.room.WhyEnd(p.ready))
	}
}

func (in *Instance) filledByStreams() bool {
	return in.Streams.Held() >= in.Lanes || in.Streams.Open() > 0 && in.workers == WorkersTaken
}
