package heat

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/tuning"
)

// A Placer is a way to choose destinations. The product's is Measured.
type Placer interface {
	Predict(Candidate, Job) Prediction
	// Rank puts predictions in the order in which to use them.
	Rank([]Prediction, *rand.Rand)
	// Appeal weighs a holder's part of a function's instances, given the share of its room that other functions are expected to take.
	Appeal(crowding float64) float64
	// SendTime predicts how long a node takes to send one image.
	SendTime(r Report, job Job, receiving bool) time.Duration
	// FaultTime predicts how long a holder with so many lazy links takes over a page fault.
	FaultTime(holder Report, links int) time.Duration
}

// Measured places by what each node has measured.
type Measured struct{}

// Predict implements Placer.
func (Measured) Predict(c Candidate, job Job) Prediction { return Predict(c, job) }

// Rank takes the node that saves the most first. Each node's saving is changed by
// what starting a little later would cost it, so near ties fall at random.
func (Measured) Rank(predictions []Prediction, random *rand.Rand) {
	shaken := make(map[string]float64, len(predictions))
	for _, p := range predictions {
		shaken[p.Node] = p.Saves * (1 - tuning.Jitter*random.Float64()*min(1, float64(p.Serves)/float64(tuning.Horizon)))
	}
	slices.SortStableFunc(predictions, func(a, b Prediction) int { return cmp.Compare(shaken[b.Node], shaken[a.Node]) })
}

// Appeal halves for each quarter of the room.
func (Measured) Appeal(crowding float64) float64 { return math.Exp2(-4 * min(crowding, 2)) }

// SendTime takes sending to be half of a copy's work. A node that is still receiving
// has a whole copy's work beside it.
func (Measured) SendTime(r Report, job Job, receiving bool) time.Duration {
	p := Predict(Candidate{Report: r}, job)
	if receiving {
		return max(p.Link, p.CPU+p.CPU/2)
	}
	return max(p.Link, p.CPU/2)
}

// FaultTime has the fault take turns with the holder's streams and other links.
func (Measured) FaultTime(holder Report, links int) time.Duration {
	const chunk = 64 << 10
	return seconds(chunk * float64(1+holder.Streams+links) / cmp.Or(holder.Link, tuning.DefaultLink))
}

// A Supply is the room that a site's nodes have for a function, each from the time
// at which it is predicted to serve. The zero value has none.
type Supply struct{ byTime []Prediction }

// Add counts on one more node.
func (s *Supply) Add(p Prediction) {
	at, found := slices.BinarySearchFunc(s.byTime, p.Serves, func(p Prediction, t time.Duration) int { return cmp.Compare(p.Serves, t) })
	if found { // most serve already
		s.byTime[at].Room += p.Room
	} else {
		s.byTime = slices.Insert(s.byTime, at, p)
	}
}

// Reaches returns when there will be room for so many instances, if ever.
func (s *Supply) Reaches(need float64) (when time.Duration, ever bool) {
	for _, p := range s.byTime {
		if need <= 0 {
			break
		}
		when, need = p.Serves, need-float64(p.Room)
	}
	return when, need <= 0
}

// Saves is the shortage that one more node would end before the given time, in
// instance-seconds. For example, with a need of 20, room for 16 now and for 8 more in
// 5 s, a node with room for 8 in 1 s ends a shortage of 4 for 4 s, and so saves 16.
func (s *Supply) Saves(p Prediction, need float64, until time.Duration) (saved float64) {
	from := p.Serves
	count := func(to time.Duration) {
		if to = min(to, until); to > from {
			saved += max(0, min(need, float64(p.Room))) * (to - from).Seconds()
			from = to
		}
	}
	for _, other := range s.byTime {
		count(other.Serves)
		need -= float64(other.Room)
	}
	count(until)
	return saved
}

// Worthwhile fills in what each candidate would save, and returns those that are
// worth a copy. While the need would otherwise never be met, all with room are.
// After that, a node must make up for a slow one by more than its copy costs.
func (s *Supply) Worthwhile(candidates []Prediction, need float64) (worthwhile []Prediction) {
	if len(candidates) == 0 {
		return nil
	}
	until := tuning.Horizon + slices.MinFunc(candidates, func(a, b Prediction) int { return cmp.Compare(a.Serves, b.Serves) }).Serves
	_, met := s.Reaches(need)
	for _, p := range candidates {
		if p.Saves = s.Saves(p, need, until); p.Saves > p.Costs || !met && p.Room > 0 {
			worthwhile = append(worthwhile, p)
		}
	}
	return worthwhile
}
