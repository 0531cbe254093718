package load

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/lab/oracle"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// A buyer is one arrival, from when it is due until it is scored.
type buyer struct {
	scenario.Arrival
	number  uint64
	attempt int
	due     time.Duration // of this attempt, on the generator's clock
	sent    time.Duration // likewise, or NotSent
	lag     time.Duration // how much of the delay in sending was the generator's own
	behind  bool          // the generator sent one of its attempts over report.MaxLag late
	moved   bool          // it has left the queue of a silent node
	starved bool          // it waited because the generator was out of descriptors

	browser *browser // nil in a scenario with none
	redials int
	visit   *visit // nil unless it makes a purchase
}

// request varies the quantity, so that an answer meant for another buyer is
// seen to be wrong even when both asked for the same hot key.
func (b *buyer) request() oracle.Request {
	return oracle.Request{Key: b.Key, Quantity: int(1 + b.number%100)}
}

// A function is what the generator keeps for each of the scenario's.
type function struct {
	scenario.Function
	oracle  *oracle.Oracle
	callees []*function
	tree    []scenario.Call
	retries []*buyer // refused buyers by due time; at most the rate times Retry.After
}

func newFunctions(s *scenario.Scenario) (functions []*function, records []uint64) {
	for _, f := range s.Functions {
		o := oracle.New(oracle.Settings{
			HeapMB: f.HeapMB, Incompressible: f.Incompressible, WorkingSet: f.WorkingSet, Lookups: f.Lookups, DataSeed: s.DataSeed(f.Name),
			Changes: s.Changes(f.Name),
		})
		functions, records = append(functions, &function{Function: f, oracle: o}), append(records, o.Offers())
	}
	for i, f := range functions {
		f.tree = s.CallTree(i)
		for _, callee := range s.Callees(i) {
			f.callees = append(f.callees, functions[callee])
		}
	}
	return functions, records
}

// encode returns a buyer's request, which is valid until the next call.
func (g *generator) encode(b *buyer, n *node) []byte {
	f := g.functions[b.Function]
	g.body = b.request().AppendBody(g.body[:0], int(f.RequestKB*1024))
	out := append(append(g.out[:0], "POST /function/"...), f.Name...)
	out = append(append(out, "/ HTTP/1.1\r\nHost: "...), n.host...)
	if g.job.NameBuyers {
		out = strconv.AppendUint(append(out, "\r\nBuyer: "...), g.job.FirstBuyer+b.number, 10)
	}
	out = append(g.appendVisit(out, b), "\r\nContent-Type: application/json\r\nContent-Length: "...)
	out = strconv.AppendInt(out, int64(len(g.body)), 10)
	g.out = append(append(out, "\r\n\r\n"...), g.body...)
	return g.out
}

// newRecord begins the record of an attempt that ends now.
func (g *generator) newRecord(b *buyer, n *node) Record {
	r := Record{
		Buyer: b.number, Attempt: b.attempt, Due: b.due - g.zero, Sent: NotSent, Done: g.now() - g.zero,
		Function: g.functions[b.Function].Name, Node: n.name, Key: b.Key,
	}
	if b.sent != NotSent {
		r.Sent = b.sent - g.zero
	}
	return r
}

// fail ends an attempt that has no response.
func (g *generator) fail(b *buyer, n *node, how Transport, why string) {
	r := g.newRecord(b, n)
	r.Transport, r.Why = how, why
	g.functions[b.Function].presumeCalls(&r)
	g.score(b, &r, nil)
	g.recorder.add(&r)
}

// judge fills in what a response says and what the oracle makes of it.
func (f *function) judge(b *buyer, resp *response, r *Record) {
	r.Status, r.RepeatedHeader = resp.status, resp.repeatedHeader
	r.RequestID, r.Instance, r.Snapshot = clip(resp.requestID), clip(resp.instance), clip(resp.snapshot)
	_, r.RetryAfter = parseCount(resp.retryAfter, 10)
	switch {
	case len(f.callees) > 0:
		f.judgeCaller(b, resp, r)
	case resp.status == http.StatusOK:
		f.judgeAnswer(b, resp.body, r)
	default:
		f.judgeError(resp, r)
	}
}

func (f *function) judgeAnswer(b *buyer, body []byte, r *Record) {
	answer, err := f.oracle.Check(b.request(), body)
	r.OrderID, r.MinVersion, r.MaxVersion = answer.OrderID, answer.MinVersion, answer.MaxVersion
	r.Verdict = Correct
	if err != nil {
		r.Verdict, r.Why = Incorrect, err.Error()
	}
}

func (f *function) judgeError(resp *response, r *Record) {
	if readProblem(resp, r); !r.Problem {
		r.Why = fmt.Sprintf("status %d with %.120q", resp.status, resp.body)
		unpaid := f.Payment > 0 && resp.status == http.StatusBadGateway && bytes.HasPrefix(resp.body, []byte("the payment failed: "))
		if r.Instance != "" && !unpaid {
			r.Verdict = Incorrect
		}
	}
}

