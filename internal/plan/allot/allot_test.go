package allot

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// claim has the image and the rights on every node, and runs so many instances on each.
func claim(priority, need int, running ...int) *Claim {
	c := &Claim{Priority: priority, Urgent: need, Need: need, Want: need}
	for _, count := range running {
		c.Places = append(c.Places, Place{Allotted: count, Lasting: count, Usable: 100, Most: 100})
	}
	return c
}

func (c *Claim) with(change func(*Claim)) *Claim {
	change(c)
	return c
}

func (c *Claim) allotted() (counts []int) {
	for _, p := range c.Places {
		counts = append(counts, p.Allotted)
	}
	return counts
}

func TestDivide(t *testing.T) {
	full := func() []Free { return make([]Free, 2) }
	onlyFirst := func(c *Claim) { c.Places[1].Usable = 0 }
	sized := func(instance, image int64) func(*Claim) {
		return func(c *Claim) { c.Places[0].InstanceBytes, c.Places[0].ImageBytes = instance, image }
	}
	for _, test := range []struct {
		name         string
		free         []Free
		a, b         *Claim
		wantA, wantB []int
	}{
		{"a higher priority takes what it needs", full(), claim(0, 8, 4, 4), claim(1, 6, 0, 0), []int{1, 1}, []int{3, 3}},
		{"a lower one takes nothing", full(), claim(1, 1, 4, 4), claim(0, 6, 0, 0), []int{4, 4}, []int{0, 0}},
		{"equals halve it", full(), claim(0, 8, 4, 4), claim(0, 6, 0, 0), []int{2, 2}, []int{2, 2}},
		{"an equal gives all that it does not need", full(), claim(0, 2, 4, 4), claim(0, 8, 0, 0), []int{1, 1}, []int{3, 3}},
		{"an odd instance stays", full(), claim(0, 8, 2, 1), claim(0, 8, 1, 1), []int{2, 1}, []int{1, 1}},
		{"free room goes first", []Free{{}, {Room: 2}}, claim(0, 4, 4, 0), claim(1, 2, 0, 0), []int{4, 0}, []int{0, 2}},
		{
			"a minimum stays where it is ready", full(),
			claim(0, 8, 4, 4).with(func(c *Claim) { c.Min, c.Places[0].Min = 3, 3 }), claim(1, 8, 0, 0), []int{3, 0}, []int{1, 4},
		},
		{
			"a lost minimum is made up from a higher priority", full(),
			claim(0, 8, 0, 0).with(func(c *Claim) { c.Min = 2 }), claim(1, 8, 4, 4), []int{1, 1}, []int{3, 3},
		},
		{
			"a hold stands against an equal", full(),
			claim(0, 8, 4, 4).with(func(c *Claim) { c.Held = 6 }), claim(0, 8, 0, 0), []int{3, 3}, []int{1, 1},
		},
		{
			"and gives way to a higher priority", full(),
			claim(0, 8, 4, 4).with(func(c *Claim) { c.Held = 6 }), claim(1, 8, 0, 0), []int{0, 0}, []int{4, 4},
		},
		{
			"headroom leaves a last instance", full(),
			claim(0, 8, 1, 1), claim(1, 6, 3, 3).with(func(c *Claim) { c.Want = 8 }), []int{0, 1}, []int{4, 3},
		},
		{
			"requests do not wait for a copy to a free node", []Free{{}, {Room: 4}},
			claim(0, 4, 4, 0), claim(1, 2, 0, 0).with(onlyFirst), []int{2, 2}, []int{2, 0},
		},
		{"but an equal's do", []Free{{}, {Room: 4}}, claim(0, 4, 4, 0), claim(0, 2, 0, 0).with(onlyFirst), []int{4, 0}, []int{0, 2}},
		{"none ends ahead of the image", full(), claim(0, 8, 4, 4), claim(1, 8, 0, 0).with(onlyFirst), []int{0, 4}, []int{4, 0}},
		{
			"a named node is cleared", []Free{{}, {Room: 4}},
			claim(0, 2, 4, 0), claim(1, 0, 0, 0).with(func(c *Claim) { c.Places[0].Named = 2 }), []int{2, 0}, []int{2, 0},
		},
		{
			"a function that runs nowhere gets one instance", full(),
			claim(0, 4, 1, 0).with(func(c *Claim) { c.RunsElsewhere = true }),
			claim(0, 4, 0, 0).with(func(c *Claim) { c.RunsNowhere = true }),
			[]int{0, 0}, []int{1, 0},
		},
		{
			"as many end as its memory takes", []Free{{Room: 8, Bytes: 50}},
			claim(0, 8, 8).with(sized(100, 1000)), claim(1, 1, 0).with(sized(150, 200)), []int{5}, []int{1},
		},
		{
			"the last one frees its image", []Free{{Room: 8}},
			claim(0, 2, 2).with(sized(10, 1000)), claim(1, 1, 0).with(sized(10, 900)).with(func(c *Claim) { c.Places[0].Usable = 0 }),
			[]int{0}, []int{1},
		},
		{
			"none ends if that would not be enough", []Free{{Room: 8}},
			claim(0, 2, 2).with(sized(10, 100)), claim(1, 1, 0).with(sized(10, 900)), []int{2}, []int{0},
		},
	} {
		Divide(test.free, []*Claim{test.a, test.b})
		if a, b := test.a.allotted(), test.b.allotted(); !slices.Equal(a, test.wantA) || !slices.Equal(b, test.wantB) {
			t.Errorf("%s: they get %v and %v, and not %v and %v", test.name, a, b, test.wantA, test.wantB)
		}
	}
}

