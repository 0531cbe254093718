package renewal

import (
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/calendar"
)

var noon = time.Date(2027, 3, 1, 12, 0, 0, 0, time.UTC)

// renewals plays two hours in which every renewal succeeds, and returns when each began.
func renewals(maxAge time.Duration, sales ...calendar.Window) (began []time.Duration) {
	s := Snapshot{Started: noon, Took: 20 * time.Second, MaxAge: maxAge}
	for at := time.Duration(0); at < 2*time.Hour; at += time.Second {
		if s.Due(noon.Add(at), sales) != "" {
			s.Started = noon.Add(at)
			began = append(began, at)
		}
	}
	return began
}

func saleAt(opening, stage time.Duration) calendar.Window {
	return calendar.Window{ID: "w", Start: noon.Add(opening), End: noon.Add(opening + 10*time.Minute), Stage: stage}
}

func TestRenewalsComeAtHalfTheAgeAndOnceAheadOfASale(t *testing.T) {
	const minute, second = time.Minute, time.Second
	for name, c := range map[string]struct{ got, want []time.Duration }{
		"no bound":            {renewals(0, saleAt(time.Hour, 10*minute)), nil},
		"no sale":             {renewals(time.Hour), []time.Duration{30 * minute, 60 * minute, 90 * minute}},
		"before staging":      {renewals(24*time.Hour, saleAt(time.Hour, 10*minute)), []time.Duration{49*minute + 10*second}},
		"no staging":          {renewals(24*time.Hour, saleAt(time.Hour, 0)), []time.Duration{59 * minute}},
		"a sale too soon":     {renewals(24*time.Hour, saleAt(40*second, 10*minute)), nil},
		"a fresh deploy":      {renewals(24*time.Hour, saleAt(5*minute, 10*minute)), nil},
		"staging for a while": {renewals(2*time.Hour, saleAt(time.Hour, 5*time.Hour)), []time.Duration{29*minute + 10*second, 89*minute + 10*second}},
	} {
		if !slices.Equal(c.got, c.want) {
			t.Errorf("%s: renewals began at %v, and not at %v", name, c.got, c.want)
		}
	}
}

func TestRenewalIsOverdueOnlyOnceItHasHadItsTime(t *testing.T) {
	s := Snapshot{Started: noon, Took: time.Minute, MaxAge: time.Hour}
	if s.Overdue(noon.Add(46*time.Minute)) || !s.Overdue(noon.Add(48*time.Minute)) || (Snapshot{}).Overdue(noon) {
		t.Error("a renewal of a minute is overdue at the wrong time")
	}
}

func TestFailedRenewalGetsSeveralTriesBeforeTheSnapshotExpires(t *testing.T) {
	for _, maxAge := range []time.Duration{20 * time.Second, 10 * time.Minute, time.Hour, 240 * time.Hour} {
		tries := 0
		for at, pause := maxAge/2, time.Duration(0); at < maxAge; at += pause {
			tries, pause = tries+1, Pause(pause, maxAge)
			if pause < shortestPause || pause > longestPause {
				t.Fatalf("a pause of %v", pause)
			}
		}
		if tries < 4 {
			t.Errorf("with a max_age of %v there are %d tries", maxAge, tries)
		}
	}
}
