package dispatch

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/runtime"
)

// An outage is a runtime whose replicas start without their host while it is down.
type outage struct {
	*freezer
	mu      sync.Mutex
	down    bool
	lacking map[string]bool // by instance, for all that have started
}

func (o *outage) Start(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	replica, err := o.freezer.Start(ctx, spec)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.lacking[spec.ID] = o.down; o.down {
		go spec.Judged("a call failed")
	} else {
		go spec.Judged("")
	}
	return replica, err
}

// last lets time pass as a planner would. It returns the fewest that were ready, the starts, and those that lack their host in the end.
func (o *outage) last(p *Pool, target int, down bool, length time.Duration) (fewest, starts, lacking int) {
	o.mu.Lock()
	o.down, starts, fewest = down, -len(o.lacking), target
	o.mu.Unlock()
	p.SetTarget(target)
	time.Sleep(time.Second / 2)
	for began := time.Now(); time.Since(began) < length; time.Sleep(25 * time.Millisecond) {
		p.SetTarget(target)
		fewest = min(fewest, p.Status().Ready)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, in := range p.Instances() {
		if o.lacking[in.ID] {
			lacking++
		}
	}
	return fewest, starts + len(o.lacking), lacking
}

func TestReplicasServeThroughAnOutageAndAreReplacedAfterIt(t *testing.T) {
	const target = 4
	img := smallImage(t)
	for name, c := range map[string]struct{ rights, fewest, mostStarts int }{"spare rights": {8, 4, 35}, "full quota": {4, 3, 15}} {
		synctest.Test(t, func(t *testing.T) {
			o := &outage{freezer: newFreezer(t, img, c.rights), lacking: map[string]bool{}}
			o.node.Runtime = o
			source := serverSource("shop", 1).AsCold()
			p := o.serving(&source, c.rights)
			defer p.Shutdown()
			sound := p.Instances()[0].ID
			if fewest, starts, lacking := o.last(p, target, true, 5*time.Minute); fewest < c.fewest || starts > c.mostStarts || lacking == 0 {
				t.Errorf("%s: the outage had %d ready at worst and %d starts, and left %d without the host", name, fewest, starts, lacking)
			}
			if fewest, starts, lacking := o.last(p, target, false, 5*time.Minute); fewest < c.fewest || starts != target-1 || lacking > 0 {
				t.Errorf("%s: after it %d were ready at worst, %d started, and %d still lack the host", name, fewest, starts, lacking)
			}
			if p.Instances()[0].ID != sound {
				t.Errorf("%s: the replica from before the outage has gone", name)
			}
		})
	}
}

func TestReplicaFromBeforeAnOutageIsAskedFirstAndStoppedLast(t *testing.T) {
	img := smallImage(t)
	synctest.Test(t, func(t *testing.T) {
		o := &outage{freezer: newFreezer(t, img, 4), lacking: map[string]bool{}}
		o.node.Runtime = o
		source := serverSource("shop", 1).AsCold()
		p := o.serving(&source, 4)
		defer p.Shutdown()
		sound := p.Instances()[0].ID
		o.last(p, 3, true, 0)

		p.mu.Lock()
		first := p.rules.TakeIdle()
		p.rules.Release(first)
		p.mu.Unlock()
		if instanceOf(first).ID != sound {
			t.Error("a request went to a replica that may lack its data")
		}
		o.last(p, 4, true, 0) // a newer one is now the warmest
		if _, _, lacking := o.last(p, 1, true, 0); lacking > 0 {
			t.Error("a scale-in kept such a replica")
		}
	})
}
