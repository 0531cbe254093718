package sim

import (
	"fmt"
	"testing"
	"time"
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
