package agent

import (
	"time"

	"github.com/forktree/forktree/internal/plan/tuning"
)

// lateness is how long after they were due an agent's turns have lately come. A node that is short
// of processor time plans less often, and waits longer for others. Otherwise each late message would start
// a search for a new leader, whose probes make further messages late. journal/decisions/starved-fleet.md has the evidence.
type lateness struct {
	mean, turnAt time.Duration
}

// turn believes only lateness that lasts, since one pause says nothing of the next turn.
func (l *lateness) turn(now, due time.Duration) {
	late := min(max(now-due, 0), 2*l.mean+2*tuning.OrdinaryLateness, tuning.MaxGrace/tuning.GraceFactor)
	if late > l.mean {
		l.mean += (late - l.mean) / 4
	} else {
		l.mean -= time.Duration(float64(l.mean-late) * min(1, float64(now-l.turnAt)/float64(tuning.LatenessFades)))
	}
	l.turnAt = now
}

// grace is the further time that a message from this node, or to it, may take.
func (l *lateness) grace() time.Duration {
	return tuning.GraceFactor * max(0, l.mean-tuning.OrdinaryLateness)
}

// rest is the least time between turns.
func (l *lateness) rest() time.Duration { return l.grace() / 4 }

func (l *lateness) putOff(due time.Duration) time.Duration {
	if l.rest() == 0 {
		return due
	}
	return max(due, l.turnAt+l.rest())
}
