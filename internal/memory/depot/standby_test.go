package depot

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// publishSeveral starts a1 with snapshots of one size.
func (f *fleet) publishSeveral(count int, adjust ...func(*Config)) (all []snapshot.Manifest) {
	publisher := f.start("a1", adjust...)
	for seed := range count {
		contents, _ := imagetest.Synthetic(byte(seed), 4<<20, 0.5)
		m, err := publisher.Save(f.t.Context(), contents, nil)
		check(f.t, err)
		all = append(all, m)
	}
	return all
}

// roomFor sets a standby limit that holds so many images, without their payloads.
func roomFor(images int64, m snapshot.Manifest) func(*Config) {
	return func(c *Config) { c.StandbyLimit = images * image.Footprint(m) }
}

func (n *node) rank(wanted ...snapshot.Manifest) {
	var ranked []Preference
	for _, m := range wanted {
		ranked = append(ranked, Preference{ID: m.ID()})
	}
	n.Prefer(ranked)
}

func (n *node) statusOf(m snapshot.Manifest) (s ImageStatus) {
	all := n.Images()
	if at := slices.IndexFunc(all, func(s ImageStatus) bool { return s.ID == m.ID() }); at >= 0 {
		s = all[at]
	}
	return s
}

// standBy makes a standby copy, and returns its memory's file once it is at rest.
func (n *node) standBy(m snapshot.Manifest, parent string) os.FileInfo {
	t := n.fleet.t
	t.Helper()
	check(t, n.FetchStandby(m, from(parent)))
	eventually(t, "a standby copy", func() bool {
		if held := n.Stats().StandbyBytes; held > n.config.StandbyLimit {
			t.Fatalf("%d bytes are on standby, over the limit of %d", held, n.config.StandbyLimit)
		}
		s := n.statusOf(m)
		return s.Whole && !s.Standby
	})
	return n.file(m)
}

// file identifies the memory of an image.
func (n *node) file(m snapshot.Manifest) os.FileInfo {
	n.Depot.mu.Lock()
	defer n.Depot.mu.Unlock()
	info, err := n.images[m.ID()].image.MemoryFile().Stat()
	check(n.fleet.t, err)
	return info
}

func (n *node) expectImages(want ...snapshot.Manifest) {
	n.fleet.t.Helper()
	missing := slices.IndexFunc(want, func(m snapshot.Manifest) bool { return n.statusOf(m).Total == 0 })
	if got := len(n.Images()); got != len(want) || missing >= 0 {
		n.fleet.t.Fatalf("there are %d images, want %d; the first that is missing: %d", got, len(want), missing)
	}
}

func TestStandbyCopyDisplacesOnlyWhatIsWantedLess(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "a2")
	m := f.publishSeveral(4)
	n := f.start("a2", roomFor(2, m[0]))
	n.rank(m...)
	n.standBy(m[1], "a1")
	least := n.standBy(m[2], "a1")
	if err := n.FetchStandby(m[3], from("a1")); !errors.Is(err, ErrStandbyFull) {
		t.Errorf("the least wanted of all: %v", err)
	}
	if !os.SameFile(least, n.standBy(m[0], "a1")) {
		t.Error("the least wanted image was not overwritten in place")
	}
	n.expectImages(m[0], m[1])

	n.Prefer([]Preference{{m[3].ID(), true}, {ID: m[0].ID()}, {ID: m[1].ID()}})
	n.standBy(m[3], "a1")
	n.expectImages(m[0], m[1], m[3])
	n.rank(m[3], m[0], m[1])
	n.expectImages(m[0], m[3])
}

func TestLimitTakesPayloadsThenTheBlankThenImages(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "a2")
	m := f.publishSeveral(4)
	size := image.Footprint(m[0])
	n := f.start("a2", roomFor(2, m[0]))
	var releases []func()
	n.rank(m...)
	for _, m := range m[:3] {
		check(t, n.Fetch(m, from("a1")))
		img, release, _ := n.Acquire(m.ID())
		f.awaitWhole(img)
		releases = append(releases, release)
	}
	eventually(t, "the fetches to end", func() bool { return len(n.eventsOf(event.FetchDone)) == 3 })
	n.Expect(image.Size{Memory: m[3].MemoryBytes})
	eventually(t, "a blank", func() bool { return n.Stats().ReserveBytes == m[3].MemoryBytes })
	for i, want := range []int64{size + m[3].MemoryBytes, 2 * size, 2 * size} {
		releases[i]()
		if got := n.Stats().StandbyBytes; got != want {
			t.Errorf("with %d idle, %d bytes are on standby; want %d", i+1, got, want)
		}
	}
	n.expectImages(m[0], m[1])
}

