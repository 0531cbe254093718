package quota

import (
	"cmp"
	"slices"

	"github.com/forktree/forktree/internal/plan/share"
)

// An Account is the rights of a node, or of a whole site.
type Account struct {
	Name    string
	Held    int
	Used    int // by instances
	First   int // to be met before any account's Needed
	Needed  int // for the demand that is forecast
	Reserve int // of Needed, for idle instances, which come after every account's demand
	Useful  int // room on nodes that have the image, or soon will
	Room    int
	Kept    int // of Held, though it has no room, until another account needs them
	Most    int // that it may have, even of those in use; 0 for no limit
	Share   int // of a site: see SiteShare. Spare rights go beyond it only if no other has room for them
}

// spendable is the rights that the account should have in hand for local forks.
func (a Account) spendable() int { return min(a.Useful, cmp.Or(a.Share, a.Useful)) }

// hoards leaves a margin, so that noise in the demand moves nothing.
func (a Account) hoards(goal int) bool {
	overShare := a.Share > 0 && goal <= max(a.Share, a.Needed, a.Used) && a.Held > max(goal+a.Needed/8, a.Share)
	return overShare || a.Held > goal+goal/4+1 && a.Held > a.Useful
}

// lacks leaves one too, but only of spare rights.
func (a Account) lacks(goal int) bool { return a.Held < max(a.Needed, goal-goal/8) }

// Exceeds says that the account's instances use more rights than it may have.
func (a Account) Exceeds() bool { return a.Most > 0 && min(a.Used, a.Held) > a.Most }

// A Move asks one account to give rights to another.
type Move struct {
	From, To string
	Count    int
}

// Rebalance says how unused rights should move between the accounts, after
// those that are leaving for elsewhere; a leaving Move has no From yet.
//
// Rights go first where they are needed, then where a local fork could spend
// them at once, and the rest are spread evenly, so that a dead node strands
// few. Rights on the move are unusable, so they are left alone unless some
// account is short or hoards.
func Rebalance(accounts []Account, leaving []Move) []Move {
	total := 0
	for _, a := range accounts {
		total += a.Held
	}
	wanted := slices.Clone(leaving)
	for _, m := range leaving {
		total -= m.Count
	}
	goals := goalsFor(total, accounts)

	hoarding := false
	for i, a := range accounts {
		hoarding = hoarding || a.hoards(goals[i])
	}
	var donors []Move
	for i, a := range accounts {
		goal := goals[i]
		if a.Held > goal {
			donors = append(donors, Move{From: a.Name, Count: a.Held - goal})
		}
		if !hoarding {
			goal = min(goal, max(a.Needed, a.spendable()))
		}
		if goal > a.Held && (hoarding || a.lacks(goal)) {
			wanted = append(wanted, Move{To: a.Name, Count: goal - a.Held})
		}
	}
	return Pair(donors, wanted)
}

// Pair joins moves that have only a From with those that have only a To, the
// largest donor first, until either kind runs out. It uses up both slices.
func Pair(donors, wanted []Move) []Move {
	slices.SortStableFunc(donors, func(a, b Move) int { return cmp.Compare(b.Count, a.Count) })
	var moves []Move
	for len(donors) > 0 && len(wanted) > 0 {
		count := min(donors[0].Count, wanted[0].Count)
		moves = append(moves, Move{donors[0].From, wanted[0].To, count})
		if donors[0].Count -= count; donors[0].Count == 0 {
			donors = donors[1:]
		}
		if wanted[0].Count -= count; wanted[0].Count == 0 {
			wanted = wanted[1:]
		}
	}
	return moves
}

// goalsFor fills the accounts tier by tier. Within a tier, the account that
// holds more already wins a tie, so that equal choices move nothing.
func goalsFor(total int, accounts []Account) []int {
	order := make([]int, len(accounts))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(accounts[b].Held, accounts[a].Held) })

	tiers := []func(Account) (limit int, weight float64){
		func(a Account) (int, float64) { return min(a.Used, a.Held), float64(a.Room) },
		func(a Account) (int, float64) { return a.First, float64(a.First) },
		func(a Account) (int, float64) { return a.Needed - a.Reserve, float64(a.Needed - a.Reserve) },
		func(a Account) (int, float64) { return a.Needed, float64(a.Needed) },
		func(a Account) (int, float64) { return a.Kept, 1 },
		func(a Account) (int, float64) { return a.spendable(), float64(a.spendable()) },
		func(a Account) (int, float64) { return min(a.Share, a.Room), float64(a.Room) },
		func(a Account) (int, float64) { return total * min(a.Room, 1), float64(a.Room) },
		func(a Account) (int, float64) { return a.Held, float64(a.Held) }, // what no account has room for stays
	}
	goals := make([]int, len(accounts))
	claims := make([]share.Claim, len(accounts))
	for _, tier := range tiers {
		for at, i := range order {
			limit, weight := tier(accounts[i])
			limit = min(limit, cmp.Or(accounts[i].Most, limit))
			claims[at] = share.Claim{Floor: goals[i], Cap: limit, Weight: weight}
		}
		for at, goal := range share.Divide(total, claims) {
			goals[order[at]] = goal
		}
	}
	return goals
}
