package process

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/outbound"
	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/egress"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
)

const (
	// soonAhead passes an hourly timer, and its jitter.
	soonAhead = 70 * time.Minute
	// retryTime passes a retry after an hour, and no period that is over soonAhead.
	retryTime = 65 * time.Minute
	// A write with a longer period than longestPeriod is a daily job's, and every time of day comes within longestDay.
	longestPeriod, longestDay = 12*time.Hour + 10*time.Minute, 25 * time.Hour
	// leastAhead outlasts the trials that find when a timer ends.
	leastAhead = 3 * time.Minute
	// mostStatements bounds the writes to databases that are followed each by itself.
	mostStatements = 16
)

// A distantCall is one whose timer ends between two moments.
type distantCall struct {
	preflight.Call
	after, by time.Time
	strict    bool   // it is refused unless its timer is seen to be a period; others only if it is seen to be a time of day
	statement string // if it is to be told from other writes to its database
}

func (d distantCall) isLike(c preflight.Call) bool {
	return !c.Idle && kindOf(c) == kindOf(d.Call) && (d.statement == "" || egress.Statement(c.Bytes) == d.statement)
}

// isAgain also tells one statement from another, which isLike does not.
func (d distantCall) isAgain(c preflight.Call) bool {
	return d.isLike(c) && (egress.Subject(c.Bytes) != "" || bytes.Equal(numbers.ReplaceAll(c.Bytes, nil), numbers.ReplaceAll(d.Bytes, nil)))
}

// judgeDistantJobs refuses a job that is hours away, as after a sleep until midnight. A replica would run it once
// a day, and each clone that is made after its time runs it at once. A second start tells it from a clean-up every
// few hours: that one's timer ends as much later as the start was, and a sleep until midnight at the same moment.
// That sleep may be rounded or have jitter, so a write must also be seen to come again. A nearer call is mostly
// a heartbeat or a reload, so it is compared only if it is seen to come again after more than 12 hours. So is each write
// that is made only in a view with answers, and a distant one of those also if it never comes again.
func (w *warmup) judgeDistantJobs(ctx context.Context, t *template, due []preflight.Call, view outlook) error {
	view.wallClock = true
	callsAt := func(of *warmup, t *template, moment time.Time) []preflight.Call {
		view.ahead, view.working = time.Until(moment), of.connections
		return of.callsAhead(ctx, t, view)
	}
	now := time.Now()
	within := func(length time.Duration) func() []preflight.Call {
		return sync.OnceValue(func() []preflight.Call { return callsAt(w, t, now.Add(length)) })
	}
	soon, inLongestPeriod, inADay := within(soonAhead), within(longestPeriod), within(longestDay)
	var distant, near, today []distantCall
	for _, d := range w.possibleJobs(due, soon) {
		writes := effectOf(d.Call) == egress.Write
		d.after, d.strict = now.Add(soonAhead), writes && view.answers == nil && d.statement == ""
		switch {
		case slices.ContainsFunc(soon(), d.isLike):
			d.by, d.strict = now.Add(soonAhead), false
			near = append(near, d)
		case writes && slices.ContainsFunc(inLongestPeriod(), d.isLike):
			if d.by = now.Add(longestPeriod); d.strict {
				distant = append(distant, d)
			} else {
				today = append(today, d)
			}
		case d.strict:
			return w.dailyJobError(d.To)
		case slices.ContainsFunc(inADay(), d.isLike):
			d.by = now.Add(longestDay)
			distant = append(distant, d)
		}
	}
	daily, ended := w.withLongSecondSleep(ctx, t, today, longestPeriod, view)
	// A loop may die of its write, which fails here. Beside other writes that is left, as it may be a clean-up at fixed hours.
	distant = slices.Concat(distant, daily, slices.DeleteFunc(ended, func(d distantCall) bool { return d.statement != "" }))
	daily, _ = w.withLongSecondSleep(ctx, t, near, soonAhead, view)
	var imminent []distantCall
	for _, d := range daily {
		if d.after = time.Now().Add(leastAhead); !slices.ContainsFunc(callsAt(w, t, d.after), d.isLike) {
			distant = append(distant, d)
		} else if effectOf(d.Call) == egress.Write {
			imminent = append(imminent, d)
		}
	}
	if err := w.judgeImminentJobs(ctx, t, imminent, callsAt); err != nil {
		return err
	}
	if len(distant) == 0 {
		return nil
	}

	if !slices.ContainsFunc(distant, func(d distantCall) bool { return d.Later }) {
		view.lateLimit = 0
	}
	w.progress("finding out when a distant timer ends")
	for i := range distant {
		for d := &distant[i]; d.by.Sub(d.after) > time.Since(w.settled)/4; {
			middle := d.after.Add(d.by.Sub(d.after) / 2)
			calls := callsAt(w, t, middle)
			for j := range distant { // timers that end together share their trials
				switch other := &distant[j]; {
				case middle.Before(other.after) || middle.After(other.by):
				case slices.ContainsFunc(calls, other.isLike):
					other.by = middle
				default:
					other.after = middle
				}
			}
		}
	}
	for _, d := range distant {
		if d.strict && !w.comesAgain(ctx, t, d, view) {
			return cmp.Or(context.Cause(ctx), w.dailyJobError(d.To))
		}
	}
	// A period ends three margins later at least. A trial clone is watched for far less than one.
	margin := time.Since(w.settled) / 3
	var refusal error
	err := w.withUnusedReplica(ctx, func(other *warmup, t *template) {
		for _, d := range distant {
			callsBy := func(moment time.Time) bool { return slices.ContainsFunc(callsAt(other, t, moment), d.isLike) }
			noLater := callsBy(d.by.Add(margin))
			if d.strict && (noLater || !callsBy(d.by.Add(time.Since(w.began)+margin))) || !d.strict && noLater && !callsBy(d.after.Add(-margin)) {
				refusal = w.dailyJobError(d.To)
				return
			}
		}
	})
	return cmp.Or(err, context.Cause(ctx), refusal)
}

