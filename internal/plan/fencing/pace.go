package fencing

import "time"

const (
	// LookPeriod is how often a Pace is asked.
	LookPeriod = 100 * time.Millisecond
	// SweepPause is the least time between two probes of every holder in the fleet for the same reason.
	SweepPause = 2 * time.Second
	// settleTime is how long rights may seem to be missing while they change hands.
	settleTime = 400 * time.Millisecond
	// Rounds of probes begin this far apart while demand needs the rights, and while it
	// does not. Those slow rounds let a spike find the silence long enough already.
	urgentPause, calmPause = 200 * time.Millisecond, 5 * time.Second
)

// A Step is what the lead should do about missing rights now.
type Step int

const (
	Whole Step = iota // none is missing, so no node is a suspect
	Wait
	Probe // the suspects, and others if those do not hold all that is missing
	Sweep // every holder, since nodes have just stopped reporting
)

// A Pace says when to probe. The zero value is that of a node which has not been the lead.
type Pace struct {
	settledAt, probedAt, sweepAt time.Duration
	absent                       int // members that did not report at the last Sweep
}

// Look takes the supplies of a lead, or nil on any other node.
func (p *Pace) Look(now time.Duration, supplies map[string]Supply, reach func() Reach) Step {
	absent := 0
	if supplies != nil {
		r := reach()
		absent = max(0, r.Members-r.Reporting)
	}
	p.absent = min(p.absent, absent)
	missing, urgent := Missing(supplies)
	pause := calmPause
	if urgent {
		pause = urgentPause
	}
	switch {
	case !missing:
		p.settledAt = now + settleTime
		return Whole
	case absent > p.absent && now >= p.sweepAt:
		*p = Pace{probedAt: now, sweepAt: now + SweepPause, absent: absent}
		return Sweep
	case now > p.settledAt && now >= p.probedAt+pause:
		p.probedAt = now
		return Probe
	}
	return Wait
}

// Failed says that a round could not read the ledger, as during etcd's election. It is then made again at once.
func (p *Pace) Failed() { *p = Pace{} }
