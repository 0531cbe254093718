package depot

import (
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/workset"
	"github.com/forktree/forktree/internal/sys/poll"
)

func forecast(s ImageStatus) workset.Forecast {
	return workset.Predict(s.Arrival, 250*time.Millisecond, workset.Forecast{})
}

// A modelled latency is a floor, so a busy machine cannot change the outcome.
func TestSlowFaultsStartACloneOnlyIfAskedTo(t *testing.T) {
	t.Parallel()
	needLazy(t)
	const latency = 20 * time.Millisecond
	f := newFleet(t, "a1", "a2", "a3")
	hold, let := holdBulk()
	f.publisher("a1", hold)
	slow := func(c *Config) { c.LazyLatency = latency }
	choosy, forced := f.start("a2", patient, slow), f.start("a3", patient, slow)
	feed := lazily(from("a1"), "a1")
	forced.fetch(feed)
	feed.Eager = false
	img := choosy.fetch(feed)

	eventually(t, "the code", func() bool { return poll.Closed(img.CodeReady()) && choosy.status().Lazy && forced.status().Startable })
	if s := choosy.status(); forecast(s).Start || !forecast(forced.status()).Start {
		t.Errorf("a clone could start on a slow link: %+v", s)
	}

	let()
	f.awaitRight(img)
	if s := choosy.status(); !s.Startable {
		t.Errorf("once whole: %+v", s)
	}
}

func TestStatusSaysHowMuchOfTheWorkingSetIsMissing(t *testing.T) {
	t.Parallel()
	needLazy(t)
	f := newFleet(t, "a1", "a2")
	hold, _ := holdBulk()
	f.publisher("a1", hold)
	child := f.start("a2", patient)
	feed := lazily(from("a1"), "a1")
	feed.Eager = false
	img := child.fetch(feed)

	eventually(t, "the code", func() bool { return poll.Closed(img.CodeReady()) && child.status().Lazy })
	whole := imagetest.New(t, f.contents)
	for i := range f.manifest.Chunks() - 1 {
		check(t, whole.WithChunk(i, func(seal, payload []byte) error { return img.Put(slices.Concat(seal, payload)) }))
	}
	set := snapshot.NewBitmap(f.manifest.Chunks())
	for _, i := range []int{f.manifest.Chunks() - 2, f.manifest.Chunks() - 1} {
		before := child.status().Arrival.SetChunks
		set.Set(i)
		img.AddToWorkingSet(set)
		if s := child.status(); !s.Startable || s.Whole || s.Arrival.Missing != 1 || s.Arrival.SetChunks != before+1 || (s.Arrival.SetMissing == 1) == img.Has(i) {
			t.Errorf("with chunk %d in the set: %+v", i, s)
		}
	}
}

// Orphans may turn to each other while their parent is stalled.
func TestLazyLinksInARingAreGivenUp(t *testing.T) {
	t.Parallel()
	needLazy(t)
	f := newFleet(t, "a1", "a2", "a3")
	hold, _ := holdBulk()
	f.publisher("a1", hold)
	one, other := f.start("a2", patient), f.start("a3", patient)
	one.fetch(from("a1"))
	other.fetch(from("a1"))
	one.fetch(lazily(from("a1"), "a3", "a1"))
	other.fetch(lazily(from("a1"), "a2", "a1"))
	eventually(t, "the code", func() bool { return one.status().Startable && other.status().Startable })
}
