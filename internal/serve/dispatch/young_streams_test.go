package dispatch

import (
	"testing"
	"time"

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
