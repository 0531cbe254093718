package instances

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/plan/pool"
)

func TestAnInstanceIsHandedWhatItWillSoonBegin(t *testing.T) {
	for _, c := range []struct {
		name         string
		service      time.Duration
		queued, want int
		ranked, slow bool
	}{
		{name: "a short queue", service: time.Millisecond, queued: 2, want: 1},
		{name: "half of a longer one", service: time.Millisecond, queued: 6, want: 3},
		{name: "the bound", service: time.Millisecond, queued: 50, want: pool.MostFollowers},
		{name: "slower requests", service: 7 * time.Millisecond, queued: 50, want: 2},
		{name: "slow ones", service: 30 * time.Millisecond, queued: 50, want: 0},
		{name: "some pass others", service: time.Millisecond, queued: 50, ranked: true, want: 1},
		{name: "one has run for long", service: time.Millisecond, queued: 50, slow: true, want: 1},
	} {
		p, in := poolOfOne(1)
		for range 100 {
			p.Sizer.Served(c.service, true)
		}
		p.TakeIdle()
		var granted []string
		for range c.queued {
			p.Enqueue(&Waiter{Request: namedRequest{"buyer", &granted}})
		}
		first := &Waiter{Request: namedRequest{"first", &granted}}
		if c.ranked {
			first.Rank = chain.Terms{Priority: 1}.RankAt(0)
		}
		p.Enqueue(first)
		if c.slow {
			p.running = []running{{on: in, since: p.host.Now() - 2*pool.SlowRequest}}
		}
		p.Release(in)
		p.running = nil
		if got := in.Busy - in.Lanes; got != c.want || p.Queued() != c.queued {
			t.Errorf("%s: %d follow, want %d; %d count as queued, want %d", c.name, got, c.want, p.Queued(), c.queued)
		}
		for in.Busy > 0 {
			p.Release(in)
		}
		if len(granted) != c.queued+1 || p.Counts() != (Counts{}) {
			t.Errorf("%s: %d were served, and then the books have %+v", c.name, len(granted), p.Counts())
		}
	}
}
