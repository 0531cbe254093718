package demand

import (
	"cmp"
	"math"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
)

// Instances that wait for a full database seem as busy as those that work, and more of them only make each request wait longer.
// So a function whose answers have stopped growing is limited to the requests that it can answer promptly. A host that is
// merely slow looks much the same, until a cut costs answers where it should have saved time.
// journal/decisions/saturation.md has the evidence.

const (
	// A round lasts for shortestRound, and waits for its answers for up to longestRound.
	shortestRound, longestRound = 200 * time.Millisecond, 2 * time.Second
	// It takes more answers to judge a cut than to see that one is due, and more still to see a slow rise.
	freeAnswers, limitedAnswers, creepAnswers = 10, 40, 100
	// takesEffect is how long a new limit needs to reach the nodes, and their measurements to come back.
	takesEffect = 250 * time.Millisecond
	// longestDrain ends the wait for a cut that does not come about, as on nodes of an older release.
	longestDrain = 5 * time.Second

	// Requests are slow once they take slowedBy times as long as they need, and slowShare of the deadline.
	// A limit holds them at the former, or at heldShare.
	slowedBy, slowShare, heldShare = 2, 0.2, 0.1
	// Below harmlessShare a wait is left alone if it has stopped growing, or may be at a callee, which refuses its own excess.
	harmlessShare = 0.6
	// A change by less than the factor of noticeable is taken for noise. One by marked is a step.
	noticeable, marked = 1.15, 1.25
	// creepSteps are more than a host's sudden slowness can be spread over.
	creepSteps = 3
	// trialCut is the share of the lanes that is left by a cut which may well be wrong. A rise is by steepestRise at most.
	trialCut, steepestRise = 0.6, 4
	// doubtEvery is after how many rounds a limit is cut on trial, in case requests need less time than they did.
	doubtEvery = 32
)

// A Reading is a function's state in the whole fleet.
type Reading struct {
	pool.Flow
	Offered float64 // requests a second
	Ready   float64 // instances
	Growing bool    // instances or images are on their way
	Calls   bool    // it calls other functions
	Full    bool    // no lane is free
}

// A Limit is the most that is of use to a function. Its zero value is no limit.
type Limit struct {
	Lanes     float64
	Instances int
}

// A round sums the readings of a spell, each times its seconds. Growing is as at its end.
type round struct {
	sum     Reading
	seconds float64
}

func (r *round) add(next round) {
	next.sum.Flow, next.sum.Offered, next.sum.Ready = r.sum.Add(next.sum.Flow), r.sum.Offered+next.sum.Offered, r.sum.Ready+next.sum.Ready
	next.sum.Full = next.sum.Full && (r.sum.Full || r.seconds == 0)
	*r = round{next.sum, r.seconds + next.seconds}
}

func (r round) rate() float64    { return r.sum.Answers / r.seconds }
func (r round) running() float64 { return r.sum.Running / r.seconds }
func (r round) ready() float64   { return r.sum.Ready / r.seconds }

// took is the seconds of a request that was answered.
func (r round) took() float64 { return r.sum.Spent / r.sum.Answers }

// ahead is the seconds that a request which began now would take, if the answers kept their rate.
func (r round) ahead() float64 { return max(r.took(), r.sum.Running/r.sum.Answers) }

// behind says that requests are being refused or are piling up, by so many standard deviations of their number at least.
func (r round) behind(deviations float64) bool {
	return r.sum.Full && !r.sum.Growing || r.sum.Offered-r.sum.Answers > max(r.sum.Offered/10, deviations*math.Sqrt(r.sum.Offered))
}

// A standstill is a run of rounds that are behind, and whose answers do not grow.
type standstill struct {
	first, all round
	rounds     int
}

func (s *standstill) add(last, r round) {
	if !r.behind(0) {
		*s = standstill{}
		return
	}
	if s.rounds == 0 || r.rate() > noticeable*min(last.rate(), s.first.rate()) {
		*s = standstill{first: r}
	}
	s.all.add(r)
	s.rounds++
}

// drains says that requests from before a cut to so many lanes are still running, or ending.
func (r round) drains(lanes float64) bool {
	return r.running() > max(2*lanes, r.ready()) || r.sum.Spent > marked*r.sum.Running
}

// A creep is a slow rise of the requests' time that brings no answers. A load just beyond a host's means shows no more than that.
type creep struct {
	open, first, latest round
	steps               int
}

func (c *creep) goesOn(r round, slow float64) bool {
	if c.open.add(r); c.open.sum.Answers < creepAnswers {
		return false
	}
	r, c.open = c.open, round{}
	switch {
	case r.took() < slow:
		*c = creep{}
	case c.first.seconds == 0 || r.rate() > noticeable*c.first.rate() || r.took() < c.latest.took()/marked:
		*c = creep{first: r, latest: r}
	case r.took() > marked*c.latest.took():
		c.latest, c.steps = r, c.steps+1
	}
	return c.steps >= creepSteps
}

// Saturation finds where further requests at once bring no further answers. Its zero value is ready to use.
type Saturation struct {
	at, setAt, settledAt time.Duration
	open, last           round
	still                standstill
	creep                creep
	need                 float64 // seconds that a request takes if it waits for no other; 0 if unknown

	limit  Limit
	onset  round // the one that began the limit
	rounds int   // since then, or since a cut last failed
}

