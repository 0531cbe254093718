package fleet

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// rightsInReach is the most rights that the lead has lately seen, and when.
type rightsInReach struct {
	most int
	at   time.Duration
}

func (r *rightsInReach) fellLately(now time.Duration, held, minted int) bool {
	held = min(held, minted) // those on the move can be counted twice
	if held >= min(r.most, minted) || now > r.at+tuning.BriefOutage {
		r.most, r.at = held, now
	}
	return held < r.most
}

func (c *census) moveRights(hold plan.Hold) {
	if c.Now < c.rebalanceAt {
		return
	}
	surplus := c.surplus()
	byName := make(map[string]*counted, len(c.counted))
	accounts := make([]quota.Account, len(c.counted))
	for i, s := range c.counted {
		byName[s.name], accounts[i] = s, c.account(s)
		a := &accounts[i]
		if a.Most = c.most(s, hold, surplus > 0); surplus > 0 {
			a.Held -= s.Leaving // the rights that are left must be ones that can be used
		} else if a.Exceeds() {
			s.plan.Recall, s.plan.Retain = true, a.Most
		}
	}
	c.limitExposure(accounts)
	var leaving []quota.Move
	if surplus > 0 {
		leaving = []quota.Move{{To: quota.Nobody, Count: surplus}}
		// A node asks whether the ledger is up before it sets rights aside. Another
		// round before that shows could choose its rights as the ones to be left.
		c.surplusSince = c.Now
	}
	moves := quota.Rebalance(accounts, leaving)
	if c.policy.Automatic() && c.fn.Minted <= c.fn.Quota {
		for _, move := range c.recall(moves, accounts, hold) {
			moves, byName[move.From].plan.Recall = append(moves, move), true
		}
	}
	for _, move := range moves {
		recipients := []string{quota.Nobody}
		if move.To != quota.Nobody {
			recipients = byName[move.To].Short
		}
		// Deal to several nodes, so that one death strands little.
		recipients = recipients[:min(len(recipients), max(1, quota.MaxRecipients/len(moves)))]
		from := byName[move.From]
		if surplus > 0 {
			from.plan.Retain = quota.Left(from.name, from.Rights-from.Leaving, moves)
		}
		for i, node := range recipients {
			if count := (move.Count + len(recipients) - 1 - i) / len(recipients); count > 0 {
				from.plan.Give = append(from.plan.Give, quota.Move{To: node, Count: count})
			}
		}
	}
	c.rebalanceAt = c.Now + 2*tuning.FleetPeriod
	if len(moves) > 0 {
		c.rebalanceAt = c.Now + tuning.RebalanceEvery + 2*tuning.FleetPeriod
	}
}

// planDebts has sites end the instances that they keep only for another wave, as far as others lack rights. Only unused ones move.
func (c *census) planDebts() {
	lacks, total := make([]int, len(c.counted)), max(0, c.fn.Minted-c.fn.Quota)
	for i, s := range c.counted {
		a := c.account(s)
		lacks[i] = max(a.First, a.Needed, min(a.Used, a.Held)) - a.Held
		total += lacks[i]
	}
	for i, s := range c.counted {
		s.plan.Owed = max(0, total-lacks[i])
	}
}

// surplus is how many rights to destroy now, beyond any that are already set aside.
func (c *census) surplus() int {
	// Reports lag behind the ledger, so just after a burn too few seem stranded.
	before := c.stranded
	c.stranded = max(0, c.fn.Minted-c.outlook.FleetHeld)
	if c.fn.Minted <= c.fn.Quota {
		c.surplusSince = 0
	} else if c.surplusSince == 0 {
		c.surplusSince = c.Now
	}
	if c.Now < c.surplusSince+tuning.MissedWithin {
		return 0
	}
	minted := c.fn.Minted
	for _, s := range c.counted {
		minted -= s.Leaving
	}
	return quota.Surplus(minted, c.fn.Quota, max(before, c.stranded))
}

func (c *census) account(s *counted) quota.Account {
	a := quota.Account{Name: s.name, Held: s.Rights, Used: s.Live, Useful: s.Useful, Room: s.Room}
	a.First = s.Pins.Running + s.plan.Unpinned // a minimum comes before named nodes that cannot start yet
	a.Needed = min(s.Room, max(s.plan.Outlook.Floor, s.staged))
	// A full site may have to lend a callee a place, when the only one that had room is lost with its rights.
	a.Kept = min(s.Rights, 1) * btoi(c.called && s.Room == 0)
	if s.Successors > 0 {
		a.Needed = max(a.Needed, s.Ready+s.Elsewhere+s.Successors)
	}
	if c.policy.Automatic() && (s.Useful > 0 || c.imports[s.name] != nil) {
		a.Needed = min(s.Room, max(a.Needed, s.Want-s.Reserve, int(math.Ceil(s.load/tuning.Utilization))))
		a.Reserve = max(0, min(s.Room, s.Want)-a.Needed)
	}
	a.Needed += a.Reserve + s.Departing
	return a
}

