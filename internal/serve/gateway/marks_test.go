package gateway

import (
	"testing"

	"github.com/forktree/forktree/internal/runtime/calls"
)

func TestACallShowsWhetherItsWorkIsReal(t *testing.T) {
	const id, trace = "0123456789abcdef-7", "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"
	ours, theirs := Passes{Key: []byte("ours")}, Passes{Key: []byte("theirs")}
	markedID, markedTrace := []byte(ours.markID(id)), ours.markTrace([]byte(trace))
	for name, c := range map[string]struct {
		clues  calls.Clues
		copied [][]byte
		want   calls.Proof
	}{
		"nothing":                        {},
		"a copied mark":                  {calls.Clues{ContextOf: []byte(id)}, [][]byte{[]byte("1")}, calls.Rehearsed},
		"a copy of no mark":              {calls.Clues{ContextOf: markedID}, [][]byte{[]byte("undefined")}, calls.Real},
		"a queued order's id":            {calls.Clues{RequestID: markedID, ContextOf: []byte(id)}, nil, calls.Rehearsed},
		"a queued order's trace":         {calls.Clues{Traceparent: markedTrace, ContextOf: []byte(id)}, nil, calls.InRehearsal},
		"a real order in a marked trace": {calls.Clues{RequestID: []byte(id), Traceparent: markedTrace}, nil, calls.Real},
		"another cluster's":              {clues: calls.Clues{RequestID: []byte(theirs.markID(id)), Traceparent: theirs.markTrace([]byte(trace))}},
	} {
		if got := ours.proofOf(c.clues, c.copied); got != c.want {
			t.Errorf("%s proves %d, not %d", name, got, c.want)
		}
	}
}
