package check

import (
	"net/http"
	"slices"
	"time"
)

// Outcome is how an attempt ended.
type Outcome string

// The outcomes of an attempt.
const (
	NotSent  Outcome = "not sent"          // no connection could be made
	Answered Outcome = "answered"          // a whole HTTP response came, whatever its status
	Broken   Outcome = "broken connection" // before a whole response
	Silent   Outcome = "silence"           // until the client gave up
	Garbled  Outcome = "something that is not HTTP"
	Unseen   Outcome = "unseen" // a call that may have been made, by a request whose answer is lost
)

// CallersNode is the Node of a call between functions. It enters where its caller runs, which a client cannot tell.
const CallersNode = "a caller's node"

// Attempt is one request and what came back.
type Attempt struct {
	Function    string
	Node        string // where it entered
	Sent, Ended time.Time
	Outcome     Outcome
	Detail      string // of silence: how far the request got

	Status                        int
	RequestID, Instance, Snapshot string // the Forktree- headers
	RetryAfter                    bool   // the header was there
	Surplus                       bool   // more followed the response, or a Forktree- header came twice

	// Of a platform error: its code, empty unless the body is problem+json.
	Code       string
	MayHaveRun bool

	// Of an instance's answer.
	OrderID  string
	Versions []uint64 // the data versions that its lookups read; repeats may be left out
	Wrong    string   // the oracle's objection; empty if it is right

	// Of a stream, which counts as Answered once its head has come.
	Unfinished bool // it lacks some of what its function would have sent
	Aborted    bool // it ended in an error, which is an explicit one
}

// unansweredGrain groups unanswered requests, so that a dead node's thousands
// take little room. It is also how far a fault's excuse can stretch by mistake.
const unansweredGrain = 20 * time.Millisecond

// traffic checks each attempt alone, and keeps what must be compared later.
type traffic struct {
	found            Findings
	served           map[Served]Served // keyed without Answers and First
	instances        map[Instance]bool
	unanswered       map[Unanswered]Unanswered // keyed by rounded times
	mayHaveRun       map[string]int64
	requests, orders idSet
}

func newTraffic() *traffic {
	return &traffic{
		served:     map[Served]Served{},
		instances:  map[Instance]bool{},
		unanswered: map[Unanswered]Unanswered{},
		mayHaveRun: map[string]int64{},
	}
}

func (t *traffic) add(a Attempt) {
	if a.Outcome == NotSent {
		return
	}
	if a.Outcome == Unseen {
		t.mayHaveRun[a.Function]++
		return
	}
	if a.Outcome != Answered {
		t.addUnanswered(a)
		return
	}
	fromInstance := a.Instance != "" || a.Snapshot != ""
	if a.RequestID != "" {
		t.requests.add(a.RequestID)
	}
	if flaw := responseFlaw(a, fromInstance); flaw != "" {
		t.found.add(OneResponse, 1, "%s answered request %q with status %d at %s, %s", a.Node, a.RequestID, a.Status, clock(a.Ended), flaw)
	}
	if fromInstance || a.MayHaveRun {
		t.mayHaveRun[a.Function]++
	}
	if fromInstance {
		t.addAnswer(a)
	}
}

func responseFlaw(a Attempt, fromInstance bool) string {
	switch {
	case a.RequestID == "":
		return "without a Forktree-Request-Id"
	case a.Surplus:
		return "and with more than one response's worth"
	case a.Unfinished && !a.Aborted:
		return "and ended its stream cleanly before the function had"
	case fromInstance:
		return ""
	case a.Status < 400 || a.Code == "":
		return "which is neither an instance's answer nor problem+json with a code"
	case a.Status == http.StatusTooManyRequests && !a.RetryAfter:
		return "without Retry-After"
	}
	return ""
}

func (t *traffic) addAnswer(a Attempt) {
	mixed := slices.ContainsFunc(a.Versions, func(v uint64) bool { return v != a.Versions[0] })
	switch {
	case a.Instance == "" || a.Snapshot == "":
		t.found.add(OneSnapshot, 1, "the answer to request %s names instance %q and snapshot %q; it needs both", a.RequestID, a.Instance, a.Snapshot)
		return
	case mixed:
		t.found.add(OneSnapshot, 1, "instance %s of snapshot %s read data versions %v for request %s at %s",
			a.Instance, short(a.Snapshot), slices.Compact(slices.Clone(a.Versions)), a.RequestID, clock(a.Ended))
	case a.Wrong != "":
		t.found.add(OneSnapshot, 1, "instance %s of snapshot %s answered request %s wrongly at %s: %s",
			a.Instance, short(a.Snapshot), a.RequestID, clock(a.Ended), a.Wrong)
	}
	if a.OrderID != "" {
		t.orders.add(a.OrderID)
	}
	t.instances[Instance{a.Instance, a.Snapshot}] = true

	key := Served{Function: a.Function, Snapshot: a.Snapshot}
	if len(a.Versions) > 0 && !mixed && a.Wrong == "" {
		key.Version, key.HasVersion = a.Versions[0], true
	}
	s, seen := t.served[key]
	if !seen {
		s = key
	}
	if !seen || a.Ended.Before(s.First) {
		s.First = a.Ended
	}
	s.Answers++
	t.served[key] = s
}

func (t *traffic) addUnanswered(a Attempt) {
	t.mayHaveRun[a.Function]++
	key := Unanswered{Node: a.Node, Outcome: a.Outcome, Sent: a.Sent.Truncate(unansweredGrain), Ended: a.Ended.Truncate(unansweredGrain)}
	group, seen := t.unanswered[key]
	if !seen {
		group = Unanswered{Node: a.Node, Outcome: a.Outcome, Sent: a.Sent, Ended: a.Ended, Detail: a.Detail}
	}
	if a.Sent.Before(group.Sent) {
		group.Sent = a.Sent
	}
	if a.Ended.After(group.Ended) {
		group.Ended = a.Ended
	}
	group.Requests++
	t.unanswered[key] = group
}

func (t *traffic) finish(h *History) {
	var err error
	if h.RequestIDs, err = t.requests.finish(t.found.repeatedRequestID); err != nil {
		h.Unchecked = append(h.Unchecked, "that request ids are unique: "+err.Error())
	}
	if h.OrderIDs, err = t.orders.finish(t.found.repeatedOrderID); err != nil {
		h.Unchecked = append(h.Unchecked, "that order ids are unique: "+err.Error())
	}
	h.Found.merge(t.found)
	h.MayHaveRun = t.mayHaveRun
	for _, s := range t.served {
		h.Served = append(h.Served, s)
	}
	for instance := range t.instances {
		h.Instances = append(h.Instances, instance)
	}
	for _, group := range t.unanswered {
		h.Unanswered = append(h.Unanswered, group)
	}
	slices.SortFunc(h.Served, func(a, b Served) int { return a.First.Compare(b.First) })
	slices.SortFunc(h.Unanswered, func(a, b Unanswered) int { return a.Sent.Compare(b.Sent) })
}