func TestDemandedImageWaitsForItsFirstCloneWithNoStandbyMemory(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "a2")
	m, n := f.publishSeveral(1), f.start("a2")
	n.rank(m...)
	check(t, n.Fetch(m[0], from("a1")))
	eventually(t, "the image", func() bool { return len(n.eventsOf(event.FetchDone)) == 1 })
	eventually(t, "its eviction", func() bool { return len(n.eventsOf(event.Evicted)) == 1 })
	if waited := n.eventsOf(event.Evicted)[0].Time.Sub(n.eventsOf(event.FetchStarted)[0].Time); waited < firstCloneWait {
		t.Errorf("it went after %v", waited)
	}
}

func TestArrivingStandbyCopyGivesWay(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "a2")
	hold, let := holdBulk()
	m := f.publishSeveral(3, hold)
	n := f.start("a2", patient, withReserve)
	n.rank(m...)
	check(t, n.FetchStandby(m[0], from("a1")))
	first := n.file(m[0])
	n.CancelStandby(m[0].ID())
	n.expectImages()
	check(t, n.FetchStandby(m[1], from("a1")))
	check(t, n.Fetch(m[2], from("a1")))
	if n.expectImages(m[2]); !os.SameFile(first, n.file(m[2])) {
		t.Error("the memory did not pass from the cancelled copy to the next, and on to the demand")
	}

	check(t, n.FetchStandby(m[0], from("a1")))
	check(t, n.Fetch(m[0], from("a1")))
	n.CancelStandby(m[0].ID())
	if s := n.statusOf(m[0]); s.Standby || s.Total == 0 {
		t.Errorf("a copy that was demanded: %+v", s)
	}
	let()
	eventually(t, "both images", func() bool { return n.statusOf(m[0]).Whole && n.statusOf(m[2]).Whole })
}

func TestReleaseOverwritesTheDroppedRevision(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "a2")
	m := f.publishSeveral(2)
	n := f.start("a2", roomFor(1, m[0]))
	n.rank(m...)
	old := n.standBy(m[0], "a1")
	n.Expect(image.SizeOf(m[1]))
	n.Drop(m[0].ID())
	if !os.SameFile(old, n.standBy(m[1], "a1")) {
		t.Error("the new revision got other memory")
	}
	n.Expect(image.Size{})
	n.Drop(m[1].ID())
	eventually(t, "a blank that nobody wants to go", func() bool { return n.Stats().StandbyBytes == 0 })
}

// The pace is a floor on the time, so a busy machine cannot change the outcome.
func TestStandbyCopyIsPacedAndThenLosesItsPayloads(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "a2")
	f.publisher("a1")
	n := f.start("a2", withReserve)
	n.rank(f.manifest)
	began := time.Now()
	n.standBy(f.manifest, "a1")
	if rate := float64(f.manifest.MemoryBytes) / time.Since(began).Seconds(); rate > 110e6 {
		t.Errorf("it came at %.0f MB/s", rate/1e6)
	}
	_, release, _ := n.Acquire(f.manifest.ID())
	defer release()
	eventually(t, "the payloads to go", func() bool { return n.Stats().ImageBytes == image.Footprint(f.manifest) })
}

func TestImageWithoutPayloadsLeavesSendingToACachedFile(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "a2")
	publisher := f.publisher("a1")
	check(t, publisher.Fetch(f.manifest, from()))
	eventually(t, "the payloads to go", func() bool { return publisher.Stats().ImageBytes == image.Footprint(f.manifest) })
	check(t, publisher.Verify(f.manifest.ID())) // which brings the file into the cache
	child := f.start("a2", patient)
	f.awaitRight(child.fetch(from("a1")))
	if got := child.received(); got >= f.manifest.MemoryBytes {
		t.Errorf("%d bytes were sent, and the file has %d", got, f.manifest.WireBytes)
	}
}
