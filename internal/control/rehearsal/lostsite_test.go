package rehearsal

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestTheQuotaThatOutlivesASiteFollowsTheMeasuredHold(t *testing.T) {
	report := func(sites ...string) *Report {
		var h History
		for second := range uint64(3) {
			var readings []Reading
			for i, site := range sites {
				each := Counters{Entered: 250 * second, Answered: 250 * second}
				readings = append(readings, Reading{Node: string(rune('a' + i)), Site: site, Room: 64, Functions: map[string]FunctionReading{
					"shop":    {Quota: 20, Ready: 2, Hold: 8 * time.Millisecond, Calls: []string{"pricing"}, Counters: each},
					"pricing": {Quota: 15, Ready: 3, Hold: 12 * time.Millisecond, Counters: each},
				}})
			}
			h.Add(time.Duration(second)*time.Second, readings, 0)
		}
		return Build(Run{Evidence: Evidence{Function: "shop", Tally: new(Tally), Moments: h.Moments}})
	}
	r := report("s0", "s1", "s2", "s3")
	if want := map[string]int{"shop": 14, "pricing": 19}; !maps.Equal(r.QuotaForLostSite, want) {
		t.Errorf("the quotas are %v, want %v", r.QuotaForLostSite, want)
	}
	if !slices.Contains(r.Notes, "pricing's 1,000 requests a second each held an instance for 12 ms. To outlive site s0: `forktree set pricing --quota 19`.") {
		t.Errorf("the notes are %q", r.Notes)
	}
	if r := report("s0", "s0"); r.QuotaForLostSite != nil {
		t.Errorf("with one site the quotas are %v", r.QuotaForLostSite)
	}
}
