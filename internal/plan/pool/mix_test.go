package pool

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

// Whatever a node has, the mix reaches what is wanted without passing the limit,
// and is never more than one open instance short of what it had and needs.
func TestMixConvergesWithoutLosingCapacity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limit := rapid.IntRange(1, 12).Draw(t, "limit")
		want := rapid.IntRange(0, limit).Draw(t, "want")
		m := Mix{Limit: limit, Percent: rapid.IntRange(0, 50).Draw(t, "percent")}
		m.Outdated = rapid.IntRange(0, limit).Draw(t, "outdated")
		m.Main.Open = rapid.IntRange(0, limit-m.Outdated).Draw(t, "main")
		m.Canary.Open = rapid.IntRange(0, limit-m.Outdated-m.Main.Open).Draw(t, "canary")
		open := func() int { return m.Outdated + m.Main.Open + m.Canary.Open }
		least := min(want, open())
		if want >= limit-1 {
			least--
		}
		for range 4 * limit {
			m.Live = open()
			c := m.Next(want)
			if m.Live+max(0, c.Main)+max(0, c.Canary) > limit {
				t.Fatalf("%+v passes the limit of %+v", c, m)
			}
			if left := open() + c.Outdated + min(0, c.Main) + min(0, c.Canary); left < least {
				t.Fatalf("%+v leaves %d of %+v", c, left, m)
			}
			m.Main.Open, m.Canary.Open, m.Outdated = m.Main.Open+c.Main, m.Canary.Open+c.Canary, m.Outdated+c.Outdated
		}
		if main, canary := divide(want, m.Percent, limit); m.Outdated != 0 || m.Main.Open != main || m.Canary.Open != canary {
			t.Fatalf("it ended as %+v, not with %d and %d", m, main, canary)
		}
	})
}

func TestRevisionThatCannotStartCostsNoFurtherInstance(t *testing.T) {
	if c := (Mix{Outdated: 3, Live: 3, Limit: 3, Failing: true}).Next(3); c != (Change{}) {
		t.Errorf("got %+v", c)
	}
}

func TestCanaryMakesUpItsMissedTurns(t *testing.T) {
	turns, took := Turns{Percent: 30}, 0
	for i := range 1000 {
		busy := i%100 < 40
		canary := turns.CanaryDue() && !busy
		if turns.Took(canary); canary {
			took++
		}
	}
	if took != 300 {
		t.Errorf("the canary took %d of 1000", took)
	}
}

func TestIdleCanaryYieldsItsRightToAQueueAndComesBack(t *testing.T) {
	var r Remixer
	split, plain := Mix{Main: Group{Open: 3}, Canary: Group{Open: 1}, Live: 4, Limit: 4, Percent: 1}, Mix{Main: Group{Open: 4}, Live: 4, Limit: 4, Percent: 1}
	pressed, ending := split, Mix{Main: Group{Open: 3}, Live: 4, Limit: 4, Percent: 1}
	pressed.CanaryIdle = true
	for _, step := range []struct {
		seconds time.Duration
		mix     Mix
		want    Change
	}{
		{1, split, Change{}},
		{2, pressed, Change{Canary: -1}},
		{4, ending, Change{}}, // it is slow to finish its work
		{5, plain, Change{}},
		{60, plain, Change{}},
		{70, plain, Change{}}, // notice is given
		{71, plain, Change{Main: -1}},
	} {
		if got := r.Next(step.seconds*time.Second, step.mix, State{Oldest: time.Second}, 4); got != step.want {
			t.Fatalf("after %d s the change is %+v, want %+v", step.seconds, got, step.want)
		}
	}
}

func TestCanaryDoesNotYieldWithoutNeed(t *testing.T) {
	for name, relieve := range map[string]func(*Mix, *State){
		"no request has waited long":    func(_ *Mix, s *State) { s.Oldest = tolerance - 1 },
		"the canary is busy too":        func(m *Mix, _ *State) { m.CanaryIdle = false },
		"the node can grow":             func(m *Mix, _ *State) { m.Main.Open, m.Live = 2, 3 },
		"its share is a whole instance": func(m *Mix, _ *State) { m.Percent = 25 },
	} {
		m := Mix{Main: Group{Open: 3}, Canary: Group{Open: 1}, Live: 4, Limit: 4, Percent: 10, CanaryIdle: true}
		state := State{Oldest: time.Second}
		relieve(&m, &state)
		var r Remixer
		if change := r.Next(time.Second, m, state, 4); change.Canary != 0 || r.Yielded() {
			t.Errorf("it yields though %s: %+v", name, change)
		}
	}
}

func TestCostlyClonesAreReplacedOneAtATimeButGrowAtOnce(t *testing.T) {
	for _, c := range []struct {
		main           Group
		outdated, want int
		next           Change
	}{
		{Group{}, 4, 4, Change{Main: 1}},
		{Group{Starting: 1}, 4, 4, Change{}},
		{Group{Open: 1}, 4, 4, Change{Outdated: -1}},
		{Group{Open: 1}, 3, 4, Change{Main: 1}},
		{Group{}, 4, 7, Change{Main: 4}},
	} {
		m := Mix{Main: c.main, Outdated: c.outdated, Live: c.main.total() + c.outdated, Limit: 8, CostlyForks: true}
		if got := m.Next(c.want); got != c.next {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}