func TestInstancesThatAreSlowToEndCostNoOthers(t *testing.T) {
	low := claim(0, 8, 2, 6).with(func(c *Claim) { c.Places[0].Lasting = 0 })
	Divide(make([]Free, 2), []*Claim{low, claim(1, 2, 0, 0)})
	if got := low.allotted(); !slices.Equal(got, []int{0, 6}) {
		t.Errorf("with the first node's two already ending, the lower priority keeps %v", got)
	}
}

func TestEqualsShareWhatThereIsWhileASlowFunctionEnds(t *testing.T) {
	report, checkout, pricing := claim(0, 4, 4).with(func(c *Claim) { c.Slow = true }), claim(1, 3, 2), claim(1, 1, 0)
	Divide(make([]Free, 1), []*Claim{report, checkout, pricing})
	if got := [3]int{report.Places[0].Meanwhile, checkout.Places[0].Meanwhile, pricing.Places[0].Meanwhile}; got != [3]int{2, 1, 1} {
		t.Errorf("they may have %v", got)
	}
}

func TestReachIsWhatADivisionWouldGive(t *testing.T) {
	for priority, want := range []int{1, 5, 11} {
		other, c := claim(1, 10, 6, 4), claim(priority, 0, 0, 0)
		if _, got := Divide([]Free{{}, {Room: 1}}, []*Claim{other}).Reach(c, 100); got != want {
			t.Errorf("priority %d can reach %d beside priority 1, and not %d", priority, got, want)
		}
	}
}

func randomSite(random *rand.Rand, nodes, functions, room int) (free []Free, claims []*Claim) {
	for range functions {
		c := claim(random.IntN(3), random.IntN(3*nodes*room/functions+1), make([]int, nodes)...)
		c.Min, c.Want = min(c.Need, random.IntN(3)), c.Need+random.IntN(2)
		instance, image := random.Int64N(100), random.Int64N(200)
		for i := range c.Places {
			c.Places[i].Usable, c.Places[i].InstanceBytes, c.Places[i].ImageBytes = random.IntN(2*room), instance, image
		}
		claims = append(claims, c)
	}
	for node := range nodes {
		left := Free{Room: room, Bytes: int64(room) * 120}
		for range room {
			if p := &claims[random.IntN(functions)].Places[node]; left.Fits(p) > 0 {
				left = Free{left.Room - 1, left.Bytes + p.bytes(p.Allotted) - p.bytes(p.Allotted+1)}
				p.Allotted, p.Lasting = p.Allotted+1, p.Lasting+1
			}
		}
		free = append(free, left)
	}
	return free, claims
}

