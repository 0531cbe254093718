package source

import (
	"maps"
	"slices"
	"time"
)

// A node cannot know how fast its network ought to be, and leaving a planned
// parent bends the tree. So leaving a slow parent is only a trial: unless the
// new one is clearly faster the stripe goes back, and waits longer next time.
const (
	paceWindow = 200 * time.Millisecond // over three round trips, so that a ramp shows as growth

	// A window is slow if its rate is this many times below the best that any
	// stripe has kept up, or if all stripes at that rate would be below
	// floorRate: 500 chunks a second is about 260 Mbit/s.
	crawlFactor = 6
	floorRate   = 500

	// But a stripe is not slow if it is within this factor of the usual rate of
	// the other parents. Then the network is slow, or the child is.
	peerFactor  = 3
	fewestPeers = 2

	// Slow windows in a row before a trial. A parent that is itself waiting
	// gets longer, so that the node nearest to the trouble moves first.
	slowWindows        = 2
	slowWindowsWaiting = 4
	// Where a whole image takes seconds, a short lapse costs little and proves
	// nothing. There it takes 1/lapseShare of that time, up to mostLapse.
	lapseShare = 4
	mostLapse  = 1600 * time.Millisecond

	rateNoise    = 10          // chunks a second: two more or fewer in a window mean nothing
	worthLeaving = time.Second // a stripe that will end sooner stays where it is
	trialWindows = 4           // for the new parent to double the rate
	maxBackoff   = 6           // each failed trial quadruples the wait
)

// A pace measures a stripe's stream, window by window.
type pace struct {
	began, windowBegan time.Duration
	total              int // chunks since began

	chunks   int // in this window
	behind   int // ticks on which the child was too busy to read
	caughtUp bool

	lastRate float64
	mean     float64 // chunks a second since began; 0 until a window has ended
	waited   bool    // the parent caught up in the last window
	outrun   string  // the parent that a trial last proved slow
	slow     int     // windows in a row
	trial    trial
	backoff  int // failed trials
}

// A trial is a move away from a slow parent that may be taken back.
type trial struct {
	from    string // "" if there is no trial
	rate    float64
	windows int
}

func (p *pace) restart(now time.Duration) {
	*p = pace{began: now, windowBegan: now, trial: p.trial, backoff: p.backoff, outrun: p.outrun}
}

func (p *pace) note(news News) {
	p.chunks += news.Chunks
	p.total += news.Chunks
	p.caughtUp = p.caughtUp || news.CaughtUp
	if news.Behind {
		p.behind++
	}
}

func (m *Machine) judgePace(s *stripe) {
	p := &s.pace
	if s.stream == nil || m.config.Patient {
		return
	}
	if s.missing == 0 { // a stripe that ended before its second window sets a standard too
		p.mean = float64(p.total) / max(m.awake-p.began, paceWindow).Seconds()
		m.bestRate = max(m.bestRate, p.mean)
		return
	}
	elapsed := m.awake - p.windowBegan
	if elapsed < paceWindow {
		return
	}
	rate, last := float64(p.chunks)/elapsed.Seconds(), p.lastRate
	ownFault := time.Duration(2*p.behind)*TickEvery > elapsed || m.ownLeeway(s.stream) > paceWindow
	waiting := p.caughtUp
	ramping := last > 0 && rate > 1.5*last+rateNoise
	p.windowBegan, p.lastRate, p.chunks, p.behind, p.caughtUp = m.awake, rate, 0, 0, false
	m.bestRate = max(m.bestRate, min(rate, last))
	p.mean, p.waited = max(float64(p.total)/(m.awake-p.began).Seconds(), 1), waiting

	switch {
	case len(s.dials) > 0:
	case p.trial.from != "":
		m.judgeTrial(s, rate)
	case ownFault || !m.isSlow(s, rate) || ramping:
		p.slow = 0
	case waiting && rate == 0: // not a matter of pace; the search sees to it
	case m.awake-s.stream.heard >= paceWindow && s.returns == 0: // nor is a first stall, which has its own limit
	default:
		if p.slow++; p.slow >= m.slowLimit(s, waiting)<<(2*p.backoff) {
			m.beginTrial(s, rate)
		}
	}
}