// recall takes rights from running instances, where moving the unused ones has
// not been enough. Those of sluggish nodes go to any site that could spend them
// better. Those that serve other sites' spill go to a site that could then serve
// its own buyers: left alone, the spill would keep itself going. A hold that
// names nodes comes before all that. Only that and sluggish nodes are worth waiting for streams to end.
func (c *census) recall(moves []quota.Move, accounts []quota.Account, hold plan.Hold) []quota.Move {
	held, shares := make(map[string]int, len(c.counted)), make(map[string]int, len(c.counted))
	for i, s := range c.counted {
		held[s.name], shares[s.name] = s.Rights, accounts[i].Share
	}
	apply := func(moves []quota.Move) []quota.Move {
		for _, m := range moves {
			held[m.From] -= m.Count
			held[m.To] += m.Count
		}
		return moves
	}
	apply(moves)
	spendable := func(s *counted, rights int) int { return min(rights, max(s.Spendable, s.Pins.Startable)) }
	sparesStreams := false
	round := func(need, keep func(*counted) int) []quota.Move {
		var donors, takers []quota.Move
		for _, s := range c.counted {
			has := held[s.name]
			least := max(keep(s), s.plan.Outlook.Floor, s.staged, s.Rights-int(math.Ceil(tuning.RecallShare*float64(s.Rights))))
			if short := min(need(s), cmp.Or(s.plan.Most, math.MaxInt)) - has; short > 0 && has >= s.Rights {
				takers = append(takers, quota.Move{To: s.name, Count: short})
			} else if has > least && !(s.Tied && sparesStreams) {
				donors = append(donors, quota.Move{From: s.name, Count: has - least})
			}
		}
		return apply(quota.Pair(donors, takers))
	}
	if len(hold.Nodes) > 0 {
		return round(func(s *counted) int { return spendable(s, s.plan.Outlook.Floor) }, func(*counted) int { return 0 })
	}
	own := func(s *counted) float64 { return demand.Staff(s.busy(0, cmp.Or(s.Service, c.outlook.Service))) }
	// A caller is as slow as its calls, and those would go to another site if a callee lost its rights.
	recalled := round(
		func(s *counted) int { return spendable(s, s.Want) },
		func(s *counted) int { return s.Rights - s.Sluggish*btoi(!c.chained) },
	)
	sparesStreams = true
	recalled = append(recalled, round(
		func(s *counted) int { return spendable(s, int(own(s)*(1-tuning.OwnMargin))) },
		func(s *counted) int { return int(math.Ceil(own(s)*(1+tuning.OwnMargin))) + 1 },
	)...)
	// A callee that lacks a single right sends calls to another site, and fills its callers with waiting. Its holders need
	// not have room: a site copies the image to a further node only once it has the rights.
	if carrying := func(busy float64) int { return int(math.Ceil(busy / tuning.Utilization)) }; c.chained {
		recalled = append(recalled, round(
			func(s *counted) int { return min(carrying(s.steady), s.Room) * btoi(s.Entry.Active() && s.Useful > 0) },
			func(s *counted) int {
				return max(1, carrying((1+2*tuning.OwnMargin)*max(s.steady, s.busy(0, c.calmService))))
			},
		)...)
	}
	// Nodes start instances for their own queues, so a site's rights beyond its limit may never fall idle.
	return append(recalled, round(
		func(s *counted) int { return spendable(s, shares[s.name]) },
		func(s *counted) int { return cmp.Or(s.plan.Most, held[s.name]) },
	)...)
}

// most limits the rights of a site that would keep them all on one node, whose death
// would then stop the function. It is 0 for no limit.
func (c *census) most(s *counted, hold plan.Hold, destroying bool) int {
	if s.Users > 1 || s.LargestRoom < c.fn.Quota {
		return 0
	}
	if !destroying && (s.Departing > 0 || s.Successors > 0 && s.Ready+s.Successors >= c.fn.Quota) {
		return 0 // an instance and its successor need the rights
	}
	most := c.fn.AllButOne(hold, destroying)
	relieves := func(other *counted) bool {
		return other != s && other.Users > 0 && (other.Spendable > 0 || s.Live <= most)
	}
	return most * btoi(slices.ContainsFunc(c.counted, relieves))
}
