package pool

import (
	"testing"
	"time"
)

func TestClonesWithASlowHookAreAllReplacedWithinTheLimit(t *testing.T) {
	const want = 12
	for start, mostAtOnce := range map[time.Duration]int{200 * time.Millisecond: 1, 8 * time.Second: want, 25 * time.Second: want} {
		var r Remixer
		var ready []time.Duration
		m := Mix{Outdated: want, Limit: 32, CostlyForks: true, StartTime: 100 * time.Millisecond}
		for now := time.Duration(0); m.Outdated > 0; now += 100 * time.Millisecond {
			for ; len(ready) > 0 && ready[0] <= now; ready = ready[1:] {
				m.Main.Open, m.StartTime = m.Main.Open+1, start
			}
			m.Main.Starting, m.Live = len(ready), len(ready)+m.Main.Open+m.Outdated
			change := r.Next(now, m, State{}, want)
			for range change.Main {
				ready = append(ready, now+start)
			}
			if m.Outdated += change.Outdated; now >= 40*time.Second || m.Outdated+m.Main.Open < want || len(ready) > mostAtOnce {
				t.Fatalf("with starts of %v, after %v: %+v", start, now, m)
			}
		}
	}
}
