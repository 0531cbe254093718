package check

import (
	"testing"

	"github.com/forktree/forktree/internal/lab/load"
)

func TestCallsAreHeldToOneResponse(t *testing.T) {
	// calling adds a request to f at second 50, whose call of g ended so, and says how often g ran.
	calling := func(r *run, call load.Record, executions int64) {
		r.Config.Functions, r.Executions["g"] = append(r.Config.Functions, Function{Name: "g"}), executions
		call.Function = "g"
		buyer := load.Record{Function: "f", Node: "a0", Status: 502, RequestID: "r9", Instance: "i3", Snapshot: "bb", Calls: []load.Record{call}}
		r.attempts = append(r.attempts, attemptsOf(at(50), buyer)...)
	}
	unseen, broken := load.Record{Transport: load.Unseen}, load.Record{Transport: load.Broken}
	refused := load.Record{Status: 429, RequestID: "r10", Problem: true, Code: "overloaded", RetryAfter: true}
	testVariants(t, OneResponse, []variant{
		{"an unseen call ran", "", func(r *run) { calling(r, unseen, 1) }},
		{"it ran twice", "g ran 2 times", func(r *run) { calling(r, unseen, 2) }},
		{"a call was refused", "", func(r *run) { calling(r, refused, 0) }},
		{"it ran all the same", "g ran 1 times", func(r *run) { calling(r, refused, 1) }},
		{"a call got no response", "sent to a caller's node", func(r *run) { calling(r, broken, 0) }},
		{"a pause explains that", "", func(r *run) {
			calling(r, broken, 0)
			r.fault(Pause, "b0", 49, 51)
		}},
	})
}
