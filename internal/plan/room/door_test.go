package room

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A crew is a few nodes, of which the first plans and leads.
type crew struct {
	rooms []*Room
	now   time.Duration
}

func newCrew(nodes int, rules Rules) *crew {
	c := silentCrew(nodes, rules)
	c.pass(time.Second)
	return c
}

func silentCrew(nodes int, rules Rules) *crew {
	c := &crew{now: time.Minute}
	rules.Nodes, rules.Idle = nodes, time.Minute
	for i := range nodes {
		c.rooms = append(c.rooms, New(rand.New(rand.NewPCG(uint64(i), 0))))
		c.rooms[i].SetRules(c.now, epoch+c.now, rules)
	}
	return c
}

func (c *crew) pass(d time.Duration) {
	lead := c.rooms[0]
	carry := func(from, to *Room, name rune, link Link) {
		to.Hear(c.now, string(name), link, new(from.Tell(c.now, link)))
	}
	for end := c.now + d; c.now < end; c.now += 100 * time.Millisecond {
		for i, r := range c.rooms {
			carry(r, lead, rune(i), NodeToPlanner)
		}
		carry(lead, lead, 0, PlannerToLead)
		carry(lead, lead, 0, LeadToPlanner)
		for _, r := range c.rooms {
			carry(lead, r, 0, PlannerToNode)
		}
	}
}

func (c *crew) admit(t *testing.T, home Home) Badge {
	t.Helper()
	var b Badge
	if v := c.rooms[0].Meet(c.now, &b, home, false); v.Action != Knock {
		t.Fatalf("a newcomer gets %+v", v)
	}
	c.rooms[0].Admit(c.now, &b)
	return b
}

func (c *crew) action(node int, b Badge, home Home) Action {
	b = ParseBadge(b.Append(nil))
	return c.rooms[node].Meet(c.now, &b, home, false).Action
}

func TestPassLastsWhileItIsUsedAndIsCountedOnce(t *testing.T) {
	c := newCrew(3, Rules{})
	pass, first := c.admit(t, 1), Badge{}
	for i := range 20 {
		if c.pass(59 * time.Second); i == 0 {
			first = pass
		}
		if v := c.rooms[i%3].Meet(c.now, &pass, 1, false); v.Action != Enter || !v.Give {
			t.Fatalf("after %d minutes the pass gets %+v", i, v)
		}
		if c.pass(time.Second); c.rooms[2].Outlook(c.now).Active != 1 {
			t.Fatalf("after %d minutes: %+v", i, c.rooms[2].Outlook(c.now))
		}
	}
	if c.action(1, first, 1) == Enter {
		t.Error("the first copy of the pass is still good")
	}
	if c.pass(70 * time.Second); c.action(1, pass, 1) == Enter || c.rooms[1].Outlook(c.now).Active != 0 {
		t.Errorf("an idle pass has not ended: %+v", c.rooms[1].Outlook(c.now))
	}
}

func TestCopiedPassBringsInNoCrowd(t *testing.T) {
	c := newCrew(200, Rules{})
	pass := c.admit(t, 1)
	var copies []Badge
	for home := range Home(1000) { // in ten seconds, at every node
		b := pass
		if c.rooms[home%200].Meet(c.now, &b, 100+home, false).Action == Enter {
			copies = append(copies, b)
		}
		if home%10 == 9 {
			c.pass(100 * time.Millisecond)
		}
	}
	if len(copies) > 10 {
		t.Errorf("%d got in before the lead had heard of them", len(copies))
	}
	for _, b := range copies {
		if c.action(7, b, b.Homes[1]) == Enter {
			t.Error("a copy stays in")
		}
	}
	if c.action(7, pass, 1) != Enter {
		t.Error("the buyer is thrown out")
	}

	c.rooms[3].state.Closed = true
	entered := 0
	for range 10_000 {
		entered += btoi(c.action(3, pass, 1) == Enter)
	}
	if entered != passBurst {
		t.Errorf("%d requests got in at once from the buyer's own address", entered)
	}
}

func TestBuyerMayChangeAddresses(t *testing.T) {
	c := newCrew(2, Rules{})
	pass := c.admit(t, 1)
	for i, home := range []Home{2, 1, 2, 3, 2, 3, 1, 4, 5, 6, 7} {
		if c.pass(30 * time.Second); c.rooms[i%2].Meet(c.now, &pass, home, false).Action != Enter {
			t.Fatalf("step %d throws the buyer out", i)
		}
	}
}

