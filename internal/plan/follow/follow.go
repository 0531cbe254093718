// Package follow picks a leader without an election: everyone has the same list
// of candidates, and follows the first that answers. While they disagree there
// are two leaders, so it suits only work that is safe to do twice.
package follow

import (
	"slices"
	"time"
)

// probeEvery is how often one of the candidates passed over is tried again.
const probeEvery = 500 * time.Millisecond

// A Follower is one node's choice of leader.
type Follower struct {
	slack      time.Duration
	candidates []string
	current    int
	deadline   time.Duration // when the leader is given up; 0 until it is first asked for
	lastAsked  time.Duration
	probeAt    time.Duration
	probed     int
}

// New returns a follower that gives up a leader whose next message is more than
// slack overdue.
func New(slack time.Duration) *Follower { return &Follower{slack: slack} }

// SetCandidates replaces the list. The last must be the node itself, which is
// never given up.
func (f *Follower) SetCandidates(candidates []string) {
	if !slices.Equal(candidates, f.candidates) {
		f.candidates, f.current, f.deadline = candidates, 0, 0
	}
}

// Leader is the node followed now.
func (f *Follower) Leader() string { return f.candidates[f.current] }

// Advance moves on if the leader is overdue. It returns a candidate to probe,
// if it is time to. The caller promises to call again within the given time;
// if it was itself held up for longer, the silence is not the leader's fault.
func (f *Follower) Advance(now, again time.Duration) (probe string) {
	switch {
	case f.deadline == 0:
		f.deadline = now + 2*f.slack // connecting takes round trips too
	case now > f.lastAsked+f.slack/2:
		f.deadline = max(f.deadline, now+f.slack)
	case now > f.deadline && f.current < len(f.candidates)-1:
		f.current++
		f.deadline, f.probeAt = now+2*f.slack, now+probeEvery
	}
	f.lastAsked = now + again
	if f.current == 0 || now < f.probeAt {
		return ""
	}
	f.probeAt = now + probeEvery
	f.probed = (f.probed + 1) % f.current
	return f.candidates[f.probed]
}

// Heard takes a leader's message, which promises another within next. It
// reports whether the sender is now the one to follow.
func (f *Follower) Heard(now time.Duration, from string, next time.Duration) bool {
	rank := slices.Index(f.candidates, from)
	if rank < 0 || rank > f.current {
		return false
	}
	f.current, f.deadline = rank, now+next+f.slack
	return true
}
