package renewal

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/calendar"
)

func TestRenewalWaitsOutAPeakOnlyAsFarAsItsAgeAllows(t *testing.T) {
	const minute = time.Minute
	for name, c := range map[string]struct {
		maxAge, took, waitsUntil time.Duration
		sales                    []calendar.Window
	}{
		"a long age":      {time.Hour, 20 * time.Second, 45 * minute, nil},
		"a slow start":    {time.Hour, 5 * minute, 39 * minute, nil},
		"a short age":     {2 * minute, time.Second, minute, nil},
		"ahead of a sale": {time.Hour, 25 * time.Second, 39 * minute, []calendar.Window{saleAt(50*minute, 10*minute)}},
	} {
		s, at := Snapshot{Started: noon, Took: c.took, MaxAge: c.maxAge}, c.maxAge/2
		for s.CanWait(noon.Add(at), c.sales) {
			at += time.Second
		}
		if at != c.waitsUntil || s.Overdue(noon.Add(at)) {
			t.Errorf("%s: it waits until %v, want %v and not to be overdue then", name, at, c.waitsUntil)
		}
	}
}

func TestPeakIsASaleOrMuchOfAQuotaOrOfTheFleet(t *testing.T) {
	for name, c := range map[string]struct {
		loads []Load
		want  bool
	}{
		"trickles":       {[]Load{{Busy: 1, Quota: 1}, {Busy: 5, Quota: 64}}, false},
		"a full quota":   {[]Load{{Busy: 6, Quota: 8}}, true},
		"a busy fleet":   {[]Load{{Busy: 20, Quota: 64}, {Busy: 20, Quota: 64}}, true},
		"an open sale":   {[]Load{{Quota: 64, Sales: []calendar.Window{saleAt(0, 0)}}}, true},
		"a sale to come": {[]Load{{Quota: 64, Sales: []calendar.Window{saleAt(time.Hour, 0)}}}, false},
	} {
		if got := AtPeak(noon, c.loads, 100); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