// judgeImminentJobs takes daily writes whose timers end within leastAhead, and waits until they have. A second start
// then has a day to wait for a time of day, and otherwise as short a first sleep as the parent had.
func (w *warmup) judgeImminentJobs(ctx context.Context, t *template, jobs []distantCall, callsAt func(*warmup, *template, time.Time) []preflight.Call) error {
	const pause = 5 * time.Second // outlasts the watch of a trial clone, in which a timer may end
	if deadline, _ := ctx.Deadline(); len(jobs) == 0 || time.Until(deadline) < leastAhead+2*w.fn.WarmupTimeout {
		return nil // the wait must not use up the time of the other trials
	}
	missing := func(calls []preflight.Call) int {
		return slices.IndexFunc(jobs, func(d distantCall) bool { return !slices.ContainsFunc(calls, d.isLike) })
	}
	w.progress("waiting for a daily timer that ends within three minutes")
	for ended := false; !ended; {
		// A trial clone's pools rest only if it is ahead.
		ended = missing(callsAt(w, t, time.Now().Add(time.Second))) < 0 || time.Now().After(jobs[len(jobs)-1].after)
		if !poll.Sleep(ctx, pause) {
			return context.Cause(ctx)
		}
	}
	var refusal error
	err := w.withUnusedReplica(ctx, func(other *warmup, t *template) {
		if i := missing(slices.Concat(other.sent.all(), other.lastSent.all(), callsAt(other, t, time.Now().Add(soonAhead)))); i >= 0 {
			refusal = w.dailyJobError(jobs[i].To)
		}
	})
	return cmp.Or(err, context.Cause(ctx), refusal)
}

// possibleJobs returns one call of each kind that start-up does not make. All writes to a database are of one kind,
// so a frequent one would hide a daily one: where there are several statements, each is returned too.
func (w *warmup) possibleJobs(due []preflight.Call, soon func() []preflight.Call) []distantCall {
	var kinds, statements []distantCall
	for _, call := range slices.Concat(withEffect(due, egress.Write), withEffect(due, egress.Read)) {
		kind, statement := distantCall{Call: call}, distantCall{Call: call, statement: egress.Statement(call.Bytes)}
		// Every start of a replica makes such a call too.
		atStartUp := slices.ContainsFunc(w.sent.all(), func(c preflight.Call) bool {
			return kind.isLike(c) && (egress.Subject(c.Bytes) != "" || bytes.Contains(call.Bytes, c.Bytes))
		})
		if call.Idle || call.Later && effectOf(call) != egress.Write || atStartUp || w.hosts[call.To].Unread || outbound.Lists(w.fn.RepeatingJobs, call.To) {
			continue
		}
		if !slices.ContainsFunc(kinds, func(d distantCall) bool { return d.isLike(call) }) {
			kinds = append(kinds, kind)
		}
		if statement.statement == "" || len(statements) == mostStatements ||
			slices.ContainsFunc(statements, func(d distantCall) bool { return d.isLike(call) }) || slices.ContainsFunc(w.startUp, statement.isLike) {
			continue
		}
		if slices.ContainsFunc(slices.Concat(due, soon()), func(c preflight.Call) bool { return kind.isLike(c) && !statement.isLike(c) }) {
			statements = append(statements, statement)
		}
	}
	return append(kinds, statements...)
}

