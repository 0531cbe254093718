package fleet

import (
	"cmp"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// A loan lets one site give a callee that runs nowhere a place of its callers'. It is open until the callee has an instance there.
type loan struct {
	site    string
	earlier int // loans that were open in other sites when it was made

	since  time.Duration // the site has had the image and a right
	passed string        // the site whose caller did not make way in time
}

// planLoan chooses a single site, or a minimum would lose a place in each.
func (c *census) planLoan(open map[string]loan) {
	l := open[c.fn.Name]
	delete(open, c.fn.Name)
	for _, s := range c.counted {
		s.plan.OtherSitesRun = (c.outlook.Lasting - s.Lasting) * btoi(len(c.fn.Calls) > 0)
	}
	if !c.called || len(c.counted) == 0 {
		return
	}
	if len(c.counted) == 1 {
		c.counted[0].plan.MayBorrow = true
		return
	}
	if slices.ContainsFunc(c.counted, func(s *counted) bool { return s.Placeless }) {
		for _, s := range c.counted {
			s.plan.Overflow = max(s.plan.Overflow, tuning.TokenLoad*float64(btoi(!s.Placeless)))
		}
	}
	// It passes on only once, since each site takes an instance of the minimum out of service.
	if l.passed == "" && c.Now > l.since+tuning.LoanPatience {
		l.passed = l.site
	}
	// Of the sites that have not had their turn, the one that can start soonest comes first, and then the one that was chosen before.
	untried := func(s *counted) int { return btoi(s.name != l.passed) }
	equipment := func(s *counted) int { return btoi(s.Rights > 0) + btoi(s.Copy != plan.None) }
	s := slices.MaxFunc(c.counted, func(a, b *counted) int {
		return cmp.Or(btoi(a.WouldBorrow)-btoi(b.WouldBorrow), untried(a)-untried(b),
			equipment(a)-equipment(b), btoi(a.name == l.site)-btoi(b.name == l.site))
	})
	if !s.WouldBorrow || slices.ContainsFunc(c.counted, func(s *counted) bool { return s.Live > s.Overdue+s.Retired }) {
		return
	}
	if s.name != l.site {
		l = loan{site: s.name, since: c.Now, passed: l.passed}
		for _, other := range open {
			l.earlier += btoi(other.site != s.name)
		}
	}
	if s.Copy != plan.Whole || s.Rights == 0 {
		l.since = c.Now
	}
	open[c.fn.Name] = l
	for _, other := range c.counted {
		if other == s || untried(other) == 0 { // the callee starts in whichever place is free first
			other.plan.MayBorrow, other.plan.EarlierLoans = true, l.earlier
		}
	}
}
