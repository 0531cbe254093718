package sim

import "time"

// A resource is one direction of a link, in bytes, or a set of cores, in
// seconds. Small jobs queue for it one by one, and bulk flows share what those
// leave over, or their own part if that is more.
type resource struct {
	perSecond  float64
	perMessage float64       // the bytes that a link could carry in the time that it spends on a message
	flowsPart  float64       // the share that flows can hold against small jobs
	busyUntil  time.Duration // with small jobs
	small      float64       // used by those so far
	bulk       float64       // used by flows so far
	fullUntil  time.Duration // flows keep it full
	sampled    float64       // small and bulk at the last sample

	// For one step of sharing.
	step        int
	smallBefore float64
	bulkBefore  float64
	stepAt      time.Duration
	left        float64
	weight      float64
}

// queue adds a small job, and returns its wait for the other small ones.
func (r *resource) queue(now time.Duration, amount float64) time.Duration {
	start := max(now, r.busyUntil)
	rate := r.perSecond
	if now < r.stepAt+2*flowStep {
		rate -= min(r.perSecond*r.flowsPart, (r.bulk-r.bulkBefore)/flowStep.Seconds())
	}
	r.busyUntil = start + seconds(amount/rate)
	r.small += amount
	return start - now
}

// A use is how much of a resource each byte of a flow takes.
type use struct {
	*resource
	perByte float64
}

// A claim is one flow's part in a step of sharing, in bytes.
type claim struct {
	uses            []use
	wanted, granted float64
}

// sharingRounds bounds the work of a step. Each round fills at least one
// resource, and in practice most of them.
const sharingRounds = 8

// share divides one step of every resource among the claims, max-min fairly as
// far as sharingRounds allow, and never beyond a resource's capacity. It
// reorders the claims.
func share(now time.Duration, step int, claims []*claim) {
	for _, c := range claims {
		for _, u := range c.uses {
			if u.step != step {
				u.beginStep(now, step)
			}
		}
	}
	for round := 0; round < sharingRounds && len(claims) > 0; round++ {
		for _, c := range claims {
			for _, u := range c.uses {
				u.weight += u.perByte
			}
		}
		more := make([]float64, len(claims))
		for i, c := range claims {
			more[i] = c.wanted - c.granted
			for _, u := range c.uses {
				more[i] = min(more[i], u.left/u.weight)
			}
		}
		for i, c := range claims {
			c.granted += more[i]
			for _, u := range c.uses {
				u.left, u.weight = max(0, u.left-more[i]*u.perByte), 0
				u.bulk += more[i] * u.perByte
			}
		}
		unmet := claims[:0]
		for _, c := range claims {
			if !c.blocked(now) && c.granted < c.wanted-1 {
				unmet = append(unmet, c)
			}
		}
		claims = unmet
	}
}

func (r *resource) beginStep(now time.Duration, step int) {
	capacity := r.perSecond * flowStep.Seconds()
	r.left = capacity
	if r.step == step-1 {
		// Flows are never starved: small jobs are not that much better at queueing.
		r.left = max(capacity-(r.small-r.smallBefore), capacity/10, capacity*r.flowsPart)
	}
	r.step, r.stepAt, r.smallBefore, r.bulkBefore = step, now, r.small, r.bulk
}

// blocked marks the claim's resources that are used up, and reports whether any is.
func (c *claim) blocked(now time.Duration) (blocked bool) {
	for _, u := range c.uses {
		if u.left < u.perSecond*flowStep.Seconds()/200 {
			u.fullUntil, blocked = now+flowStep, true
		}
	}
	return blocked
}

// A window stands in for TCP's congestion control on one direction of a
// connection, by the same rule as package linkmodel.
type window struct {
	size, roundSent     float64
	roundEnds, lastSent time.Duration
}

// minRTO is Linux's least retransmission timeout. A window halves for each one
// that its connection stays idle.
const minRTO = 200 * time.Millisecond

// room returns the bytes that may still be sent in the round trip that includes at.
func (w *window) room(at, roundTrip time.Duration, costs *Costs) float64 {
	if at >= w.roundEnds {
		idle := min((at-w.lastSent)/(minRTO+roundTrip), 32)
		w.size = min(max(max(w.size, 2*w.roundSent)/float64(int64(1)<<idle), costs.InitialWindow), costs.MaxWindow)
		w.roundSent, w.roundEnds = 0, at+roundTrip
	}
	return w.size - w.roundSent
}

func (w *window) spend(at time.Duration, bytes float64) {
	w.roundSent, w.lastSent = w.roundSent+bytes, at
}
