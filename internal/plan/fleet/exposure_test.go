package fleet

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/demand"
)

type noHolds struct{}

func (noHolds) Current(time.Duration, string) plan.Hold { return plan.Hold{} }

// selling is a site of four nodes that runs as many instances as it has rights, with so many of them busy.
func selling(busy float64, rights int) plan.SiteSummary {
	const service = 10 * time.Millisecond
	rate := busy / service.Seconds()
	return plan.SiteSummary{
		Function: "f", Copy: plan.Whole, Entry: demand.Trend{Once: rate, Twice: rate}, Service: service, CalmService: service,
		Want: int(busy), Ready: rights, Live: rights, Rights: rights, Room: 64, Useful: 64, Spendable: 64, Covered: 64, Users: 4,
		Short: []string{"a node"},
	}
}

func planSites(calls []string, sites ...plan.SiteSummary) (plans []plan.SitePlan) {
	return planFunction(&plan.Function{Name: "f", Calls: calls}, sites...)
}

func planFunction(fn *plan.Function, sites ...plan.SiteSummary) (plans []plan.SitePlan) {
	in, siteOf := Input{View: plan.View{Now: time.Hour, Functions: []*plan.Function{fn}, Holds: noHolds{}}}, map[string]string{}
	for i, s := range sites {
		fn.Quota, fn.Minted, siteOf[fmt.Sprint(i)] = fn.Quota+s.Rights, fn.Minted+s.Rights, fmt.Sprint(i)
		in.Sites = append(in.Sites, &Site{Name: fmt.Sprint(i), Report: &plan.SiteReport{Nodes: 4, Functions: []plan.SiteSummary{s}}})
	}
	in.Fleet, in.Map = plan.NewFleet(siteOf), NewMap(in.Sites)
	for _, site := range New(plan.Default{}).Step(in) {
		plans = append(plans, site[0])
	}
	return plans
}

var callsAnother = []string{"g"}

func TestAChainOfCallsRunsInstancesForALostSitesBuyers(t *testing.T) {
	sites := []plan.SiteSummary{selling(12, 20), selling(6, 20), selling(3, 20)}
	for i, want := range []float64{3, 6, 6} {
		if got := planSites(callsAnother, sites...)[i].Reserve; math.Abs(got-want) > 1e-6 {
			t.Errorf("site %d keeps %v in reserve, want %v", i, got, want)
		}
		if got := planSites(nil, sites...)[i].Reserve; got != 0 {
			t.Errorf("site %d keeps %v in reserve for a function with no calls", i, got)
		}
	}
}

func TestASlowMomentMovesNoRightsOfAChain(t *testing.T) {
	greedy, roomy, sluggish := selling(10, 12), selling(5, 12), selling(5, 12)
	greedy.Want, roomy.Live, sluggish.Sluggish = 24, 6, 2
	for name, other := range map[string]plan.SiteSummary{"spare": roomy, "sluggish nodes'": sluggish} {
		if gift := planSites(callsAnother, greedy, other)[1].Give; len(gift) > 0 {
			t.Errorf("a chain's %s rights go to the busiest site: %v", name, gift)
		}
		if gift := planSites(nil, greedy, other)[1].Give; len(gift) == 0 {
			t.Errorf("the %s rights of a function with no calls stay, though another site wants them", name)
		}
	}
}

func TestSlowNodesGiveUpRightsThoughTheyHaveLastingStreams(t *testing.T) {
	greedy, sluggish := selling(10, 12), selling(5, 12)
	greedy.Want, sluggish.Sluggish, sluggish.Tied = 24, 2, true
	if gift := planSites(nil, greedy, sluggish)[1].Give; len(gift) == 0 {
		t.Error("they keep them, though another site could spend them better")
	}
}

func TestHoldersShouldSufficeWithoutAnyOneSite(t *testing.T) {
	for _, c := range []struct {
		covered [2]int
		want    plan.Sufficiency
	}{
		{[2]int{4, 4}, plan.TooFew},
		{[2]int{30, 4}, plan.NoMargin},
		{[2]int{12, 12}, plan.Ample},
		{[2]int{64, 0}, plan.NoMargin},
	} {
		a, b := selling(5, 20), selling(5, 20)
		a.CoveredNow, b.CoveredNow = c.covered[0], c.covered[1]
		if got := planSites(nil, a, b)[0].Holders; got != c.want {
			t.Errorf("for 10 busy instances, holders with room for %v are judged %v, want %v", c.covered, got, c.want)
		}
	}
}

func TestAChainsBusiestSiteStaysAtItsShareWhileTheOthersCouldNearlyTakeOver(t *testing.T) {
	for busy, want := range map[float64]int{22: 20, 32: 32} {
		if got := planSites(callsAnother, selling(busy, 20), selling(1, 20))[0].Most; got != want {
			t.Errorf("with %v busy instances and half of 40 rights, a site may plan for %d, want %d", busy, got, want)
		}
	}
}

func TestBusiestSiteHandsBuyersOverOnlyWhereThatSavesThemFromItsLoss(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		busiest, others float64
		deadline        time.Duration
		change          func(other *plan.SiteSummary)
		want            int // of its 60 rights, or 0 for no limit
	}{
		"the others' rights would not suffice": {busiest: 50, others: 24, deadline: 250 * ms, want: 41},
		"they nearly would":                    {busiest: 50, others: 17, deadline: 250 * ms, want: 50},
		"they would":                           {busiest: 20, others: 10, deadline: 250 * ms, want: 105},
		"the fleet is full":                    {busiest: 58, others: 32, deadline: 250 * ms},
		"the others are too far":               {busiest: 50, others: 24, deadline: 100 * ms},
		"they have no room":                    {50, 24, 250 * ms, func(s *plan.SiteSummary) { s.Spendable = 24 }, 54},
		"instances start slowly":               {50, 24, 250 * ms, func(s *plan.SiteSummary) { s.Own = 24 }, 0},
	} {
		sites := []plan.SiteSummary{selling(c.busiest, 60), selling(c.others, 34), selling(c.others, 33), selling(c.others, 33)}
		for i := 1; c.change != nil && i < len(sites); i++ {
			c.change(&sites[i])
		}
		busiest := planFunction(&plan.Function{Name: "f", Deadline: c.deadline}, sites...)[0]
		if gives := c.want > 0 && c.want <= 50; busiest.Most != c.want || gives && len(busiest.Give) == 0 {
			t.Errorf("%s: it may run %d, want %d; it gives %v", name, busiest.Most, c.want, busiest.Give)
		}
	}
}

func TestInstancesThatStreamsFillCallForMore(t *testing.T) {
	streaming := selling(0, 6)
	streaming.Claimed = 6
	if got := planSites(nil, streaming)[0].Outlook.FleetWanted; got <= 6 {
		t.Errorf("with six instances full of streams, the fleet wants %d", got)
	}
}
