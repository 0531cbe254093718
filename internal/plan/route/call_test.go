package route

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/chain"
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
		for depth, want := range []Verdict{c.client, c.call} {
			rank := chain.Terms{Depth: depth}.RankAt(0)
			if got := r.choose(0, Question{Rank: rank, Budget: 250 * ms, Prospect: Prospect{Wait: c.wait, Service: 4 * ms}}).Verdict; got != want {
				t.Errorf("behind a wait of %v, at depth %d: verdict %d, want %d", c.wait, depth, got, want)
			}
		}
	}
}
