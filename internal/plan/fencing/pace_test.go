package fencing

import (
	"testing"
	"time"
)

func TestPace(t *testing.T) {
	const ms = time.Millisecond
	whole, short := Supply{Minted: 8, Quota: 8, Held: 8, Room: 8, Wanted: 8}, Supply{Minted: 8, Quota: 8, Held: 5, Room: 8, Wanted: 8}
	var pace Pace
	for _, look := range []struct {
		why       string
		at        time.Duration
		supply    Supply
		reporting int
		want      Step
		fails     bool
	}{
		{why: "nothing is missing", supply: whole, reporting: 9, want: Whole},
		{why: "rights change hands", at: 300 * ms, supply: short, reporting: 9, want: Wait},
		{why: "they have taken too long", at: 500 * ms, supply: short, reporting: 9, want: Probe},
		{why: "nodes go just after that round", at: 600 * ms, supply: short, reporting: 6, want: Sweep, fails: true},
		{why: "etcd had no leader", at: 700 * ms, supply: short, reporting: 6, want: Sweep},
		{why: "rounds keep their distance", at: 800 * ms, supply: short, reporting: 6, want: Wait},
		{why: "a node that flaps causes no second sweep", at: 900 * ms, supply: short, reporting: 5, want: Probe},
		{why: "one that stays away does", at: 2700 * ms, supply: short, reporting: 5, want: Sweep},
		{why: "their rights are back", at: 9000 * ms, supply: whole, reporting: 5, want: Whole},
		{why: "the same nodes are still away", at: 9100 * ms, supply: short, reporting: 5, want: Wait},
	} {
		reach := func() Reach { return Reach{Reporting: look.reporting, Members: 9} }
		if got := pace.Look(time.Hour+look.at, map[string]Supply{"f": look.supply}, reach); got != look.want {
			t.Errorf("%s: the step is %d, want %d", look.why, got, look.want)
		}
		if look.fails {
			pace.Failed()
		}
	}
}