func TestDivisionsKeepWithinNodesAndMinimumsAndComeToRest(t *testing.T) {
	const mostRounds = 6
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		free, claims := randomSite(random, 1+random.IntN(5), 2+random.IntN(5), 1+random.IntN(8))
		for round, moved := 0, true; moved; round++ {
			if round > mostRounds {
				t.Fatalf("seed %d: room still changes hands after %d rounds", seed, round)
			}
			Divide(free, claims)
			if slices.ContainsFunc(free, func(f Free) bool { return f.Room < 0 || f.Bytes < 0 }) {
				t.Fatalf("seed %d: the nodes are left with %v", seed, free)
			}
			moved = false
			for _, c := range claims {
				before := 0
				for i := range c.Places {
					p := &c.Places[i]
					before, moved, p.Lasting = before+p.Lasting, moved || p.Lasting != p.Allotted, p.Allotted
				}
				if c.Total() < min(before, c.Min) {
					t.Fatalf("seed %d: a function with a minimum of %d went from %d to %d", seed, c.Min, before, c.Total())
				}
			}
		}
	}
}

func TestRoomIsKeptForItsAllotmentAndNeverPassed(t *testing.T) {
	room := Room{Free: 4}
	var low, high Share
	set := func(s *Share, next Share) { room, *s = room.After(*s, next), next }
	set(&low, low.Plus(4))
	set(&high, Share{Allotment: Allotment{Room: 2}})
	for _, want := range [][2]int{{4, 0}, {3, 1}, {2, 2}, {2, 3}} {
		if got := [2]int{room.Most(low), room.Most(high)}; got != want {
			t.Errorf("while the first runs %d they may have %v, and not %v", low.Instances, got, want)
		}
		set(&low, low.Plus(-1))
	}
}

// BenchmarkDivide is a full site of 20 nodes at rest, with 16 functions that want half as much again.
func BenchmarkDivide(b *testing.B) {
	free, claims := randomSite(rand.New(rand.NewPCG(1, 0)), 20, 16, 16)
	for b.Loop() {
		site := Divide(free, claims)
		for _, c := range claims {
			site.Reach(c, 2*c.Need)
		}
	}
}

func TestOnlyAnEqualsMinimumOutranksStreams(t *testing.T) {
	for least := range 2 {
		feed := claim(0, 4, 4)
		Divide(make([]Free, 1), []*Claim{feed, claim(0, 1, 0).with(func(c *Claim) { c.Min = least })})
		if got := feed.Places[0]; got.Allotted != 3 || got.Outranked != (least > 0) {
			t.Errorf("beside a minimum of %d, the place is %+v", least, got)
		}
	}
}

func TestCalleeOfAnEndingCallerKeepsOneInstancesRoom(t *testing.T) {
	for running := range 2 {
		caller, callee, other, higher := claim(0, 0, 1, 0), claim(0, 0, 0, running), claim(0, 0, 0, 1-running), claim(1, 2, 0, 0)
		caller.Callees, caller.Places[0].Lasting, callee.Awaited = map[*Claim]bool{callee: true}, 0, true
		Divide(make([]Free, 2), []*Claim{caller, callee, other, higher})
		if !slices.Equal(callee.allotted(), []int{0, 1}) || !slices.Equal(higher.allotted(), []int{1, 0}) {
			t.Errorf("a callee with %d instances got %v, and the higher priority %v", running, callee.allotted(), higher.allotted())
		}
	}
}

