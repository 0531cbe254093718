package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/plan/route"
)

// The clock is the test's, so the limits are absolute. Package faults has the same
// test on real processes, where they follow the machine's speed.
func TestThreeTimesTheLoadOnAPerfectMachine(t *testing.T) {
	const (
		quota, service, deadline = 8, 200 * time.Millisecond, 2 * time.Second
		from, to                 = 5 * time.Second, 15 * time.Second
	)
	img := smallImage(t)
	synctest.Test(t, func(t *testing.T) {
		spec := manifest.NewCloned("f")
		spec.Deadline = deadline
		invoked := make(chan invocation)
		go func() {
			for i := range invoked {
				time.AfterFunc(service, i.answer)
			}
		}()
		defer close(invoked)
		pool := puppetPool(t, spec, img, quota, invoked)
		defer pool.Close()
		peers := mesh.New(mesh.Config{})
		defer time.Sleep(time.Second) // for the watchdog to end
		defer peers.Close()
		f := New("node", peers, func(string) {}, Options{}).Add(spec, pool, 0)
		f.SetRoutes(&route.Table{})

		var buyers sync.WaitGroup
		var mu sync.Mutex
		var good int
		var refusals []time.Duration
		random := rand.New(rand.NewPCG(1, 2))
		for began := time.Now(); time.Since(began) < to; time.Sleep(time.Duration(random.ExpFloat64() * float64(service) / (3 * quota))) {
			buyers.Go(func() {
				sent := time.Now()
				_, trouble := f.serve(context.Background(), nil, abi.AppendRequest(nil, "GET", "/", "shop", nil, nil), route.Client, sent.Add(deadline))
				mu.Lock()
				defer mu.Unlock()
				switch at := time.Since(began); {
				case trouble != nil && trouble != overloaded:
					t.Errorf("overload must end in an answer or a refusal: %+v", trouble)
				case at < from || at >= to:
				case trouble != nil:
					refusals = append(refusals, time.Since(sent))
				case time.Since(sent) <= deadline:
					good++
				}
			})
		}
		buyers.Wait()
		if share := float64(good) / float64(quota*(to-from)/service); share <= 0.9 {
			t.Errorf("good answers are at %.1f%% of capacity, and should stay above 90%%", 100*share)
		}
		if slices.Sort(refusals); len(refusals) == 0 || refusals[len(refusals)*9/10] > deadline/4 {
			t.Errorf("the excess should be refused early; %d were refused", len(refusals))
		}
	})
}
