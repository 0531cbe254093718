package agent

import (
	"time"

	"github.com/forktree/forktree/internal/plan/tuning"
)

// A planner's node also serves buyers, so planning keeps to a share of one core. A round costs a message to and from each
// follower, and a decision for each of its busy functions. Where that is too much, the rounds are further apart. Messages
// are the dearer, so a site's planner may step more often than it hears from any one node, and sends news at once.

// A tempo is the periods of one tier of planning, while it has traffic or change.
type tempo struct {
	messages time.Duration // of a follower that has lately changed
	steady   time.Duration // of one that has only traffic
	steps    time.Duration
	gap      time.Duration // the least between two steps, however pressing the news
}

// roundCosts are a leader's.
func roundCosts(followers, functions int) (messages, decisions time.Duration) {
	entries := time.Duration(followers * functions)
	return 2 * (time.Duration(followers)*tuning.MessageCost + entries*tuning.EntryCost), entries * tuning.DecisionCost
}

// periodFor is that in which the cost is the given share of a core.
func periodFor(cost time.Duration, share float64, least time.Duration) time.Duration {
	return min(max(least, time.Duration(float64(cost)/share).Round(tuning.SitePeriod)), tuning.LongestPeriod)
}

func siteTempo(nodes, functions int) tempo {
	messages, decisions := roundCosts(nodes, functions)
	t := tempo{steps: periodFor(decisions, tuning.DecisionsShare, tuning.SitePeriod)}
	t.messages = max(t.steps, periodFor(messages, tuning.MessagesShare, tuning.SitePeriod))
	t.steady = min(3*t.messages-2*tuning.SitePeriod, tuning.LongestPeriod)
	t.gap = max(tuning.MinGap, (t.steps-tuning.SitePeriod)/2)
	return t
}

// fleetTempo has one period, since the lead sends all its plans at every step.
func fleetTempo(sites, functions int) tempo {
	messages, decisions := roundCosts(sites, functions)
	period := periodFor(messages+decisions, tuning.LeadShare, tuning.FleetPeriod)
	return tempo{period, period, period, max(tuning.MinGap, (period-tuning.FleetPeriod)/2)}
}

// stepsFor is the period of a planner's steps, given when a follower's next message is due.
func (t tempo) stepsFor(next time.Duration) time.Duration {
	if next <= t.messages {
		return t.steps
	}
	return next
}

// A schedule says when a role next runs.
type schedule struct {
	last, due time.Duration
	tempo     tempo // as of the last run
}

func (s *schedule) ran(now, period time.Duration) { s.last, s.due = now, now+period }

// overdue reports whether a run that comes now is late by more than the given time.
func (s *schedule) overdue(now, by time.Duration) bool { return s.last > 0 && now > s.due+by }

// within brings the next run forward to the given time after the last one.
func (s *schedule) within(now, period time.Duration) { s.due = min(s.due, max(now, s.last+period)) }

func (s *schedule) hurry(now time.Duration) { s.within(now, max(tuning.MinGap, s.tempo.gap)) }
