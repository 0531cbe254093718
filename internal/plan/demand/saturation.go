package demand

import (
	"math"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
)

// Instances that wait for a full database seem as busy as those that work, and more of them only make each request wait longer.
// So a function whose answers have stopped growing is limited to the requests that it can answer promptly. A host that is
// merely slow looks much the same, until a cut costs answers where it should have saved time.
// journal/decisions/saturation.md has the evidence.

const (
	// A round lasts for as long as its requests take, and for shortestRound. It also waits for its answers, up to longestRound.
	shortestRound, longestRound = 200 * time.Millisecond, 3 * time.Second
	// It takes more answers to judge a cut than to suspect that one is due.
	freeAnswers, limitedAnswers = 10, 60
	// takesEffect is how long a new limit needs to reach the nodes, and their measurements to come back.
	takesEffect = 250 * time.Millisecond

	// Requests are slow once they take slowedBy times as long as they need, and a deadlineParts-th of the deadline.
	slowedBy, deadlineParts = 2, 5
	// A change by less than the factor of noticeable is taken for noise.
	noticeable = 1.15
	// A round leaves at least deepestCut of the lanes, and at most multiplies them by steepestRise.
	deepestCut, steepestRise = 0.6, 4
	// moreInstances is the growth that must have brought nothing, and the growth that stays allowed, in case it does.
	moreInstances = 1.25
	// doubtEvery is after how many rounds a limit is cut again, in case requests need less time than when that was last tried.
	doubtEvery = 16
)

// A Reading is a function's state in the whole fleet.
type Reading struct {
	pool.Flow
	Offered float64 // requests a second
	Ready   int
	Growing bool // instances or images are on their way
	Full    bool // no lane is free
}

// A Limit is the most that is of use to a function. Its zero value is no limit.
type Limit struct {
	Lanes     float64
	Instances int
}

// A round is the mean of the readings of a spell, or their sum while it lasts. The flags and Ready are those of its end.
type round struct {
	Reading
	lasted time.Duration
}

// took is the seconds of a request that was answered.
func (r round) took() float64 { return r.Spent / r.Answers }

// behind says that requests are being refused or piling up, beyond what chance would explain.
func (r round) behind() bool {
	return r.Full && !r.Growing || r.Offered-r.Answers > max(r.Offered/10, 2*math.Sqrt(r.Offered/r.lasted.Seconds()))
}

// Saturation finds where further requests at once bring no further answers. Its zero value is ready to use.
type Saturation struct {
	at, settledAt time.Duration
	open, last    round
	need          float64 // seconds that a request takes if it waits for no other; 0 if unknown

	limit  Limit
	onset  round // the one that began the limit
	rounds int   // since then
}

// Limit takes a reading at every step.
func (s *Saturation) Limit(now, deadline time.Duration, r Reading) Limit {
	if r.Offered == 0 || r.Ready == 0 {
		*s = Saturation{need: s.need}
		return Limit{}
	}
	if s.at > 0 && now > s.settledAt {
		s.add(min(now-s.at, shortestRound), r)
	}
	s.at = now
	if ended, ok := s.endRound(); ok {
		s.judge(ended, deadline.Seconds()/deadlineParts)
	}
	return s.limit
}

func (s *Saturation) add(span time.Duration, r Reading) {
	r.Flow, r.Offered = s.open.Add(r.Times(span.Seconds())), s.open.Offered+r.Offered*span.Seconds()
	r.Full = r.Full && (s.open.Full || s.open.lasted == 0)
	s.open = round{r, s.open.lasted + span}
}

func (s *Saturation) endRound() (round, bool) {
	r, enough := s.open, float64(freeAnswers)
	if s.limit.Lanes > 0 {
		enough = limitedAnswers
	}
	seconds := r.lasted.Seconds()
	if r.lasted < shortestRound || r.Answers < enough && r.lasted < longestRound || r.Answers > 0 && seconds < r.took() {
		return round{}, false
	}
	s.open = round{}
	r.Flow, r.Offered = r.Times(1/seconds), r.Offered/seconds
	return r, true
}

// judge ends a round. Requests that take less than prompt seconds are never slow.
func (s *Saturation) judge(r round, prompt float64) {
	last := s.last
	if r.Answers*r.lasted.Seconds() < freeAnswers/2 { // they hang, fail or are rare, and no limit helps with that
		s.last, s.limit = round{}, Limit{}
		return
	}
	if s.last = r; s.need == 0 {
		s.need = r.took()
	}
	s.need -= max(0, s.need-r.took()) / 4
	if s.limit.Lanes > 0 {
		s.adjust(last, r, prompt)
	} else if slow := max(slowedBy*s.need, prompt); last.Answers > 0 && saturated(last, r, slow) {
		s.onset, s.rounds = r, 0
		s.setLimit(r, max(deepestCut*r.Running, min(r.Running, r.Answers*slow)))
	}
}

// saturated takes two rounds in a row. Answers must have stood still although instances were added, or with none to come.
func saturated(last, r round, slow float64) bool {
	if r.took() < slow || last.took() < slow/2 || !r.behind() || !last.behind() || r.Answers > noticeable*last.Answers {
		return false
	}
	addedInVain := float64(r.Ready) >= moreInstances*float64(last.Ready) && r.took() > noticeable*last.took()
	return addedInVain || !r.Growing && !last.Growing
}

// adjust steers the requests' time to where they begin to count as slow.
func (s *Saturation) adjust(last, r round, prompt float64) {
	if r.Running < s.limit.Lanes/2 {
		s.limit = Limit{}
		return
	}
	s.rounds++
	if left := r.Running / last.Running; left < 1/noticeable && r.Answers/last.Answers < math.Sqrt(left) && r.took()/last.took() > math.Sqrt(left) {
		s.need = r.took() // the cut has cost answers and saved no time
	} else if s.rounds%doubtEvery == 0 {
		s.need /= 2 * slowedBy
	}
	change := max(slowedBy*s.need, prompt) / r.took()
	if change > noticeable || change < 1/noticeable {
		s.setLimit(r, r.Running*min(max(change, deepestCut), steepestRise))
	} else {
		s.allowInstances(r)
	}
}

func (s *Saturation) setLimit(r round, lanes float64) {
	s.limit.Lanes = max(lanes, 1)
	s.settledAt = s.at + takesEffect + time.Duration(r.took()*float64(time.Second))
	s.allowInstances(r)
}

// allowInstances lets them grow with their answers or their lanes.
func (s *Saturation) allowInstances(r round) {
	grown := max(1, r.Answers/s.onset.Answers, s.limit.Lanes/s.onset.Running)
	s.limit.Instances = int(math.Ceil(min(moreInstances*grown*float64(s.onset.Ready), 2*s.limit.Lanes)))
}
