// Package follow picks a leader without an election: everyone has the same list
// of candidates, and follows the first that answers. While they disagree there
// are two leaders, so it suits only work that is safe to do twice.
package follow

import (
	"slices"
	"time"
)

const (
	// A leader that is overdue is probed together with the next candidates, in
	// rounds a third of the slack apart. It is given up at the third round.
	rounds = 3
	// The first round probes firstWidth candidates. While none answers, each
	// round probes widening times as many, so any number of deaths costs few rounds.
	firstWidth, widening = 4, 8
	// retryEvery is how often firstWidth of the candidates passed over are probed.
	retryEvery = 500 * time.Millisecond

	// A leader that was given up, and is heard again within mistakeShows, was only late. Each
	// such mistake beyond freeMistakes doubles all waits, up to maxDoublings times. One is forgotten in each mistakeLasts.
	mistakeShows, mistakeLasts = 5 * time.Second, 15 * time.Second
	freeMistakes, maxDoublings = 2, 4
	// So many searches that change nothing count as one.
	searchesAMistake = 4

	never = time.Duration(1 << 62)
)

// A Follower is one node's choice of leader.
type Follower struct {
	slack      time.Duration
	crowd      crowd
	candidates []string
	current    int
	roundAt    time.Duration // of the next round, unless the leader is heard; 0 until the first Advance
	overdueAt  time.Duration // what that would be outside a crowd
	search     search
	retryAt    time.Duration
	retried    int // the rank that is next to be probed again

	gaveUpAt      time.Duration
	mistakesUntil time.Duration // when all are forgotten
}

// Backoff is how many times longer than usual it waits now. Many searches at once cost enough processor time to cause the next ones.
func (f *Follower) Backoff(now time.Duration) int {
	mistakes := (f.mistakesUntil - now + mistakeLasts - 1) / mistakeLasts
	return 1 << max(0, mistakes-freeMistakes)
}

func (f *Follower) stretched(now, wait time.Duration) time.Duration {
	return wait * time.Duration(f.Backoff(now))
}

func (f *Follower) noteReturn(now time.Duration) {
	if f.gaveUpAt > 0 && now < f.gaveUpAt+f.stretched(now, mistakeShows) {
		f.noteMistake(now, mistakeLasts)
	}
	f.gaveUpAt = 0
}

func (f *Follower) noteFutileSearch(now time.Duration) {
	if f.Searching() {
		f.noteMistake(now, mistakeLasts/searchesAMistake)
	}
}

func (f *Follower) noteMistake(now, lasts time.Duration) {
	f.mistakesUntil = min(max(f.mistakesUntil, now)+lasts, now+(freeMistakes+maxDoublings)*mistakeLasts)
}

// A search looks for the successor of a leader that is overdue.
type search struct {
	round     int
	width     int // candidates probed, from the leader on
	successor int // the best rank that has answered; 0 if none has
}

// New returns a follower that gives up a leader whose next message is slack overdue.
func New(slack time.Duration) *Follower { return &Follower{slack: slack} }

// SetCandidates replaces the list. The last must be the node itself, which is
// never given up. A change behind the leader leaves it in place.
func (f *Follower) SetCandidates(candidates []string) {
	if slices.Equal(candidates, f.candidates) {
		return
	}
	if kept := f.current + 1; f.candidates == nil || len(candidates) < kept || !slices.Equal(candidates[:kept], f.candidates[:kept]) {
		*f = Follower{slack: f.slack, crowd: f.crowd, mistakesUntil: f.mistakesUntil}
	}
	f.candidates, f.search = candidates, search{}
}

// Leader is the node followed now.
func (f *Follower) Leader() string { return f.candidates[f.current] }

// Searching reports whether the leader is overdue.
func (f *Follower) Searching() bool { return f.search.round > 0 }

func (f *Follower) self() int { return len(f.candidates) - 1 }

// Due is when Advance should next be called.
func (f *Follower) Due() time.Duration {
	due := never
	if f.current < f.self() {
		due = f.roundAt
	}
	if f.current > 0 {
		due = min(due, f.retryAt)
	}
	return due
}

// Advance lets time pass, and returns the candidates to probe: the leader or
// those that would be preferred to it, and those that might succeed it.
func (f *Follower) Advance(now time.Duration) (preferred, successors []string) {
	switch {
	case f.current == f.self() || now < f.roundAt:
	case f.roundAt == 0 || now > f.roundAt+f.stretched(now, f.slack)/2: // if this node was held up, the silence is not the leader's
		f.noteFutileSearch(now)
		f.expect(now, 0)
	default:
		preferred, successors = f.nextRound(now)
	}
	if f.current > 0 && now >= f.retryAt {
		for range min(firstWidth, f.current) {
			preferred = append(preferred, f.candidates[f.retried%f.current])
			f.retried++
		}
		f.retryAt = now + f.stretched(now, retryEvery)
	}
	return preferred, successors
}

func (f *Follower) nextRound(now time.Duration) (leader, successors []string) {
	s := &f.search
	s.round++
	if s.round >= rounds && (s.successor > 0 || f.current+s.width >= f.self()) {
		if f.current = s.successor; s.successor == 0 {
			f.current = f.self()
		}
		f.expect(now, f.slack) // it has a role to take up
		f.retryAt, f.retried, f.gaveUpAt = now+retryEvery, 0, now
		return nil, nil
	}
	f.roundAt = now + f.stretched(now, f.slack)/rounds
	if s.successor == 0 {
		s.width = max(firstWidth, widening*s.width)
		f.roundAt += f.crowd.wait(f.self() - f.current)
	}
	return []string{f.Leader()}, f.candidates[f.current+1 : min(f.current+s.width, f.self())]
}

func (f *Follower) expect(now, next time.Duration) {
	f.overdueAt = now + next + f.stretched(now, f.slack)/rounds
	f.roundAt, f.search = f.overdueAt+max(0, f.crowd.firstWait(now)-next), search{}
}

// Heard takes a candidate's message, which promises another within next. It
// reports whether the sender is now the one to follow.
func (f *Follower) Heard(now time.Duration, from string, next time.Duration) bool {
	rank := slices.Index(f.candidates, from)
	if s := &f.search; rank > f.current && f.Searching() && (s.successor == 0 || rank < s.successor) {
		s.successor, f.roundAt = rank, min(f.roundAt, now+f.stretched(now, f.slack)/rounds)
		if s.round >= rounds {
			f.roundAt = now
		}
	}
	if rank < 0 || rank > f.current {
		return false
	}
	if rank < f.current {
		f.current, f.retryAt, f.retried = rank, now, 0 // there may be a better one still
		f.noteReturn(now)
	} else {
		f.noteFutileSearch(now)
	}
	f.expect(now, next)
	return true
}
