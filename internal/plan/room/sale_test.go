package room

import (
	"flag"
	"testing"
	"time"
)

var (
	fullSize = flag.Bool("full-size", false, "also simulate ten million buyers on 800 nodes")
	seed     = flag.Uint64("seed", 1, "of the simulated sales")
)

type events = map[time.Duration]func(*model)

func bigSale() sale {
	return sale{seed: *seed, sites: 4, nodes: 4, capacity: 2000, buyers: 200_000, over: 10 * time.Second, steps: 3, think: 2 * time.Second}
}

func everySite(do func(*model, int)) func(*model) {
	return func(m *model) {
		for site := range m.sites {
			do(m, site)
		}
	}
}

func TestSaleIsInOrderAndUsesTheCapacity(t *testing.T) {
	const second = time.Second
	for name, change := range map[string]func(*sale){
		"as it is":           func(*sale) {},
		"all within 3 s":     func(s *sale) { s.over = 3 * second },
		"a slow crowd":       func(s *sale) { s.over = 200 * second },
		"a small shop":       func(s *sale) { s.capacity, s.buyers = 100, 10_000 },
		"one step":           func(s *sale) { s.steps = 1 },
		"long thought":       func(s *sale) { s.think = 20 * second },
		"four of five leave": func(s *sale) { s.leave, s.buyers = 0.8, 1_000_000 },
		"a short deadline":   func(s *sale) { s.deadline = 250 * time.Millisecond },
		"instances that come late": func(s *sale) {
			s.growing, s.events = true, events{0: func(m *model) { m.capacity = 200 }, 10 * second: func(m *model) { m.capacity = 2000 }}
		},
		"slow planners":         func(s *sale) { s.period = 200 * time.Millisecond },
		"the busiest site dies": func(s *sale) { s.events = events{30 * second: func(m *model) { m.kill(0) }} },
		"it dies in the rush":   func(s *sale) { s.events = events{5 * second: func(m *model) { m.kill(0) }} },
		"it comes back empty": func(s *sale) {
			s.events = events{30 * second: func(m *model) { m.kill(0) }, 60 * second: func(m *model) { m.revive(0) }}
		},
		"a site is cut off": func(s *sale) {
			s.events = events{30 * second: func(m *model) { m.part[1] = 1 }, 60 * second: func(m *model) { m.part[1] = 0 }}
		},
		"the lead's site is cut off": func(s *sale) {
			s.events = events{30 * second: func(m *model) { m.part[0] = 1 }, 60 * second: func(m *model) { m.part[0] = 0 }}
		},
		"every node restarts": func(s *sale) {
			s.events = events{100 * second: everySite((*model).kill), 110 * second: everySite((*model).revive)}
		},
		"planners of an earlier release": func(s *sale) {
			s.events = events{30 * second: func(m *model) { m.deaf = true }, 60 * second: func(m *model) { m.deaf = false }}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := bigSale()
			change(&s)
			expectFair(t, s.run())
		})
	}
}

func expectFair(t *testing.T, m *model) {
	t.Helper()
	o := m.outcome()
	if t.Log(o); m.pending > 0 || !(o.inOrder >= 0.99 && o.thrownOut < 0.005 && o.used >= 0.9) {
		t.Errorf("%d buyers are left; want none, 99%% in order, under 0.5%% thrown out and 90%% used", m.pending)
	}
}

func TestTenMillionBuyersOn800Nodes(t *testing.T) {
	if !*fullSize {
		t.Skip("it takes minutes and 2 GB; give -full-size")
	}
	s := bigSale()
	s.sites, s.nodes, s.capacity, s.buyers, s.period = 40, 20, 100_000, 10_000_000, 100*time.Millisecond
	s.events = events{30 * time.Second: func(m *model) { m.kill(0) }}
	expectFair(t, s.run())
}

func TestSaleThatIsServedNeverClosesTheRoom(t *testing.T) {
	s := bigSale()
	s.buyers, s.over = 10_000, 20*time.Second
	if m := s.run(); m.everClosed || m.polls > 0 {
		t.Errorf("%d were told to wait, and closed is %v", m.polls, m.everClosed)
	}
	// Capacity comes half a second late.
	s.growing = true
	s.events = events{5 * time.Second: func(m *model) { m.capacity = 200 }, 5500 * time.Millisecond: func(m *model) { m.capacity = 4000 }}
	if m := s.run(); m.everClosed || m.polls == 0 {
		t.Errorf("%d were told to wait, and closed is %v; want some, in a room that stays open", m.polls, m.everClosed)
	}
}

func TestClientsWithoutCookiesAreServedAsWithNoRoom(t *testing.T) {
	s := bigSale()
	s.leave, s.steps, s.over = 1, 1, 40*time.Second
	if m := s.run(); m.everClosed || m.served < 2000*39 {
		t.Errorf("%d were served in 40 s, and closed is %v", m.served, m.everClosed)
	}
}

func TestThoseWhoComeBeforeTheOpeningAreShuffled(t *testing.T) {
	s := bigSale()
	opens := 43 * time.Second
	s.over, s.rules.Opens = 80*time.Second, epoch+opens
	m := s.run()
	var early, inOrder, mixed, ahead float64
	for range 100_000 {
		a, b := &m.all[m.random.IntN(len(m.all))], &m.all[m.random.IntN(len(m.all))]
		switch {
		case a.admitted < opens:
			t.Fatalf("a buyer got in at %v", a.admitted)
		case a.came < b.came && b.came < opens:
			early, inOrder = early+1, inOrder+float64(btoi(a.admitted < b.admitted))
		case a.came < opens && b.came > opens+time.Second:
			mixed, ahead = mixed+1, ahead+float64(btoi(a.admitted < b.admitted))
		}
	}
	o := m.outcome()
	if t.Log(o); inOrder/early < 0.48 || inOrder/early > 0.52 || ahead/mixed < 0.99 || o.used < 0.9 {
		t.Errorf("%.3f of the early are in order, and %.3f ahead of the later", inOrder/early, ahead/mixed)
	}
}

func TestCapsHold(t *testing.T) {
	s := bigSale()
	s.buyers, s.rules.MaxRate = 20_000, 100
	if m := s.run(); m.now < 195*time.Second || m.now > 225*time.Second || m.outcome().inOrder < 0.99 {
		t.Errorf("at 100 a second, 20,000 buyers: %v", m.outcome())
	}
	s.rules, s.think = Rules{MaxActive: 1000}, 10*time.Second
	m := s.run()
	if t.Log(m.outcome(), m.mostActive); m.mostActive > 1050 || m.now > 500*time.Second {
		t.Errorf("%d were in at once, under a cap of 1,000: %v", m.mostActive, m.outcome())
	}
}

func TestCalleeSetsThePace(t *testing.T) {
	s := bigSale()
	s.capacity, s.callee, s.buyers = 6000, 1000, 100_000
	m := s.run()
	o := m.outcome()
	if t.Log(o, m.lateCalls); m.lateCalls > 3*s.buyers/20 || o.used < 0.8 || o.inOrder < 0.99 {
		t.Errorf("%d calls waited for half their deadline", m.lateCalls)
	}
}
