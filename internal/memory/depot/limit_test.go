package depot

import (
	"errors"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/telemetry/event"
)

func TestLimitHoldsAsTheWaitForAFirstCloneEnds(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "a2")
	m := f.publishSeveral(2)
	n := f.start("a2", roomFor(1, m[0]))
	n.rank(m...)
	n.Expect(image.Size{Memory: m[1].MemoryBytes})
	check(t, n.Fetch(m[0], from("a1")))
	// Its payloads have no room beside it once it counts.
	for began := time.Now(); n.Stats().ImageBytes > image.Footprint(m[0]); time.Sleep(time.Millisecond) {
		if held := n.Stats().StandbyBytes; held > n.config.StandbyLimit || time.Since(began) > patience {
			t.Fatalf("after %v, %d bytes are on standby and the limit is %d", time.Since(began), held, n.config.StandbyLimit)
		}
	}
}

func TestPreloadStaysWithinTheLimit(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "a2")
	m := f.publishSeveral(3)
	n := f.start("a2", roomFor(1, m[0]))
	n.rank(m...)
	for _, m := range m {
		check(t, n.Replicate(t.Context(), m, []string{"a1"}))
	}
	for i, wanted := range []int{1, 0} {
		check(t, n.Preload(m[wanted]))
		if held := n.Stats().ImageBytes; held > n.config.StandbyLimit {
			t.Fatalf("images take %d bytes, over the limit of %d", held, n.config.StandbyLimit)
		}
		eventually(t, "the preload", func() bool { return len(n.eventsOf(event.FetchDone)) == i+1 })
		if s := n.statusOf(m[wanted]); s.Took == 0 {
			t.Error("the preload was held back")
		}
	}
	if err := n.Preload(m[2]); !errors.Is(err, ErrStandbyFull) {
		t.Errorf("the least wanted of all: %v", err)
	}
	n.expectImages(m[0])
}
