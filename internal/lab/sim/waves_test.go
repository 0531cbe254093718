package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestReleaseAtAFullQuotaKeepsHalfOfTheReplicas(t *testing.T) {
	for sites, quota := range map[string]int{"[2]": 2, "[3]": 3, "[1, 1, 1]": 3, "[2, 2]": 4, "[4, 3, 1]": 8} {
		for _, start := range []time.Duration{time.Second, 10 * time.Second} {
			t.Run(fmt.Sprint(sites, start), func(t *testing.T) {
				t.Parallel()
				s := newColdShop(t, sites, quota, quota, start)
				f := s.functions[0]
				before := f.published
				s.publish(f, false)
				s.await(t.Context(), time.Minute, func() bool { return f.published != before })
				f.setMin(quota)
				s.advance(s.now + 8*time.Second + 3*start)
				for n := range s.nodes {
					for _, in := range n.deployments[0].instances {
						if in.snapshot != f.published {
							t.Errorf("%s still runs %s", in.id, in.snapshot.id)
						}
					}
				}
				if s.fewest < quota/2 || s.ready() != quota {
					t.Errorf("only %d were ready for a while, and %d are now", s.fewest, s.ready())
				}
			})
		}
	}
}

func TestReleaseAtAQuotaOfOneKeepsAnInstanceReady(t *testing.T) {
	bug, s := testenv.KnownBug(t, "K28"), newColdShop(t, "[2]", 1, 1, 5*time.Second)
	f := s.functions[0]
	before := f.published
	s.publish(f, false)
	s.await(t.Context(), time.Minute, func() bool { return f.published != before })
	f.setMin(1)
	s.advance(s.now + 30*time.Second)
	if s.ready() != 1 || !s.running().deployments[0].core.Runs(f.published.id) {
		t.Fatal("the release has not taken over")
	}
	if s.fewest == 0 {
		bug.Errorf("no instance was ready while the successor started")
	}
}