// slowLimit returns how many windows in a row must be slow.
func (m *Machine) slowLimit(s *stripe, waiting bool) int {
	limit := slowWindows
	if waiting {
		limit = slowWindowsWaiting
	}
	if waiting && m.near(s, s.parent) {
		limit *= nearFactor
	}
	lapse := 2 * m.stuttering(s.parent) // its own gaps may be those of a very slow link
	// If everything crawls, the child whose parent is not waiting must move first.
	usual := m.usualRate(s, func(other *stripe) float64 { return other.pace.mean })
	if usual > 0 && (waiting || usual*float64(len(m.stripes)) >= floorRate) {
		whole := float64(m.config.Chunks) / float64(len(m.stripes)) / usual
		lapse = max(lapse, time.Duration(whole*float64(time.Second))/lapseShare)
	}
	return max(limit, int(min(lapse, mostLapse)/paceWindow))
}

// usualRate returns the median rate of the other stripes' parents, leaving out
// this one's, or 0 if too few have a rate.
func (m *Machine) usualRate(s *stripe, rateOf func(*stripe) float64) float64 {
	byParent := map[string]float64{}
	for _, other := range m.stripes {
		if rate := rateOf(other); other.parent != s.parent && rate > 0 {
			byParent[other.parent] = max(byParent[other.parent], rate)
		}
	}
	if len(byParent) < fewestPeers {
		return 0
	}
	return slices.Sorted(maps.Values(byParent))[len(byParent)/2]
}

// peerRate is what a stripe's present rate is held against. Parents that are
// waiting are no excuse for one that has chunks and is slow to send them.
func (m *Machine) peerRate(s *stripe) float64 {
	return m.usualRate(s, func(other *stripe) float64 {
		switch p := &other.pace; {
		case other.missing == 0:
			return p.mean
		case p.waited && !s.pace.waited:
			return 0
		default:
			return min(p.mean, max(p.lastRate, 1))
		}
	})
}

func (m *Machine) isSlow(s *stripe, rate float64) bool {
	if float64(s.missing) <= rate*worthLeaving.Seconds() {
		return false
	}
	if peers := m.peerRate(s); peers > 0 && rate*peerFactor > peers {
		return false
	}
	return rate*crawlFactor < m.bestRate || rate*float64(len(m.stripes)) < floorRate
}

// beginTrial tries the feed's other sources in turn, and then the search.
func (m *Machine) beginTrial(s *stripe, rate float64) {
	p := &s.pace
	p.slow = 0
	for s.tried < len(s.sources) {
		node := s.sources[s.tried]
		s.tried++
		if node != s.parent && m.askable(node) && !m.suspect(node) {
			m.leave(s, node, Crawling)
			p.trial = trial{from: s.parent, rate: rate}
			return
		}
	}
	if !slices.Contains(m.search.hopeful, s) {
		m.search.hopeful = append(m.search.hopeful, s)
	}
}

func (m *Machine) judgeTrial(s *stripe, rate float64) {
	p := &s.pace
	t := p.trial
	if rate > 2*t.rate {
		p.trial, p.outrun = trial{}, t.from
		return
	}
	if p.trial.windows++; p.trial.windows < trialWindows {
		return
	}
	p.trial, p.backoff = trial{}, min(p.backoff+1, maxBackoff)
	if m.askable(t.from) && t.from != s.parent {
		m.leave(s, t.from, Crawling)
	}
}

// leave dials a node to replace the stripe's stream, if it has one.
func (m *Machine) leave(s *stripe, to string, why Cause) {
	s.leaving = why
	m.dial(s, to)
}
