package pool

import "time"

const (
	// notice is long enough for a node's report to reach whoever waits for a total.
	notice = 300 * time.Millisecond
	// coldNotice is also long enough for a spare right to come from another site, so that a slow start can run beside its predecessor.
	coldNotice = 3 * time.Second
	// A node with manyClones can do without one for a briefStart, and does not wait for that right.
	manyClones, briefStart = 4, time.Second
	// stayPatience, and the time of two starts, is how long a node's last instance waits for other nodes to replace theirs.
	stayPatience = 12 * time.Second

	// longestGrace is the most for which streams can hold a release up, and leave it time before takeover.Limit.
	longestGrace = 30 * time.Second

	// turnsTake is the time in which a node aims to replace its costly clones. It leaves the rest of takeover.Limit for their image.
	turnsTake = 15 * time.Second

	// A canary that yields its right does so for yieldFactor times what the change
	// took, within these bounds, so that changing over wastes little of that right.
	yieldFactor        = 20
	minYield, maxYield = 2 * time.Second, 5 * time.Minute
)

// A Remixer times the steps of a Mix. Its zero value is for a pool of one revision.
type Remixer struct {
	outgoing      int
	outgoingSince time.Duration

	yieldSince, yieldUntil time.Duration
	changing               bool // the main revision has yet to get the canary's right
	yielded                bool
}

// Next is m.Next, with two delays. An instance goes ahead of its successor only
// after notice, or a scale request could end on a count that is no longer true.
// And on a node that cannot grow, a small canary runs only now and then.
func (r *Remixer) Next(now time.Duration, m Mix, state State, want int) Change {
	if m.CanaryIdle && state.Oldest >= tolerance && m.Live >= m.Limit && now >= r.yieldUntil {
		r.yieldSince, r.changing = now, true
	}
	if r.changing {
		r.yieldUntil = now + min(max(minYield, yieldFactor*(now-r.yieldSince)), maxYield)
	}
	m.yielding = now < r.yieldUntil
	r.yielded = m.yields(want)
	main, canary := m.shares(want)
	r.changing = r.changing && m.Main.Open < main

	if r.outgoing == 0 {
		r.outgoingSince = now
	}
	if r.outgoing = m.Outdated + max(0, m.Main.Open-main) + max(0, m.Canary.Open-canary); m.Failing {
		r.outgoing = 0
	}
	m.atOnce = m.pace(now - r.outgoingSince)
	wait := notice
	canSpareOne := m.Outdated+m.Main.Open >= manyClones && m.StartTime < briefStart
	if m.Cold || (m.CostlyForks || m.StartTime >= SlowStart) && !canSpareOne {
		wait = coldNotice
	}
	wait = max(wait, streamsWait(m.StreamGrace)) // they get it while their instance still serves, since its successor cannot start meanwhile
	if m.Stay && m.Outdated == 1 && m.Main.Open+m.Canary.Open == 0 {
		wait += stayPatience + 2*m.StartTime
	}
	m.Failing = m.Failing || !m.yielding && now < r.outgoingSince+wait
	return m.Next(want)
}

// streamsWait is how long a release waits for streams. If it cannot give them their grace anyway, it leaves more time for turns.
func streamsWait(grace time.Duration) time.Duration {
	if grace > longestGrace {
		return longestGrace / 2
	}
	return grace
}

// StreamsHadTheirTime reports whether the release can wait no longer for streams that are owed so much.
func (r *Remixer) StreamsHadTheirTime(now, grace time.Duration) bool {
	return r.outgoing > 0 && now >= r.outgoingSince+streamsWait(grace)
}

// pace returns how many outdated instances must be replaced at a time, for all to be done within turnsTake.
func (m Mix) pace(elapsed time.Duration) int {
	start := m.StartTime
	if m.Main.Open == 0 { // the successors may be slower than any that has been timed
		start = max(start, elapsed)
	}
	turns := max(1, int((turnsTake-elapsed)/max(start, time.Millisecond)))
	return (m.Outdated + turns - 1) / turns
}

// Outgoing is how many ready instances are to be replaced.
func (r *Remixer) Outgoing() int { return r.outgoing }

// Yielded reports whether the last step left the canary no instance, for the sake of the main revision's queue.
func (r *Remixer) Yielded() bool { return r.yielded }
