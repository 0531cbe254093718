package instances

import (
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// A start ends with the need that caused it. One that is overdue may be hung or only slow, so it goes on, but nobody counts
// on it: the planners turn to other nodes, and the pool makes one trial at a time beside it.
// journal/decisions/overdue-starts.md has the reasons.

const (
	// A start is overdue after overdueStarts times the usual time, and leastPatience at least.
	overdueStarts, leastPatience = 5, 10 * time.Second
	// mostDoublings bounds how far that grows while starts are given up.
	mostDoublings = 6
	// windDown is how long an unwanted start has to end by itself, since its hook may have taken work from a host.
	windDown = 3 * time.Second
)

const hung = "its start took far longer than usual"

// start is an instance's part in that, until it is ready.
type start struct {
	startedAt time.Duration
	trial     bool          // it began beside an overdue one
	overdue   bool          // it is counted in Pool.overdue, and not in Pool.starting
	giveUpAt  time.Duration // zero while it is wanted
	abandoned bool
}

func (in *Instance) isStarting() bool { return !in.Ready && in.Retired == "" }

// endStart takes an instance off the count of starts.
func (p *Pool) endStart(in *Instance) {
	if in.overdue {
		p.overdue--
	} else {
		p.starting--
	}
	in.overdue = false
}

func (p *Pool) patience() time.Duration {
	return max(leastPatience, overdueStarts*p.Sizer.UsualStart()) << min(p.givenUp, mostDoublings)
}

// mayFork lets one trial at a time run beside overdue starts, which more could only slow down.
func (p *Pool) mayFork() bool {
	return p.overdue == 0 || p.starting == 0 && !slices.ContainsFunc(p.all, func(in *Instance) bool { return in.overdue && in.trial })
}

// superviseStarts gives up those that have lost their revision, and notes those that are overdue.
func (p *Pool) superviseStarts() {
	if p.starting+p.overdue == 0 {
		return
	}
	now := p.host.Now()
	for _, in := range p.all {
		switch {
		case !in.isStarting():
		case in.abandoned:
			in.Process.Abandon() // it may not have begun when it was first told
		case in.Withdrawn != "":
			p.windDown(in, in.Withdrawn)
		case p.source == nil || p.isCanary(in):
			in.giveUpAt = 0
		case in.Snapshot != p.source.Snapshot:
			if p.source.Whole || p.source.OnDisk || now > in.startedAt+p.patience() { // or it may serve until the image is here
				p.windDown(in, superseded)
			}
		default:
			in.giveUpAt = 0
			if !in.overdue && p.source.Whole && now > max(in.startedAt, p.wholeAt)+p.patience() {
				in.overdue, p.starting, p.overdue = true, p.starting-1, p.overdue+1
				p.failure = fmt.Sprintf("a start has taken over %v, which is far longer than usual", p.patience().Round(time.Second))
			}
		}
	}
}

func (p *Pool) windDown(in *Instance, why string) {
	if now := p.host.Now(); in.overdue || in.giveUpAt != 0 && now >= in.giveUpAt {
		p.abandon(in, why)
	} else if in.giveUpAt == 0 {
		in.giveUpAt = now + windDown
		p.host.SetAlarm(windDown)
	}
}

func (p *Pool) abandon(in *Instance, why string) {
	if !in.abandoned {
		in.abandoned, in.Withdrawn = true, why
		in.Process.Abandon()
	}
}

// shedStarts gives up the newest starts, as far as their room has gone to another function.
func (p *Pool) shedStarts() {
	live := p.ready + p.starting + p.overdue
	beyond := live - p.room.Limit(live)
	for _, overdue := range []bool{true, false} {
		for i := len(p.all) - 1; i >= 0 && beyond > 0; i-- {
			if in := p.all[i]; in.isStarting() && in.overdue == overdue {
				beyond--
				p.abandon(in, allot.GaveWay)
			}
		}
	}
}

// tendOverdue gives up an overdue trial for another, and the other overdue starts only once ready instances have met their need.
// It returns want, with that trial.
func (p *Pool) tendOverdue(want int) int {
	if p.overdue == 0 {
		return want
	}
	needed := want > p.ready || p.Fleet.Short() || p.Mixed()
	met := !needed && p.ready+p.Fleet.Lasting > 0
	hasOriginal := slices.ContainsFunc(p.all, func(in *Instance) bool { return in.overdue && !in.trial })
	for _, in := range p.all {
		if in.trial = in.trial && hasOriginal; in.overdue && (met || in.trial) {
			p.abandon(in, hung)
		}
	}
	retried := p.host.Now() < p.stalledUntil || slices.ContainsFunc(p.all, func(in *Instance) bool { return in.abandoned })
	if p.Fleet.Retry && !retried && p.starting == 0 {
		p.abandon(p.all[slices.IndexFunc(p.all, func(in *Instance) bool { return in.overdue })], hung)
	}
	if needed {
		return max(want, p.ready+1)
	}
	return want
}

// abandonOvertaken follows a trial that has succeeded, and so has shown that the starts before it are hung.
func (p *Pool) abandonOvertaken() {
	for _, in := range p.all {
		if in.overdue {
			p.abandon(in, "a later start overtook it")
		}
	}
}

// stall follows a start that was given up as hung. The next gets longer, in case it was only slow,
// and waits until the planners have had time to take its right to another node.
func (p *Pool) stall() {
	p.givenUp++
	p.stalledUntil = p.host.Now() + tuning.RefusalLasts
	p.failure, p.forkAt = hung, max(p.forkAt, p.stalledUntil)
}

// doubtfulStarts counts the overdue starts and the trial beside them.
func (p *Pool) doubtfulStarts() (count int) {
	for _, in := range p.all {
		if in.overdue || in.trial && in.isStarting() && p.overdue > 0 {
			count++
		}
	}
	return count
}

func (p *Pool) startingFor() time.Duration {
	if p.starting == 0 {
		return 0
	}
	oldest := slices.IndexFunc(p.all, func(in *Instance) bool { return in.isStarting() && !in.overdue })
	return p.host.Now() - p.all[oldest].startedAt
}
