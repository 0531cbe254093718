package purchase

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/telemetry/score"
)

// apart is how much later than another a buyer must have come for their order to count.
const apart = time.Second

// never is the admission of a buyer who left without one.
const never = math.MaxInt32

// A Tally counts what became of buyers. Those of several generators merge into one.
type Tally struct {
	Seconds []Second `json:"seconds"`
	Counts
	Waits score.Histogram `json:"waits"` // of those who waited and got in

	// Turns has, for one in Every of the buyers, when they came and when they got in, in milliseconds.
	Turns [][2]int32 `json:"turns"`
	Every int64      `json:"every"`
}

// A Second counts what happened in it.
type Second struct {
	Came     int64 `json:"came"`
	Admitted int64 `json:"admitted"`
	Left     int64 `json:"left"`    // without getting in
	Polls    int64 `json:"polls"`   // that were told to wait
	Answers  int64 `json:"answers"` // of the function's
}

// Counts are of buyers who have left.
type Counts struct {
	Buyers   int64 `json:"buyers"`
	Waited   int64 `json:"waited"`
	Admitted int64 `json:"admitted"`
	Bought   int64 `json:"bought"`
	// Of Admitted, those who later got a 429 or were made to wait again, those who got another error
	// or none, as at a node that died, and those who were served by more than one instance.
	RefusedOnceIn int64 `json:"refused_once_in"`
	FailedOnceIn  int64 `json:"failed_once_in"`
	Moved         int64 `json:"moved"`
}

// NewTally returns one that keeps about so many Turns of the buyers that are expected.
func NewTally(expected float64, turns int) *Tally {
	return &Tally{Waits: score.Histogram{Bits: score.CoarseBits}, Every: 1 + int64(expected)/int64(turns)}
}

func (t *Tally) second(at time.Duration) *Second {
	index := int(max(at, 0) / time.Second)
	for len(t.Seconds) <= index {
		t.Seconds = append(t.Seconds, Second{})
	}
	return &t.Seconds[index]
}

// Arrive returns a new buyer.
func (t *Tally) Arrive(now time.Duration) *Buyer {
	t.second(now).Came++
	return &Buyer{Came: now}
}

// Leave counts a buyer, and completes its Outcome.
func (t *Tally) Leave(now time.Duration, b *Buyer, habit Habit) {
	count := func(counter *int64, yes bool) {
		if yes {
			*counter++
		}
	}
	in, turn := b.instance != "", [2]int32{int32(b.Came.Milliseconds()), never}
	if in {
		turn[1] = int32(b.admitted.Milliseconds())
	}
	if in && b.waited {
		t.Waits.Add(b.admitted - b.Came)
	}
	if t.Buyers%t.Every == 0 {
		t.Turns = append(t.Turns, turn)
	}
	if b.Step < habit.Steps && b.Outcome == score.Good {
		b.Outcome = score.Refused // it was still waiting
	}
	t.Buyers++
	count(&t.second(now).Left, !in)
	count(&t.Waited, b.waited)
	count(&t.Admitted, in)
	count(&t.Bought, b.Step == habit.Steps)
	count(&t.RefusedOnceIn, b.refused)
	count(&t.FailedOnceIn, b.failed)
	count(&t.Moved, b.moved)
}

// Merge adds other's counts to t. Either may be nil, and nothing is added then.
func (t *Tally) Merge(other *Tally) {
	if t == nil || other == nil {
		return
	}
	for i, from := range other.Seconds {
		s := t.second(time.Duration(i) * time.Second)
		*s = Second{s.Came + from.Came, s.Admitted + from.Admitted, s.Left + from.Left, s.Polls + from.Polls, s.Answers + from.Answers}
	}
	c, from := t.Counts, other.Counts
	t.Counts = Counts{
		c.Buyers + from.Buyers, c.Waited + from.Waited, c.Admitted + from.Admitted, c.Bought + from.Bought,
		c.RefusedOnceIn + from.RefusedOnceIn, c.FailedOnceIn + from.FailedOnceIn, c.Moved + from.Moved,
	}
	t.Waits.Merge(other.Waits)
	t.Turns = append(t.Turns, other.Turns...)
}