// writesBehindKnownCalls returns those that a further clone's timers make only once they have the parent's answers, as to a login.
func (w *warmup) writesBehindKnownCalls(due []preflight.Call, writes func() []preflight.Call) []preflight.Call {
	if !slices.ContainsFunc(due, func(c preflight.Call) bool {
		_, recorded := w.answers.to(c.To, c.Bytes)
		return recorded && !c.Idle
	}) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(writes()), func(c preflight.Call) bool {
		return slices.ContainsFunc(due, distantCall{Call: c, statement: egress.Statement(c.Bytes)}.isLike)
	})
}

// comesAgain reports whether a call's second sleep is a period too. A call that comes again within the hour is taken
// for a retry, and so is one that comes sooner than it first did: no timer waits longer for its first turn than for the next.
func (w *warmup) comesAgain(ctx context.Context, t *template, d distantCall, view outlook) (again bool) {
	const leeway = 5 * time.Minute
	first := max(d.after.Sub(w.settled)-leeway, retryTime+time.Minute)
	w.skipFrom(ctx, t, d.by, view, func(callsAfter func(time.Duration) []preflight.Call) {
		comesAfter := func(length time.Duration) bool { return slices.ContainsFunc(callsAfter(length), d.isLike) }
		// The further skips end the delays that come before a call.
		again = !comesAfter(retryTime) && !slices.ContainsFunc(callsAfter(first), d.isAgain) &&
			(comesAfter(longestPeriod) || comesAfter(longestPeriod+time.Minute) || comesAfter(longestPeriod+2*time.Minute))
	})
	return again
}

// withLongSecondSleep returns those of the calls that come again, and only after more than longestPeriod,
// and those that do not come again. All are due within ahead.
func (w *warmup) withLongSecondSleep(ctx context.Context, t *template, due []distantCall, ahead time.Duration, view outlook) (found, ended []distantCall) {
	if len(due) == 0 {
		return nil, nil
	}
	view.lateLimit = 0 // the skips end those delays
	w.skipFrom(ctx, t, time.Now().Add(ahead), view, func(callsAfter func(time.Duration) []preflight.Call) {
		// The further skips end the delays that come before a call.
		for _, length := range []time.Duration{longestPeriod, longestPeriod + time.Minute, farAhead, farAhead + time.Minute} {
			if len(due) == 0 {
				return
			}
			calls := callsAfter(length)
			due = slices.DeleteFunc(due, func(d distantCall) bool {
				comes := slices.ContainsFunc(calls, d.isLike)
				if comes && length >= farAhead {
					found = append(found, d)
				}
				return comes
			})
		}
	})
	return found, due
}

// skipFrom has a trial clone wake at a moment, by its date as well. use can then have it skip to ever greater lengths
// of time from there, and is given the calls that follow each.
func (w *warmup) skipFrom(ctx context.Context, t *template, moment time.Time, view outlook, use func(callsAfter func(time.Duration) []preflight.Call)) {
	view.ahead, view.working, view.answers = time.Until(moment), w.connections, cmp.Or(view.answers, &answerBook{})
	view.then = func(in *instance, held *transcript) {
		use(func(length time.Duration) []preflight.Call {
			before := len(held.all())
			skipTime(in.cell, criu.Skip{Length: length, Date: view.ahead})
			in.awaitRest(ctx, restLimit)
			poll.Sleep(ctx, watchTime)
			return held.all()[before:]
		})
	}
	w.callsAhead(ctx, t, view)
}

func skipTime(cell *jail.Cell, skip criu.Skip) {
	for _, pid := range cell.PIDs() {
		if skip.InVDSO = 0; reseed.IsGo(cell.Path(fmt.Sprint("/proc/", pid, "/exe"))) {
			skip.InVDSO = skip.Date
		}
		_ = skip.Apply(cell, pid) // it may just have ended, and one whose time stands makes no call
	}
}

func (w *warmup) dailyJobError(host string) error {
	return fmt.Errorf("a timer that is minutes or hours away had a trial clone call %s, as a daily job does. The call was held back.\n"+
		"Every clone that is made after the job's time would run it again. Schedule it in the after_clone hook, or in a program of its own.\n%s", host, preflight.RepeatingJobsAdvice(w.fn, host))
}