func TestStrandedCalleeBorrowsFromAStrangersMinimumOnlyForLastCalls(t *testing.T) {
	for name, change := range map[string]func(callee, stranger *Claim){
		"":                        func(_, _ *Claim) {},
		"no caller is stopping":   func(callee, _ *Claim) { callee.LastCalls = false },
		"no call waits":           func(callee, _ *Claim) { callee.Demand = 0 },
		"it runs in another site": func(callee, _ *Claim) { callee.Down = false },
		"another site has room":   func(callee, _ *Claim) { callee.Cornered = false },
		"the stranger is busy":    func(_, stranger *Claim) { stranger.Demand = 2 },
	} {
		caller, callee, stranger := claim(0, 0, 1, 0), claim(0, 2, 0, 0), claim(1, 2, 0, 2)
		caller.Callees, caller.Places[0].Lasting = map[*Claim]bool{callee: true}, 0
		callee.Awaited, callee.LastCalls, callee.Down, callee.Cornered, callee.Demand = true, true, true, true, 2
		stranger.Min, stranger.Places[1].Min = 2, 2
		callee.Places[1].Usable = 0 // its image is only where the caller is
		change(callee, stranger)
		if Divide(make([]Free, 2), []*Claim{caller, callee, stranger}); callee.allotted()[1] != btoi(name == "") {
			t.Errorf("the callee got %v in the case %q", callee.allotted(), name)
		}
	}
}

func TestOnlyACallThatHasComeOutranksStreams(t *testing.T) {
	for calls := range 2 {
		callee, feed := claim(0, calls, 0), claim(0, 2, 2)
		callee.Awaited, callee.Demand = true, calls
		if Divide(make([]Free, 1), []*Claim{callee, feed}); callee.Total() != 1 || feed.Places[0].Outranked != (calls > 0) {
			t.Errorf("with %d calls, the callee got %d and the streams' place is %+v", calls, callee.Total(), feed.Places[0])
		}
	}
}

func TestLowerPriorityLeavesACanaryItsPlace(t *testing.T) {
	shop, report := claim(1, 1, 2, 2), claim(0, 4, 0, 0)
	shop.Places[0].Canary, report.Demand = true, 4
	if Divide(make([]Free, 2), []*Claim{shop, report}); !slices.Equal(shop.allotted(), []int{2, 0}) {
		t.Errorf("the function with the canary keeps %v", shop.allotted())
	}
}

func TestSuccessorTakesOnlyALowerPrioritysRoom(t *testing.T) {
	for priority := range 2 {
		shop, report := claim(priority, 1, 1), claim(0, 4, 2)
		shop.Places[0].WithSuccessor, shop.Demand, report.Demand = 2, 1, 4
		if Divide(make([]Free, 1), []*Claim{shop, report}); shop.Total() != 1+priority {
			t.Errorf("at priority %d, a release has %d places", priority, shop.Total())
		}
	}
}

func TestLastCallLeavesAHigherPrioritysMinimumAnInstance(t *testing.T) {
	for priority := range 2 {
		caller, callee, shop := claim(0, 0, 1, 0), claim(0, 1, 0, 0), claim(priority, 1, 0, 1)
		caller.Callees, caller.Places[0].Lasting = map[*Claim]bool{callee: true}, 0
		callee.Awaited, callee.LastCalls, callee.Down, callee.Cornered, callee.Demand = true, true, true, true, 1
		shop.Min, shop.Places[1].Min = 1, 1
		if Divide(make([]Free, 2), []*Claim{caller, callee, shop}); shop.Places[1].Allotted != priority || shop.Lender != (priority == 0) {
			t.Errorf("at priority %d, the minimum has %v, and Lender is %v", priority, shop.allotted(), shop.Lender)
		}
	}
}

func TestLendersRequestsTakeThePlaceBackFromAQuietCallee(t *testing.T) {
	for name, change := range map[string]func(callee, shop *Claim){
		"":                 func(_, _ *Claim) {},
		"a call is open":   func(callee, _ *Claim) { callee.Quiet = false },
		"it has no buyers": func(_, shop *Claim) { shop.Demand = 0 },
		"it lent nothing":  func(_, shop *Claim) { shop.Lender = false },
	} {
		for running := range 2 {
			caller, callee, shop := claim(0, 0, 1, 0), claim(0, 1, 0, running), claim(0, 1, 0, 0)
			caller.Callees, caller.Places[0].Lasting = map[*Claim]bool{callee: true}, 0
			callee.Awaited, callee.LastCalls, callee.Down, callee.Cornered, callee.Demand, callee.Quiet = true, true, running == 0, true, 1, true
			shop.Min, shop.Demand, shop.Lender = 1, 1, true
			change(callee, shop)
			if Divide([]Free{{}, {Room: 1 - running}}, []*Claim{caller, callee, shop}); shop.Places[1].Allotted != btoi(name == "") {
				t.Errorf("in the case %q, beside %d of the callee's, the lender got %v", name, running, shop.allotted())
			}
		}
	}
}

