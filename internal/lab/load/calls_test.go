package load

import (
	"fmt"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/lab/scenario"
)

func TestAnAnswerIsJudgedWithItsCalls(t *testing.T) {
	s, err := scenario.Parse("x.yaml", []byte(`{fleet: {sites: [2]}, functions: [
{name: shop, heap_mb: 8, service_ms: 1, quota: 2, payment_ms: 1, calls: [pricing, seats], traffic: {rps: [[0, 1], [1, 1]]}},
{name: pricing, heap_mb: 8, service_ms: 1, quota: 2, calls: [rates]},
{name: seats, heap_mb: 8, service_ms: 1, quota: 2},
{name: rates, heap_mb: 8, service_ms: 1, quota: 2}]}`))
	if err != nil {
		t.Fatal(err)
	}
	functions, _ := newFunctions(s)
	b := &buyer{Arrival: scenario.Arrival{Key: 1<<63 + 1}}
	answer := func(function int) string {
		return string(functions[function].oracle.AppendAnswer(nil, b.request(), strings.Repeat("a", 32), 1))
	}
	calling := func(own string, replies ...string) string {
		return strings.TrimSuffix(own, "}") + `,"calls":[` + strings.Join(replies, ",") + "]}"
	}
	reply := func(status int, body string) string {
		return fmt.Sprintf(`{"status":%d,"instance":"i","body":%s}`, status, body)
	}
	problem := func(mayHaveRun bool) string {
		const format = `{"status":429,"content_type":"application/problem+json","body":{"status":429,"code":"busy","may_have_run":%t}}`
		return fmt.Sprintf(format, mayHaveRun)
	}
	const failure = `{"error":"a call failed"}`
	const allUnseen = "/0 unseen, /0/0 unseen, /1 unseen"
	pricing, seats := reply(200, calling(answer(1), reply(200, answer(3)))), reply(200, answer(2))
	for name, c := range map[string]struct {
		status              int
		body, ending, calls string
	}{
		"all correct": {200, calling(answer(0), pricing, seats) + "\n", "correct", "/0 correct, /0/0 correct, /1 correct"},
		"another function's answer, two calls deep": {
			200, calling(answer(0), reply(200, calling(answer(1), seats)), seats), "wrong answer", "/0 wrong answer, /0/0 wrong answer, /1 correct",
		},
		"its own part is wrong": {200, calling(answer(1), pricing, seats), "wrong answer", "/0 correct, /0/0 correct, /1 correct"},
		"no calls":              {200, answer(0), "wrong answer", allUnseen},
		"a call left out":       {200, calling(answer(0), pricing), "wrong answer", allUnseen},
		"a call too many":       {200, calling(answer(0), pricing, seats, seats), "wrong answer", allUnseen},
		"a failure ignored":     {200, calling(answer(0), pricing, problem(false)), "wrong answer", allUnseen},
		"a failure made up":     {502, calling(failure, pricing), "wrong answer", allUnseen},
		"a callee's own error":  {502, calling(failure, pricing, reply(500, `"oops"`)), "wrong answer", "/0 correct, /0/0 correct, /1 wrong answer"},
		"a refused call":        {502, calling(failure, problem(false)), "busy in a call of pricing", "/0 busy"},
		"one that may have run": {502, calling(failure, problem(true)), "busy in a call of pricing", "/0 busy, /0/0 unseen"},
		"a broken call":         {502, calling(failure, `{"status":0,"body":"reset"}`), "broken in a call of pricing", "/0 broken, /0/0 unseen"},
		"a deeper refusal": {
			502, calling(failure, reply(502, calling(failure, problem(false)))), "busy in a call of rates", "/0 status 502, /0/0 busy",
		},
		"a failed payment": {502, "the payment failed: no", "status 502", allUnseen},
	} {
		ending := func(r Record) string {
			if r.Verdict == Correct {
				return "correct"
			}
			return r.errorKind()
		}
		var r Record
		functions[0].judge(b, &response{status: c.status, instance: []byte("i"), body: []byte(c.body)}, &r)
		var calls []string
		for _, call := range r.Calls {
			calls = append(calls, call.Path+" "+ending(call))
		}
		if ending(r) != c.ending || strings.Join(calls, ", ") != c.calls {
			t.Errorf("%s: it ended as %s (%s), with calls %q", name, ending(r), r.Why, calls)
		}
	}
}