func readProblem(resp *response, r *Record) {
	var problem struct {
		Status     int    `json:"status"`
		Code       string `json:"code"`
		MayHaveRun *bool  `json:"may_have_run"`
	}
	mediaType, _, _ := bytes.Cut(resp.contentType, []byte(";"))
	if string(mediaType) != "application/problem+json" || json.Unmarshal(resp.body, &problem) != nil {
		return
	}
	r.Code = clip(problem.Code)
	r.MayHaveRun = problem.MayHaveRun != nil && *problem.MayHaveRun
	r.Problem = problem.Status == resp.status && resp.status >= 400 && r.Code != "" && problem.MayHaveRun != nil
}

// clip bounds what a node can put in a record.
func clip[T string | []byte](text T) string { return string(text[:min(len(text), 200)]) }

// Outcome is how the attempt would be scored if it were its buyer's last,
// without regard to the deadline.
func (r *Record) Outcome() report.Outcome {
	switch {
	case r.Verdict == Correct:
		return report.Good
	case r.Verdict == Incorrect:
		return report.Wrong
	case r.Transport == TimedOut:
		return report.Unanswered
	case r.Status == http.StatusTooManyRequests:
		return report.Refused
	}
	return report.Failed
}

// maxErrorKinds keeps a summary small whatever codes the nodes invent.
const maxErrorKinds = 40

// errorKind says why an attempt got no correct answer.
func (r *Record) errorKind() string {
	switch call := r.failedCall(); {
	case r.Transport != Answered:
		return r.Transport.String()
	case r.Verdict == Incorrect:
		return "wrong answer"
	case call != nil:
		return call.errorKind() + " in a call of " + call.Function
	case !r.Problem:
		return "status " + strconv.Itoa(r.Status)
	}
	return r.Code
}

// countError returns the kind under which it counted the attempt.
func (g *generator) countError(r *Record) string {
	kind := r.errorKind()
	if len(g.summary.Errors) >= maxErrorKinds && g.summary.Errors[kind] == 0 {
		kind = "other"
	}
	g.summary.Errors[kind]++
	return kind
}

// mayHaveMetOutage is true of a request that was sent and got no response, or that was open when a pause was to end.
func (g *generator) mayHaveMetOutage(open scenario.Window, how Transport) bool {
	if how != Answered {
		return open.From != NotSent
	}
	return slices.ContainsFunc(g.job.Scenario.Events, func(e scenario.Event) bool {
		resumed := e.At + e.For
		return e.Do == scenario.Pause && e.For > 0 && open.From < resumed+report.Step && open.To >= resumed
	})
}

// score takes an attempt's end: the buyer tries again, or is counted.
func (g *generator) score(b *buyer, r *Record, resp *response) {
	g.summary.Attempts++
	g.summary.Tally.Lag.Add(b.lag)
	b.behind = b.behind || b.lag > report.MaxLag
	if b.visit != nil {
		g.goOn(b, r, resp)
		return
	}
	outcome, cause := r.Outcome(), "answered late"
	if outcome != report.Good {
		cause = g.countError(r)
	}
	f := g.functions[b.Function]
	if again := g.zero + r.Done + f.Traffic.Retry.After; outcome == report.Refused && b.attempt < f.Traffic.Retry.Max && again < g.end {
		b.attempt, b.due = b.attempt+1, again
		f.retries = append(f.retries, b)
		return
	}
	if b.browser != nil {
		g.browserScored(b.browser)
	}
	latency := r.Done - b.Due
	g.summary.Tally.Add(b.Function, b.Site, b.Due, latency, outcome)
	if outcome == report.Good {
		var called []report.DataRead
		for i, call := range r.Calls {
			called = append(called, report.DataRead{Function: f.tree[i].Function, Version: int(call.MinVersion)})
		}
		g.summary.Tally.AddVersion(b.Function, b.Site, b.Due, latency, int(r.MinVersion), called...)
	}
	if g.progress.Waiting--; outcome == report.Good && latency <= g.job.Scenario.Deadline {
		g.progress.Good++
		return
	}
	g.progress.Lost++
	loss := report.Loss{Function: b.Function, Node: r.Node, Cause: cause, SentLate: b.behind}
	open := scenario.Window{From: r.Sent, To: r.Done}
	if b.browser != nil && (r.Sent != NotSent || strings.HasPrefix(r.Why, errHandshake.Error())) {
		open.From = r.Due // its handshake was at the node too
	}
	if g.mayHaveMetOutage(open, r.Transport) {
		loss.Open = open
	}
	g.summary.Tally.AddLoss(b.Due, loss)
}
