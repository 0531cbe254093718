package dispatch

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestStreamThatBeginsDuringAReleaseAtAFullQuotaGetsItsGrace(t *testing.T) {
	bug := testenv.KnownBug(t, "J1507")
	inHall(t, hall{}, 1, 1, func(t *testing.T, h *hall) {
		next := serverSource("room", 2)
		grace := next.Function.StreamGrace
		endOf(h.get(0, "/events").Body)
		follow := func(done func() bool) {
			for ; !done(); time.Sleep(time.Second / 4) {
				h.pool.SetSource(next.Snapshot, next)
			}
		}
		released := time.Now()
		follow(func() bool { return time.Since(released) > grace/2 })
		ended, began := endOf(h.get(1, "/events").Body), time.Now()
		follow(func() bool { return len(ended) > 0 || time.Since(began) >= grace })
		if lasted := time.Since(began); lasted < grace {
			bug.Errorf("the stream was cut after %v of its %v", lasted, grace)
		}
	})
}

func TestRecallOfRightsWaitsForTheGraceOfStreams(t *testing.T) {
	for recalled := 1; recalled <= 2; recalled++ {
		inHall(t, hall{}, 1, 2, func(t *testing.T, h *hall) {
			grace := serverSource("room", 1).Function.StreamGrace
			h.pool.SetTarget(2)
			time.Sleep(time.Second)
			first, second := endOf(h.get(0, "/events").Body), endOf(h.get(1, "/events").Body)
			h.pool.BeginGift(map[string]int{"peer": recalled}, true)
			h.pool.SetFleet(plan.Outlook{NoneReady: recalled == 2, FleetHeld: 2, FleetWanted: 2})
			for began := time.Now(); time.Since(began) < grace; time.Sleep(time.Second) {
				if h.pool.SetTarget(2); len(first)+len(second) > 0 || h.pool.Covered() {
					t.Fatalf("%v after %d were recalled, a stream or its right is gone", time.Since(began), recalled)
				}
			}
			if time.Sleep(time.Second); !h.pool.Covered() {
				t.Errorf("the %d rights are not free after the grace", recalled)
			}
		})
	}
}

func TestReleaseKeepsInstancesInServiceIfNoNewStreamsCome(t *testing.T) {
	inHall(t, hall{}, 1, 2, func(t *testing.T, h *hall) {
		h.pool.SetTarget(2)
		time.Sleep(time.Second)
		endOf(h.get(0, "/events").Body)
		endOf(h.get(1, "/events").Body)
		h.pool.SetFleet(plan.Outlook{FleetHeld: 2, Lasting: 2})
		next := serverSource("room", 2)
		for began := time.Now(); time.Since(began) < next.Function.StreamGrace; time.Sleep(time.Second) {
			if h.pool.SetSource(next.Snapshot, next); h.pool.Status().Ready != 2 {
				t.Fatalf("an instance is out of service after %v", time.Since(began))
			}
		}
	})
}