// Limit takes a reading at every step.
func (s *Saturation) Limit(now, deadline time.Duration, r Reading) Limit {
	if r.Offered == 0 || r.Ready == 0 {
		*s = Saturation{need: s.need}
		return Limit{}
	}
	if s.limit.Lanes > 0 && now < s.setAt+takesEffect { // the requests that began before it say nothing of a limit
		s.settledAt = now + min(time.Duration(r.Running/s.last.rate()*float64(time.Second)), longestRound)
	} else if s.at > 0 && now > s.settledAt {
		seconds := min(now-s.at, shortestRound).Seconds()
		r.Flow, r.Offered, r.Ready = r.Times(seconds), r.Offered*seconds, r.Ready*seconds
		s.open.add(round{r, seconds})
	}
	if s.at = now; s.roundIsOver() {
		s.judge(s.open, deadline.Seconds())
		s.open = round{}
	}
	return s.limit
}

func (s *Saturation) roundIsOver() bool {
	r := s.open
	enough := r.sum.Answers >= limitedAnswers
	if s.limit.Lanes == 0 { // slow answers come in the gusts in which their requests began
		enough = r.sum.Answers >= freeAnswers && r.seconds >= r.took()/2
	}
	return r.seconds >= longestRound.Seconds() || r.seconds >= shortestRound.Seconds() && enough
}

func (s *Saturation) judge(r round, deadline float64) {
	if r.sum.Answers < freeAnswers/2 { // they hang, fail or are rare, and no limit helps with that
		*s = Saturation{at: s.at, need: s.need}
		return
	}
	if s.limit.Lanes > 0 && r.drains(s.limit.Lanes) && s.at < s.setAt+longestDrain {
		return
	}
	s.need = cmp.Or(s.need, r.took())
	s.need -= max(0, s.need-r.took()) / 4
	last := s.last
	if s.last = r; s.limit.Lanes > 0 {
		s.adjust(last, r, deadline)
	} else {
		s.watch(last, r, deadline)
	}
}

// watch ends a round with no limit. The answers must have stood still although instances were added, or with none to come.
func (s *Saturation) watch(last, r round, deadline float64) {
	still := &s.still
	still.add(last, r)
	certain, grown := still.rounds > 1 && still.all.behind(3), r.ready()/still.first.ready()
	addedInVain := certain && grown >= marked && r.took() > noticeable*still.first.took()
	noneToCome := certain && still.rounds > 2 && !r.sum.Growing && !last.sum.Growing
	slow := max(slowedBy*s.need, slowShare*deadline)
	if addedInVain && grown >= 2 && still.rounds > 3 { // which leaves little doubt
		slow = s.held(deadline)
	}
	creeps := s.creep.goesOn(r, slow) && !r.sum.Growing
	switch stands := (addedInVain || noneToCome) && last.took() >= slow/2; {
	case r.took() < slow, r.sum.Calls && r.took() < harmlessShare*deadline:
	case stands && (addedInVain || r.took() > noticeable*last.took()):
		s.begin(r, r.rate()*slow)
	case stands && r.took() > harmlessShare*deadline, creeps:
		s.begin(r, trialCut*r.running())
	}
}

// held is the seconds that a limit lets requests take.
func (s *Saturation) held(deadline float64) float64 { return max(slowedBy*s.need, heldShare*deadline) }

func (s *Saturation) begin(r round, lanes float64) {
	s.onset, s.rounds, s.creep, s.still = r, 0, creep{}, standstill{}
	s.setLanes(r, lanes)
}

// adjust ends a round under a limit.
func (s *Saturation) adjust(last, r round, deadline float64) {
	left := r.running() / last.running()
	tooDeep := left < 1/noticeable && r.rate() < last.rate()*max(math.Sqrt(left), 1/marked) // so requests no longer wait for each other
	if s.rounds++; tooDeep {
		s.need, s.rounds = r.took(), 0
	} else if s.rounds > doubtEvery {
		s.need = min(s.need, trialCut*r.took()/slowedBy)
	}
	neverWaited := tooDeep && last == s.onset && r.took() > last.ahead()*math.Sqrt(left)
	switch change := s.held(deadline) / r.took(); {
	case neverWaited, r.running() < s.limit.Lanes/2:
		s.limit = Limit{}
	case tooDeep:
		s.setLanes(r, slowedBy*s.need*last.rate())
	case change > noticeable || change < 1/noticeable:
		s.setLanes(r, r.running()*min(change, steepestRise))
	default:
		s.allowInstances(r)
	}
}

func (s *Saturation) setLanes(r round, lanes float64) {
	s.limit.Lanes, s.setAt = max(lanes, 1), s.at
	s.allowInstances(r)
}

// allowInstances lets them keep a step ahead of their answers or their lanes, in case each has a limit of its own.
func (s *Saturation) allowInstances(r round) {
	grown := max(1, r.rate()/s.onset.rate(), s.limit.Lanes/s.onset.running())
	s.limit.Instances = int(math.Ceil(min(marked*grown*s.onset.ready(), 2*s.limit.Lanes)))
}
