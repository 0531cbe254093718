package gateway

import (
	"maps"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/telemetry/requestlog"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// This file tells the request log, and the counts that reports are made of, how each request ended.

// A passage is what is known of a request before its end.
type passage struct {
	number    uint64 // in its id
	rehearsed bool
	took      time.Duration // from the end of its body to its answer
}

// endings give each request one outcome, as a rehearsal does, except that only a 5xx or a 429 is the function's error.
type endings struct {
	real, rehearsed [len(score.Counts{})]atomic.Int64
	waits, runs     durations // of answered requests whose handler's time is known

	mu     sync.Mutex
	errors map[string]int64
}

// Endings count how a function's requests have ended since the node started.
type Endings struct {
	Real, Rehearsed score.Counts
	Errors          map[string]int64 // what failed: the platform's code, or the function's status
	// Timed answers have a handler's time that is known. These are the sums of their Times.
	Timed       int64
	Waited, Ran time.Duration
}

// Times split those of answers. A wait includes the way to another node and back.
func (f *Function) Times() (waits, runs Durations) {
	return f.endings.waits.read(), f.endings.runs.read()
}

// Endings returns the function's.
func (f *Function) Endings() (all Endings) {
	e := &f.endings
	for outcome := range all.Real {
		all.Real[outcome], all.Rehearsed[outcome] = e.real[outcome].Load(), e.rehearsed[outcome].Load()
	}
	for i := range e.runs.histogram {
		all.Timed += int64(e.runs.histogram[i].Load())
	}
	all.Waited, all.Ran = time.Duration(e.waits.sum.Load()), time.Duration(e.runs.sum.Load())
	e.mu.Lock()
	defer e.mu.Unlock()
	all.Errors = maps.Clone(e.errors)
	return all
}

func (e *endings) count(x *Exchange, outcome score.Outcome) {
	if x.passage.rehearsed {
		e.rehearsed[outcome].Add(1)
	} else {
		e.real[outcome].Add(1)
	}
}

// countError has no more kinds than there are problems and such statuses.
func (e *endings) countError(kind string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.errors == nil {
		e.errors = map[string]int64{}
	}
	e.errors[kind]++
}

// noteAnswer is for a function's answer that is about to be sent.
func (f *Function) noteAnswer(x *Exchange, answer dispatch.Answer, status int) {
	f.countAnswer(answer.Snapshot, status)
	took, outcome, class := x.passage.took, score.Good, requestlog.Rejected
	if ran := min(answer.Ran, took); ran > 0 {
		f.endings.waits.record(took - ran)
		f.endings.runs.record(ran)
	}
	if status >= http.StatusInternalServerError || status == http.StatusTooManyRequests { // as when it passes on a callee's refusal
		outcome, class = score.Wrong, requestlog.Errored
		f.endings.countError("status " + strconv.Itoa(status))
	} else if took > f.spec.Load().Deadline {
		outcome, class = score.Late, requestlog.Late
	}
	f.endings.count(x, outcome)
	if outcome != score.Good || status >= http.StatusBadRequest {
		f.gateway.log(x, f, class, answer, requestlog.Kind{Status: status, MayHaveRun: true})
	}
}

// noteLoss counts a request that was refused or has failed.
func (f *Function) noteLoss(x *Exchange, outcome score.Outcome, trouble *problem) {
	if f.endings.count(x, outcome); outcome == score.Failed {
		f.endings.countError(trouble.code)
	}
}

// logAbort leaves out a client that has hung up, which is how most streams end.
func (f *Function) logAbort(x *Exchange, answer dispatch.Answer, status int) {
	if x.hangUp.ctx.Err() == nil {
		kind := requestlog.Kind{Status: status, Code: "answer_cut_off", Detail: "The answer was begun, and did not end whole.", MayHaveRun: true}
		f.gateway.log(x, f, requestlog.Failed, answer, kind)
	}
}

// turnAway logs and answers a request that counts for no function.
func (g *Gateway) turnAway(x *Exchange, f *Function, p *problem, id abi.Field) {
	g.logProblem(x, f, dispatch.Answer{}, p)
	p.write(x, id)
}

// logProblem takes a nil f for a request that has reached no function.
func (g *Gateway) logProblem(x *Exchange, f *Function, answer dispatch.Answer, p *problem) {
	x.noteFailedCall(p.status, p.code, p.detail)
	class := requestlog.Refused
	switch {
	case p == mayEnter:
		return
	case p == waiting:
		class = requestlog.Waiting
	case p.mayHaveRun:
		class = requestlog.Failed
	case p == rateLimited, p == sharedPass, p.status < http.StatusInternalServerError && p.status != http.StatusTooManyRequests && p != hungUp:
		class = requestlog.Rejected
	}
	g.log(x, f, class, answer, requestlog.Kind{Status: p.status, Code: p.code, Detail: p.detail, MayHaveRun: p.mayHaveRun})
}

func (g *Gateway) log(x *Exchange, f *Function, class requestlog.Class, answer dispatch.Answer, kind requestlog.Kind) {
	if kind.Rehearsed = x.passage.rehearsed; f != nil {
		kind.Function, kind.Revision = f.spec.Load().Name, f.numberOf(answer.Snapshot)
	}
	ending := requestlog.Ending{Kind: kind, Instance: answer.Instance, Took: x.passage.took, Ran: min(answer.Ran, x.passage.took)}
	g.options.Requests.Add(class, x.passage.number, &ending)
}

// numberOf returns a snapshot's revision, or 0.
func (f *Function) numberOf(snapshot string) int64 {
	for _, r := range f.revisions.Load().all {
		if snapshot != "" && (r.Snapshot == snapshot || r.former == snapshot) {
			return r.Number
		}
	}
	return 0
}