// A Result is a tally's score.
type Result struct {
	Counts
	// InOrderPct is, of all pairs of buyers who came over a second apart, those of which the earlier got in first.
	// A long queue flatters that, so NeighboursInOrderPct has only the pairs that came up to two seconds apart.
	InOrderPct           float64 `json:"in_order_pct"`
	NeighboursInOrderPct float64 `json:"neighbours_in_order_pct"`
	RefusedOnceInPct     float64 `json:"refused_once_in_pct"` // of Admitted

	WaitP50S    float64 `json:"wait_p50_s"`
	WaitP99S    float64 `json:"wait_p99_s"`
	MostWaiting int64   `json:"most_waiting"`
	Polls       int64   `json:"polls"`
	// CapacityUsedPct is the function's answers over its capacity, in the seconds at whose start and end enough buyers waited
	// to fill a second. It is nil if there were none, or if the capacity is not known.
	CapacityUsedPct *float64 `json:"capacity_used_pct"`

	Seconds []Second `json:"seconds"`
}

// Score takes the requests that the function can serve in the second from each moment, or nil.
func (t *Tally) Score(habit Habit, capacity func(at time.Duration) float64) *Result {
	turns := slices.SortedFunc(slices.Values(t.Turns), func(a, b [2]int32) int { return cmp.Compare(a[0], b[0]) })
	r := &Result{
		Counts: t.Counts, Seconds: t.Seconds,
		InOrderPct: inOrderPct(turns, never), NeighboursInOrderPct: inOrderPct(turns, 2*apart.Milliseconds()),
		RefusedOnceInPct: 100 * score.Ratio(float64(t.RefusedOnceIn), float64(t.Admitted)),
		WaitP50S:         t.Waits.Quantile(0.5).Seconds(), WaitP99S: t.Waits.Quantile(0.99).Seconds(),
	}
	var waiting int64
	var used, offered float64
	for i, s := range t.Seconds {
		before := waiting
		waiting += s.Came - s.Admitted - s.Left
		r.MostWaiting, r.Polls = max(r.MostWaiting, waiting), r.Polls+s.Polls
		if capacity == nil {
			continue
		}
		if most := capacity(time.Duration(i) * time.Second); float64(min(before, waiting)*int64(habit.Steps)) >= most {
			used, offered = used+float64(s.Answers), offered+most
		}
	}
	if offered > 0 {
		r.CapacityUsedPct = new(100 * used / offered)
	}
	return r
}

// inOrderPct takes turns in order of arrival, and looks at the pairs that came over apart, and at most within milliseconds, from each other.
// Two buyers of whom neither got in are no pair.
func inOrderPct(turns [][2]int32, within int64) float64 {
	admissions := make([]int32, len(turns))
	for i, turn := range turns {
		admissions[i] = turn[1]
	}
	slices.Sort(admissions)
	earlier := make(ranks, len(turns)+1) // the admissions of turns[from:to]
	rank := func(admission int32) int {
		at, _ := slices.BinarySearch(admissions, admission)
		return at + 1
	}
	var from, to int
	var pairs, inOrder int64
	for _, turn := range turns {
		for ; int64(turn[0]-turns[to][0]) > apart.Milliseconds(); to++ {
			earlier.add(rank(turns[to][1]), 1)
		}
		for ; int64(turn[0]-turns[from][0]) > within; from++ {
			earlier.add(rank(turns[from][1]), -1)
		}
		if turn[1] == never {
			admitted := earlier.upTo(rank(never) - 1)
			pairs, inOrder = pairs+admitted, inOrder+admitted
		} else {
			pairs, inOrder = pairs+int64(to-from), inOrder+earlier.upTo(rank(turn[1]))
		}
	}
	return 100 - 100*score.Ratio(float64(pairs-inOrder), float64(pairs))
}

// ranks is a Fenwick tree of counts, from 1.
type ranks []int64

func (r ranks) add(rank int, count int64) {
	for ; rank < len(r); rank += rank & -rank {
		r[rank] += count
	}
}

func (r ranks) upTo(rank int) (sum int64) {
	for ; rank > 0; rank -= rank & -rank {
		sum += r[rank]
	}
	return sum
}
