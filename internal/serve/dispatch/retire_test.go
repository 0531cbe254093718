package dispatch

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/plan/pool"
)

func TestStreamsLoseTheirGraceOnlyIfAHigherPriorityTakesTheirRoom(t *testing.T) {
	for name, c := range map[string]struct {
		server  hall
		retired bool
	}{
		"in service":         {},
		"already retired":    {retired: true},
		"full of one stream": {server: hall{workers: 1, threads: 1}},
	} {
		for _, outranked := range []bool{false, true} {
			inHall(t, c.server, 1, 1, func(t *testing.T, h *hall) {
				ended := endOf(h.get(0, "/events").Body)
				for range 2 {
					if time.Sleep(time.Second); c.retired {
						h.pool.SetTarget(0)
					}
				}
				h.pool.SetAllotment(allot.Allotment{Capped: true, Outranked: outranked})
				h.pool.SetTarget(0)
				if time.Sleep(time.Second); len(ended) > 0 != outranked {
					t.Errorf("%s, and outranked is %v: the stream was cut at once is %v", name, outranked, len(ended) > 0)
				}
				if time.Sleep(manifest.New("").StreamGrace); h.pool.Status().Live > 0 {
					t.Errorf("%s, and outranked is %v: the instance keeps its room after the grace", name, outranked)
				}
			})
		}
	}
}

func TestNoInstanceWithAStreamIsReplacedForATrace(t *testing.T) {
	inHall(t, hall{workers: 1, threads: 1}, 1, replaceAmong, func(t *testing.T, h *hall) {
		h.pool.SetTarget(replaceAmong)
		time.Sleep(time.Second)
		for range replaceAmong {
			endOf(h.get(0, "/events").Body)
		}
		p := h.pool
		p.mu.Lock()
		defer p.mu.Unlock()
		source := p.source()
		source.Feeding, source.CostlyForks, p.rules.Sizer = true, false, pool.Sizer{Target: replaceAmong}
		for range replaceAmong {
			buyer := &instances.Waiter{}
			p.rules.Enqueue(buyer)
			defer p.rules.Dequeue(buyer)
		}
		if p.makeRoomToTrace(); p.rules.Ready() != replaceAmong {
			t.Error("an instance with a stream was retired")
		}
	})
}
