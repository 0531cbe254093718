package route

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestACallLeavesItsSiteOnlyForAShorterWait(t *testing.T) {
	const ms = time.Millisecond
	far := []Site{{Nodes: []string{"far"}, Weight: 1, RoundTrip: 50 * ms}}
	for _, c := range []struct {
		table        Table
		wait         time.Duration
		client, call Verdict
	}{
		{Table{Sites: far, Export: 1}, 20 * ms, Forward, Queue},
		{Table{Sites: far, Export: 1}, 100 * ms, Forward, Forward},
	} {
		r := New("here", 0, rand.New(rand.NewPCG(1, 2)), func(string) bool { return true })
		r.SetTable(0, &c.table, func(string) {})
		for isCall, want := range map[bool]Verdict{false: c.client, true: c.call} {
			if got := r.Choose(0, Question{Call: isCall, Budget: 250 * ms, Wait: c.wait, Service: 4 * ms}).Verdict; got != want {
				t.Errorf("behind a wait of %v, call %t: verdict %d, want %d", c.wait, isCall, got, want)
			}
		}
	}
}
