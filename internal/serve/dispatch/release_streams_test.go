package dispatch

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/takeover"
)

func TestReleaseAtAFullQuotaEndsInTimeWhateverTheStreamsGrace(t *testing.T) {
	inHall(t, hall{}, 1, 1, func(t *testing.T, h *hall) {
		patient, last := serverSource("room", 2), serverSource("room", 3)
		patient.Function.StreamGrace = 10 * time.Minute
		for _, next := range []*Source{patient, last} {
			endOf(h.get(0, "/events").Body)
			for began := time.Now(); ; time.Sleep(time.Second / 4) {
				if answer, err := h.try(1, "/position", nil); err == nil && answer.Snapshot == next.Snapshot.String() {
					break
				}
				if time.Since(began) >= takeover.Limit {
					t.Fatal("the new revision does not serve at the limit")
				}
				h.pool.SetSource(next.Snapshot, next)
			}
		}
	})
}
