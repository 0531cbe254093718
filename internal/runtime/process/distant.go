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
)

// A distantCall is one whose timer ends between two moments.
type distantCall struct {
	preflight.Call
	after, by time.Time
}

func (d distantCall) isLike(c preflight.Call) bool { return !c.Idle && kindOf(c) == kindOf(d.Call) }

// judgeDistantJobs refuses a job that is hours away, as after a sleep until midnight. A replica would run it once
// a day, and each clone that is made after its time runs it at once. A second start tells it from a clean-up every
// few hours: that one's timer ends as much later as the start was, and a sleep until midnight at the same moment.
// That sleep may be rounded or have jitter, so a write must also be seen to come again.
func (w *warmup) judgeDistantJobs(ctx context.Context, t *template, due []preflight.Call, view outlook) error {
	view.wallClock = true
	callsAt := func(of *warmup, t *template, moment time.Time) []preflight.Call {
		view.ahead, view.working = time.Until(moment), of.connections
		return of.callsAhead(ctx, t, view)
	}
	soon := sync.OnceValue(func() []preflight.Call { return callsAt(w, t, time.Now().Add(soonAhead)) })
	var distant []distantCall
	for _, call := range slices.Concat(withEffect(due, egress.Write), withEffect(due, egress.Read)) {
		d, writes := distantCall{call, time.Now().Add(soonAhead), time.Now().Add(longestDay)}, effectOf(call) == egress.Write
		if writes {
			d.by = time.Now().Add(longestPeriod)
		}
		// Every start of a replica makes such a call too.
		atStartUp := slices.ContainsFunc(w.sent.all(), func(c preflight.Call) bool {
			return d.isLike(c) && (egress.Subject(c.Bytes) != "" || bytes.Contains(call.Bytes, c.Bytes))
		})
		if call.Idle || call.Later && !writes || atStartUp || w.hosts[call.To].Unread || outbound.Lists(w.fn.RepeatingJobs, call.To) ||
			slices.ContainsFunc(distant, func(other distantCall) bool { return d.isLike(other.Call) }) || slices.ContainsFunc(soon(), d.isLike) {
			continue
		}
		if slices.ContainsFunc(callsAt(w, t, d.by), d.isLike) {
			distant = append(distant, d)
		} else if writes {
			return w.dailyJobError(call.To)
		}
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
			if middle := d.after.Add(d.by.Sub(d.after) / 2); slices.ContainsFunc(callsAt(w, t, middle), d.isLike) {
				d.by = middle
			} else {
				d.after = middle
			}
		}
	}
	for _, d := range distant {
		if effectOf(d.Call) == egress.Write && !w.comesAgain(ctx, t, d, view) {
			return cmp.Or(context.Cause(ctx), w.dailyJobError(d.To))
		}
	}
	// A period ends three margins later at least. A trial clone is watched for far less than one.
	margin := time.Since(w.settled) / 3
	var refusal error
	err := w.withUnusedReplica(ctx, func(other *warmup, t *template) {
		for _, d := range distant {
			callsBy := func(moment time.Time) bool { return slices.ContainsFunc(callsAt(other, t, moment), d.isLike) }
			// Where jitter leaves it in doubt, a write is refused and a read is not.
			noLater, writes := callsBy(d.by.Add(margin)), effectOf(d.Call) == egress.Write
			if writes && (noLater || !callsBy(d.by.Add(time.Since(w.began)+margin))) || !writes && noLater && !callsBy(d.after.Add(-margin)) {
				refusal = w.dailyJobError(d.To)
				return
			}
		}
	})
	return cmp.Or(err, context.Cause(ctx), refusal)
}

// comesAgain reports whether a call's second sleep is a period too. The trial clone wakes as the first one ends,
// by its date as well, and then skips time. A call that comes again within the hour is taken for a retry.
func (w *warmup) comesAgain(ctx context.Context, t *template, d distantCall, view outlook) (again bool) {
	view.ahead, view.working = time.Until(d.by), w.connections
	view.then = func(in *instance, held *transcript) {
		count := func() int {
			return len(slices.DeleteFunc(held.all(), func(c preflight.Call) bool { return !d.isLike(c) }))
		}
		callsAfter := func(length time.Duration) bool {
			before := count()
			skipTime(in.cell, criu.Skip{Length: length, Date: view.ahead})
			in.awaitRest(ctx, restLimit)
			poll.Sleep(ctx, watchTime)
			return count() > before
		}
		// The further skips end the delays that come before a call.
		again = !callsAfter(retryTime) && (callsAfter(longestPeriod) || callsAfter(longestPeriod+time.Minute) || callsAfter(longestPeriod+2*time.Minute))
	}
	w.callsAhead(ctx, t, view)
	return again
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
	return fmt.Errorf("a timer that is over an hour away had a trial clone call %s, as a daily job does. The call was held back.\n"+
		"Every clone that is made after the job's time would run it again. Schedule it in the after_clone hook, or in a program of its own.\n%s", host, preflight.RepeatingJobsAdvice(w.fn, host))
}
