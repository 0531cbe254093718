package load

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/forktree/forktree/internal/lab/oracle"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// judgeCaller is judge for a function that calls others. Its answer is correct only if theirs are.
func (f *function) judgeCaller(b *buyer, resp *response, r *Record) {
	own, replies, err := oracle.SplitCalls(resp.body)
	failed := resp.status == http.StatusBadGateway && string(own) == oracle.CallFailed
	if resp.status != http.StatusOK && !failed {
		f.judgeError(resp, r)
		f.presumeCalls(r)
		return
	}
	if err == nil {
		err = f.checkTurns(replies, failed)
	}
	if err != nil {
		r.Verdict, r.Why = Incorrect, err.Error()
		f.presumeCalls(r)
		return
	}
	if !failed {
		f.judgeAnswer(b, own, r)
	}
	for n, reply := range replies {
		callee := f.callees[n]
		call := r.call(callee.Name, scenario.CallPath(r.Path, n))
		callee.judgeReply(b, reply, &call)
		if call.Verdict == Incorrect {
			r.Verdict, r.Why = Incorrect, fmt.Sprintf("its call of %s: %s", callee.Name, call.Why)
		}
		deeper := call.Calls
		call.Calls = nil
		r.Calls = append(append(r.Calls, call), deeper...)
	}
}

// checkTurns checks that calls were made until all had succeeded, or one had failed.
func (f *function) checkTurns(replies []oracle.Reply, failed bool) error {
	bad := slices.IndexFunc(replies, func(r oracle.Reply) bool { return r.Status != http.StatusOK })
	switch {
	case failed != (bad >= 0):
		return errors.New("the answer's status disagrees with those of its calls")
	case len(replies) > len(f.callees), failed && bad != len(replies)-1, !failed && len(replies) < len(f.callees):
		return fmt.Errorf("the answer lists %d calls, of %d", len(replies), len(f.callees))
	}
	return nil
}

func (f *function) judgeReply(b *buyer, reply oracle.Reply, r *Record) {
	if reply.Status == 0 {
		r.Transport, r.Why = Broken, clip([]byte(reply.Body))
		f.presumeCalls(r)
		return
	}
	f.judge(b, &response{
		status: reply.Status, requestID: []byte(reply.RequestID), instance: []byte(reply.Instance), snapshot: []byte(reply.Snapshot),
		contentType: []byte(reply.ContentType), retryAfter: []byte(reply.RetryAfter), body: reply.Body,
	}, r)
}

// presumeCalls is for an attempt that ended with no list of calls. If it may have run, so may each of them.
func (f *function) presumeCalls(r *Record) {
	if !r.CouldHaveRun() {
		return
	}
	for _, c := range f.tree {
		call := r.call(c.Name, r.Path+c.Path)
		call.Transport = Unseen
		r.Calls = append(r.Calls, call)
	}
}

// call begins the record of a call that r led to.
func (r *Record) call(function, path string) Record {
	return Record{Buyer: r.Buyer, Attempt: r.Attempt, Due: r.Due, Sent: r.Sent, Done: r.Done, Key: r.Key, Function: function, Path: path}
}

// failedCall returns the deepest call that is known to have failed, or nil.
func (r *Record) failedCall() *Record {
	for i, call := range slices.Backward(r.Calls) {
		if call.Transport != Unseen && call.Verdict != Correct {
			return &r.Calls[i]
		}
	}
	return nil
}
