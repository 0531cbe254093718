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

func TestACallLeavesAFullNodeForAnyClearlyShorterWait(t *testing.T) {
	const ms = time.Millisecond
	rank := chain.Terms{Depth: 1}.RankAt(0)
	for _, c := range []struct {
		there, age time.Duration
		want       Verdict
	}{{40 * ms, 0, Forward}, {60 * ms, 0, Queue}, {60 * ms, 60 * ms, Forward}} {
		r, there, q := onePeer(), queue{peer.node, rank}, fullFor(time.Second, 60*ms)
		r.sent(there)
		r.replied(0, there, c.there)
		q.Rank = rank
		if got := r.choose(c.age, q).Verdict; got != c.want {
			t.Errorf("with 60ms here, and %v there %v ago: the verdict is %v, want %v", c.there, c.age, got, c.want)
		}
	}
}
