package backoffice

import (
	"fmt"
	"testing"

	"github.com/forktree/forktree/internal/lab/load"
)

func TestLedger(t *testing.T) {
	confirmed, refused := load.Record{Verdict: load.Correct, OrderID: "a"}, load.Record{Problem: true}
	for _, c := range []struct {
		told    []load.Record
		entries []string
		want    string
	}{
		{[]load.Record{refused, confirmed}, []string{"a"}, "map[]"},
		{[]load.Record{{Transport: load.Broken}}, []string{"a"}, "map[]"},
		{[]load.Record{{Problem: true, MayHaveRun: true}}, nil, "map[]"},
		{[]load.Record{confirmed}, []string{"b", "a"}, "map[buyers had their charge doubled:1]"},
		{[]load.Record{confirmed}, []string{"b"}, "map[confirmed charges were lost:1]"},
		{[]load.Record{refused}, []string{"a"}, "map[charges were made for requests that were said not to have run:1]"},
	} {
		l := NewLedger()
		for _, r := range c.told {
			l.attempt(r, charges)
		}
		for _, order := range c.entries {
			provider := NewLedger() // each on another machine
			provider.enter(charges, "0", order)
			l.Merge(provider)
		}
		if got := fmt.Sprint(l.wrongs(charges)); got != c.want {
			t.Errorf("%+v with %v: got %s", c.told, c.entries, got)
		}
	}
}