func TestSiteAsksForItsLoanUntilTheCallerHasMadeWay(t *testing.T) {
	for ending := range 2 {
		caller, callee := claim(0, 2, 2), claim(0, 1, 0)
		caller.Callees, caller.Min = map[*Claim]bool{callee: true}, 2
		caller.Places[0].Min, caller.Places[0].Lasting = 2-ending, 2-ending
		callee.Down, callee.Cornered, callee.MayBorrow, callee.Demand = true, true, true, 1
		if Divide(make([]Free, 1), []*Claim{caller, callee}); callee.Total() != 1 || !callee.WouldBorrow() {
			t.Errorf("with %d ending, the callee has %d, and WouldBorrow is %v", ending, callee.Total(), callee.WouldBorrow())
		}
	}
}

func TestCalleeThatRunsElsewhereLeavesAMinimumItsEmptyPlace(t *testing.T) {
	caller, callee := claim(0, 2, 1), claim(0, 1, 0)
	caller.Callees, caller.Min, caller.Places[0].Min = map[*Claim]bool{callee: true}, 2, 1
	callee.Cornered, callee.Demand, caller.BelowMin = true, 1, true
	if Divide([]Free{{Room: 1}}, []*Claim{caller, callee}); caller.Total() != 2 {
		t.Errorf("the minimum has %d", caller.Total())
	}
}

func TestHigherPriorityLeavesAMinimumsCalleeItsOnlyPlace(t *testing.T) {
	for name, test := range map[string]struct {
		change func(callee *Claim)
		keeps  int
	}{
		"it is called":            {func(*Claim) {}, 1},
		"it is idle, on a loan":   {func(c *Claim) { c.Demand, c.OwesMinimum = 0, true }, 1},
		"it is idle":              {func(c *Claim) { c.Demand = 0 }, 0},
		"no caller has a minimum": {func(c *Claim) { c.ServesMinimum = false }, 0},
		"it runs in other sites":  {func(c *Claim) { c.RunsElsewhere = true }, 0},
	} {
		callee, sale := claim(0, 1, 1), claim(1, 2, 0)
		callee.Demand, callee.ServesMinimum = 1, true
		test.change(callee)
		if Divide(make([]Free, 1), []*Claim{callee, sale}); callee.Total() != test.keeps {
			t.Errorf("if %s, it keeps %d", name, callee.Total())
		}
	}
}

func TestMinimumsCalleeMovesForAHigherPriorityThatNamesItsNode(t *testing.T) {
	callee, sale := claim(0, 1, 1, 0), claim(1, 1, 0, 0)
	callee.Demand, callee.ServesMinimum = 1, true
	sale.Held, sale.Places[0].Named = 1, 1
	Divide([]Free{{}, {Room: 1}}, []*Claim{callee, sale})
	if !slices.Equal(sale.allotted(), []int{1, 0}) || !slices.Equal(callee.allotted(), []int{0, 1}) {
		t.Errorf("the higher priority has %v, and the callee %v", sale.allotted(), callee.allotted())
	}
}

func TestMinimumsCalleeIsNotEndedForAPlaceThatTheSameRequestNames(t *testing.T) {
	callee, sale := claim(0, 1, 1, 0), claim(1, 2, 0, 0)
	callee.Demand, callee.ServesMinimum = 1, true
	sale.Held, sale.Places[0].Named, sale.Places[1].Named = 2, 1, 1
	if Divide([]Free{{}, {Room: 1}}, []*Claim{callee, sale}); !slices.Equal(callee.allotted(), []int{1, 0}) {
		t.Errorf("the callee has %v", callee.allotted())
	}
}
