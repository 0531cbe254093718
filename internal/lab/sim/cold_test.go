package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// A coldShop runs a function whose instances take long to start, with a minimum and next to no load.
type coldShop struct {
	*world
	fewest int // instances that were ready at any moment
}

func newColdShop(t *testing.T, sites string, quota, least int, start time.Duration) *coldShop {
	s := &coldShop{world: sale{sites: sites, quota: quota, start: "instances: 0, where: spread", calm: 1, peak: 1}.world(t)}
	if err := s.play(t.Context()); err != nil {
		t.Fatal(err)
	}
	f := s.functions[0]
	f.setMin(least)
	s.advance(s.now + time.Minute) // for what the traffic started to go
	s.Policy.Cold, f.ColdStart = true, start
	s.advance(s.now + time.Second)
	if s.fewest = s.ready(); s.fewest != least {
		t.Fatalf("%d instances are ready, for a minimum of %d", s.fewest, least)
	}
	s.every(5*time.Millisecond, nil, func() bool {
		s.fewest = min(s.fewest, s.ready())
		return true
	})
	return s
}

func (s *coldShop) ready() (total int) {
	for n := range s.nodes {
		total += n.deployments[0].core.Ready()
	}
	return total
}

func (s *coldShop) running() *node {
	runs := func(m *machine) bool { return m.running() && m.node.deployments[0].core.Ready() > 0 }
	return s.machines[slices.IndexFunc(s.machines, runs)].node
}

func forColdShops(t *testing.T, test func(*testing.T, *coldShop, int)) {
	for _, sites := range []string{"[4]", "[1, 1, 1]", "[2, 2]"} {
		for _, c := range []struct {
			quota, least int
			start        time.Duration
		}{{2, 1, 4 * time.Second}, {16, 1, 15 * time.Second}, {8, 3, 4 * time.Second}} {
			t.Run(fmt.Sprintf("%s quota=%d min=%d start=%v", sites, c.quota, c.least, c.start), func(t *testing.T) {
				t.Parallel()
				test(t, newColdShop(t, sites, c.quota, c.least, c.start), c.least)
			})
		}
	}
}

func TestDrainWaitsForASuccessorThatStartsSlowly(t *testing.T) {
	forColdShops(t, func(t *testing.T, s *coldShop, least int) {
		for range 3 {
			n := s.running()
			n.stop()()
			if !s.await(t.Context(), drainTimeout-time.Second, func() bool { return n.dead }) {
				t.Fatalf("%s did not end its drain", n.name)
			}
			s.advance(s.now + 2*time.Second)
			if s.fewest < least {
				t.Fatalf("only %d were ready for a while as %s stopped", s.fewest, n.name)
			}
		}
	})
}

func TestReleaseStartsAReplicaBeforeItEndsOne(t *testing.T) {
	forColdShops(t, func(t *testing.T, s *coldShop, least int) {
		f := s.functions[0]
		for range 2 {
			before := f.published
			s.publish(f, false)
			s.await(t.Context(), time.Minute, func() bool { return f.published != before })
			f.setMin(least)
			s.advance(s.now + time.Minute)
			if in := s.running().deployments[0].instances[0]; in.snapshot != f.published {
				t.Fatalf("%s still runs %s", in.id, in.snapshot.id)
			}
		}
		if s.fewest < least {
			t.Errorf("only %d were ready for a while", s.fewest)
		}
	})
}

func TestMinimumMovesToANamedNodeOnlyOnceItsReplicaIsReady(t *testing.T) {
	forColdShops(t, func(t *testing.T, s *coldShop, least int) {
		to := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.node != s.running() })]
		s.scale(&scaleRequest{fn: s.functions[0], instances: least, nodes: []string{to.name}}, forGood)
		s.advance(s.now + time.Minute)
		if has := to.node.deployments[0].core.Ready(); s.fewest < least || has < least {
			t.Errorf("only %d were ready for a while, and %s has %d", s.fewest, to.name, has)
		}
	})
}

func TestStartsThatOutlastAScaleRequestAreKept(t *testing.T) {
	const total = 12
	for _, sites := range []string{"[4]", "[1, 1, 1]", "[2, 2]"} {
		s := newColdShop(t, sites, 16, 1, 50*time.Second)
		before, began := s.countForks(), s.now
		s.scale(&scaleRequest{fn: s.functions[0], instances: total, done: func(_ int, failure string) {
			if took := s.now - began; took > 30*time.Second || !strings.Contains(failure, "11 are still starting") {
				t.Errorf("in %s the request ended after %v with %q", sites, took, failure)
			}
		}}, forGood)
		s.advance(s.now + 55*time.Second)
		if started := s.countForks() - before; s.ready() != total || started != total-1 {
			t.Errorf("in %s, %d are ready after %d starts", sites, s.ready(), started)
		}
	}
}

// setMin changes the function's minimum, until its next release.
func (f *function) setMin(instances int) {
	record := *f.record
	record.Min = instances
	f.record = &record
	for n := range f.world.nodes {
		n.syncCatalog()
	}
}

func (w *world) countForks() (forks int) {
	for _, m := range w.machines {
		forks += m.forks
	}
	return forks
}
