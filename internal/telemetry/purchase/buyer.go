// Package purchase is a buyer who waits in a waiting room and then buys in several steps, and the score of many such.
// It has no I/O and no clock. The lab and `forktree rehearse` each bring their own. Times count from a run's start.
package purchase

import (
	"cmp"
	"container/heap"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/telemetry/score"
)

const (
	// A buyer whose request has failed sends it again after reloadAfter, and leaves after mostFailures in all.
	reloadAfter, mostFailures = time.Second, 5
	// mostCookies bounds what a function can make a buyer keep.
	mostCookies = 32
)

// A Habit is how all of a function's buyers behave.
type Habit struct {
	Steps int           `json:"steps"`    // of a purchase; 0 means that there are no such buyers
	Think time.Duration `json:"think_ns"` // between two of them
}

// A Reply is what came of one request.
type Reply struct {
	Outcome    score.Outcome // Good for any right answer, however late
	Took       time.Duration
	Instance   string // empty unless the function answered
	Waiting    bool   // the waiting room did
	RetryAfter string
	SetCookie  []string
}

// A Buyer keeps cookies as a browser does for one site, and obeys Retry-After.
type Buyer struct {
	Came time.Duration
	Step int // of the purchase, from 0
	// Outcome is that of the first request that went wrong, and Slowest is the time of the slowest step. A wait in the room is neither.
	Outcome score.Outcome
	Slowest time.Duration

	cookies         []cookie
	instance        string // that answered last; empty until the buyer is in
	admitted        time.Duration
	failures        int
	waited, refused bool
	failed, moved   bool
}

type cookie struct{ name, value string }

// Cookie is the value of that header for the next request, or "".
func (b *Buyer) Cookie() string {
	pairs := make([]string, len(b.cookies))
	for i, c := range b.cookies {
		pairs[i] = c.name + "=" + c.value
	}
	return strings.Join(pairs, "; ")
}

func (b *Buyer) keep(line string) {
	set, err := http.ParseSetCookie(line)
	if err != nil {
		return
	}
	b.cookies = slices.DeleteFunc(b.cookies, func(c cookie) bool { return c.name == set.Name })
	if set.MaxAge >= 0 && len(b.cookies) < mostCookies {
		b.cookies = append(b.cookies, cookie{set.Name, set.Value})
	}
}

// Take takes a reply that has just come, and says when to send Step. If there is no more to send, or the
// buyer does not come back after all, the caller must pass the buyer to Tally.Leave.
func (b *Buyer) Take(now time.Duration, r Reply, habit Habit, t *Tally) (next time.Duration, more bool) {
	for _, line := range r.SetCookie {
		b.keep(line)
	}
	inside := b.instance != ""
	if r.Outcome != score.Good && (inside || !r.Waiting) && (b.Outcome == score.Good || r.Outcome == score.Wrong) {
		b.Outcome = r.Outcome
	}
	if r.Instance != "" {
		if t.second(now).Answers++; !inside {
			b.admitted = now
			t.second(now).Admitted++
		}
		b.moved, b.instance = b.moved || inside && b.instance != r.Instance, r.Instance
	}
	switch r.Outcome {
	case score.Good:
		b.Step, b.Slowest = b.Step+1, max(b.Slowest, r.Took)
		return now + habit.Think, b.Step < habit.Steps
	case score.Refused:
		if b.refused = b.refused || inside; r.Waiting {
			b.waited = true
			t.second(now).Polls++
		}
		seconds, _ := strconv.ParseUint(r.RetryAfter, 10, 16) // what is no number says nothing
		return now + max(time.Duration(seconds)*time.Second, reloadAfter), true
	}
	b.failures, b.failed = b.failures+1, b.failed || inside
	return now + reloadAfter, r.Outcome != score.Wrong && b.failures < mostFailures
}

// Later holds whoever is to come back, the soonest first.
type Later[T any] struct{ all appointments[T] }

// Add makes an appointment.
func (l *Later[T]) Add(at time.Duration, who T) { heap.Push(&l.all, appointment[T]{at, who}) }

// Soonest returns the time of the first, if there is one.
func (l *Later[T]) Soonest() (at time.Duration, ok bool) {
	if len(l.all) == 0 {
		return 0, false
	}
	return l.all[0].at, true
}

// Pop takes the first out, if it is due by now.
func (l *Later[T]) Pop(now time.Duration) (at time.Duration, who T, ok bool) {
	if at, ok := l.Soonest(); !ok || at > now {
		return 0, who, false
	}
	first := heap.Pop(&l.all).(appointment[T])
	return first.at, first.who, true
}

type appointment[T any] struct {
	at  time.Duration
	who T
}

type appointments[T any] []appointment[T]

func (a appointments[T]) Len() int           { return len(a) }
func (a appointments[T]) Less(i, j int) bool { return cmp.Less(a[i].at, a[j].at) }
func (a appointments[T]) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *appointments[T]) Push(x any)        { *a = append(*a, x.(appointment[T])) }

func (a *appointments[T]) Pop() any {
	last := (*a)[len(*a)-1]
	*a = slices.Delete(*a, len(*a)-1, len(*a))
	return last
}
