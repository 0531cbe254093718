package preflight

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/internal/manifest"
)

func TestRolesAndSchedulesOfLoops(t *testing.T) {
	const day = 24 * time.Hour
	random, backOff := rand.New(rand.NewPCG(1, 2)), time.Second
	upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
	for _, c := range []struct {
		name    string
		kind    hostcall.SightingKind
		due     func(now time.Duration) time.Duration
		role    hostcall.Role
		refused bool
	}{
		{"main.sleeps", hostcall.Rested, func(now time.Duration) time.Duration { return now + day }, hostcall.Interval, false},
		{"main.sleepsAbout", hostcall.Rested, func(now time.Duration) time.Duration { return now + 6*time.Hour + upTo(time.Hour) }, hostcall.Interval, false},
		{"main.backsOff", hostcall.Rested, func(now time.Duration) time.Duration { backOff = min(2*backOff, 6*time.Hour); return now + backOff }, hostcall.Interval, false},
		{"main.jitters", hostcall.Paused, func(now time.Duration) time.Duration { return now + upTo(time.Minute) }, hostcall.Pause, false},
		{"main.eachSecond", hostcall.Rested, func(now time.Duration) time.Duration { return now.Truncate(time.Second) + time.Second }, 0, false},
		{"main.nextCentury", hostcall.Rested, func(time.Duration) time.Duration { return 36500 * day }, 0, false},
		{"main.eachMinute", hostcall.Rested, func(now time.Duration) time.Duration { return now.Truncate(time.Minute) + time.Minute }, 0, true},
		{"main.aboutMidnight", hostcall.Rested, func(now time.Duration) time.Duration { return now.Truncate(day) + day + upTo(time.Minute) }, 0, true},
		{"github.com/robfig/cron/v3.(*Cron).run", hostcall.Rested, func(now time.Duration) time.Duration { return now.Truncate(time.Second) + time.Second }, 0, true},
	} {
		var rounds [][]hostcall.Sighting
		for now := day; len(rounds) < 64; now += 400*day + upTo(day) {
			due := c.due(now)
			line := hostcall.AppendSighting(nil, hostcall.Sighting{Place: 7, Kind: c.kind, Delay: due - now, Due: due, Name: c.name})
			rounds = append(rounds, hostcall.ParseSightings(line))
		}
		role, refusal := RolesOf(rounds)[7], CheckSchedules(manifest.NewCloned("shop"), rounds)
		if role != c.role || (refusal != nil) != c.refused {
			t.Errorf("%s: the role is %d, and the refusal %v", c.name, role, refusal)
		}
		if refusal != nil && CheckSchedules(withLine(t, refusal.Error(), "repeating_jobs"), rounds) != nil {
			t.Errorf("%s: it was still refused with the line from %v", c.name, refusal)
		}
	}
}
