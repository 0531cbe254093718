package pool

import (
	"cmp"
	"testing"
	"time"
)

func TestOnlyANodesLastInstanceStaysAndNotForEver(t *testing.T) {
	const quick = 50 * time.Millisecond
	for name, c := range map[string]struct {
		mix  Mix
		ends time.Duration
	}{
		"last replica":     {Mix{Outdated: 1, Cold: true, Stay: true}, coldNotice + stayPatience + 2*time.Second},
		"not needed":       {Mix{Outdated: 1, Cold: true}, coldNotice},
		"one of two":       {Mix{Outdated: 2, Cold: true, Stay: true}, coldNotice},
		"has a successor":  {Mix{Outdated: 1, Main: Group{Open: 1}, Cold: true, Stay: true}, coldNotice},
		"clone":            {Mix{Outdated: 1, Stay: true}, coldNotice + stayPatience + 2*time.Second},
		"many clones":      {Mix{Outdated: 4, CostlyForks: true, StartTime: 6 * quick}, notice},
		"many slow clones": {Mix{Outdated: 4, CostlyForks: true}, coldNotice},
		"few clones":       {Mix{Outdated: 3, CostlyForks: true, StartTime: 6 * quick}, coldNotice},
		"quick clone":      {Mix{Outdated: 1, StartTime: quick}, notice},
		"last quick clone": {Mix{Outdated: 1, StartTime: quick, Stay: true}, notice + stayPatience + 2*quick},
		"two quick clones": {Mix{Outdated: 2, StartTime: quick, Stay: true}, notice},
	} {
		m := c.mix
		m.Live = m.Outdated + m.Main.Open
		m.Limit, m.StartTime = m.Live, cmp.Or(m.StartTime, time.Second)
		var r Remixer
		var now time.Duration
		for now < time.Minute && r.Next(now, m, State{}, m.Live) != (Change{Outdated: -1}) {
			now += 100 * time.Millisecond
		}
		if now != c.ends {
			t.Errorf("%s: it ends after %v, want %v", name, now, c.ends)
		}
	}
}