func TestOpeningVoidsPassesAndStalePlacesDrawAgain(t *testing.T) {
	c := newCrew(1, Rules{})
	r := c.rooms[0]
	pass := c.admit(t, 1)
	r.SetRules(c.now, epoch+c.now, Rules{Opens: epoch + c.now + 2*time.Hour, Idle: time.Minute})
	place := pass
	if v := r.Meet(c.now, &place, 1, false); v.Action != Wait || !v.Drew || v.Sleep > LongestSleep || v.Expected != 2*time.Hour {
		t.Errorf("a pass from before gets %+v", v)
	}
	kept, stale := place, place
	for range 3 {
		if c.pass(PlaceLife - time.Minute); r.Meet(c.now, &kept, 1, false).Drew {
			t.Error("a place that is in use is lost")
		}
	}
	if !r.Meet(c.now, &stale, 1, false).Drew {
		t.Error("a stale place is still good")
	}
}

func TestQuietRoomSaysNothingNew(t *testing.T) {
	c := newCrew(2, Rules{})
	c.rooms[0].Leave(c.now, new(c.admit(t, 1)))
	c.pass(time.Minute)
	before := c.rooms[1].state
	if c.pass(time.Second); c.rooms[1].Busy() || before.Mark != c.rooms[1].state.Mark || before.Admitting+before.Knocking+before.Speed != 0 {
		t.Errorf("%+v, and then %+v", before, c.rooms[1].state)
	}
}

func FuzzBadge(f *testing.F) {
	f.Add((&Badge{Kind: Place, Buyer: 7, Since: epoch, Given: epoch + time.Second, Number: 9, Mark: Mark{1, 2, 3, 4, 5}}).Append(nil))
	f.Add((&Badge{Kind: Pass, Homes: [3]Home{1, 2, 3}}).Append(nil)[:22])
	f.Fuzz(func(t *testing.T, data []byte) {
		b := ParseBadge(data)
		if again := ParseBadge(b.Append(nil)); again.Kind != b.Kind || again.Buyer != b.Buyer || again.Homes != b.Homes || again.Number != b.Number || again.Mark != b.Mark {
			t.Errorf("%+v comes back as %+v", b, again)
		}
	})
}

func TestOnePlaceNeitherFillsTheRoomNorUsesUpItsRate(t *testing.T) {
	c := newCrew(1, Rules{MaxRate: 0.5, MaxActive: 10})
	r := c.rooms[0]
	c.admit(t, 1)
	var place Badge
	if v := r.Meet(c.now, &place, 2, false); v.Action != Wait {
		t.Fatalf("over the cap a newcomer gets %+v", v)
	}
	for range 30 {
		c.pass(time.Second)
		if b := place; r.Meet(c.now, &b, 2, false).Action == Knock {
			r.Admit(c.now, &b)
		}
	}
	if c.admit(t, 3); r.Outlook(c.now).Active != 2 {
		t.Errorf("got %+v", r.Outlook(c.now))
	}
}

func TestPassThatEndsManyTimesMakesRoomForOne(t *testing.T) {
	c := newCrew(1, Rules{})
	c.admit(t, 1)
	c.admit(t, 2)
	pass := c.admit(t, 3)
	for range 10 {
		c.rooms[0].Leave(c.now, &pass)
		c.pass(time.Second)
	}
	if got := c.rooms[0].Outlook(c.now); got.Active != 2 {
		t.Errorf("got %+v", got)
	}
}

func TestNumbersThatAreDrawnBetweenTwoLeadsAreCounted(t *testing.T) {
	c := newCrew(3, Rules{Opens: epoch + time.Hour})
	draw := func() {
		for range 100 {
			c.action(2, Badge{}, 1)
		}
	}
	draw()
	c.pass(time.Second)
	draw()
	c.rooms = c.rooms[1:]
	if c.pass(time.Second); c.rooms[0].Outlook(c.now).Waiting != 200 {
		t.Errorf("got %+v", c.rooms[0].Outlook(c.now))
	}
}

func TestNumbersThatAreDrawnBeforeThePlannerKnowsTheRoomAreCounted(t *testing.T) {
	c := silentCrew(3, Rules{Opens: epoch + time.Hour})
	for range 5 {
		for node := 1; node < 3; node++ {
			c.action(node, Badge{}, 1)
			c.rooms[node].Tell(c.now, NodeToPlanner) // which the planner drops
		}
	}
	c.rooms[1].Hear(c.now, "planner", PlannerToNode, &Word{})
	if c.pass(time.Second); c.rooms[0].Outlook(c.now).Waiting != 10 {
		t.Errorf("got %+v", c.rooms[0].Outlook(c.now))
	}
}
