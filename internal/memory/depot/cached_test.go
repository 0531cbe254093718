package depot

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/memory/diskcache"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/telemetry/event"
)

const cachedBytes = 4 << 20

// withCache has room for two snapshots of cachedBytes, and not for three.
func withCache(c *Config) { c.CacheLimit, c.Keys = 10<<20, []snapshot.Key{newKey} }

// beforeReads has each read of a cached copy call do first.
func beforeReads(do func()) func(*Config) {
	return func(c *Config) {
		c.Hooks.WrapCacheReads = func(disk io.ReaderAt) io.ReaderAt { return delayedDisk{disk, do} }
	}
}

type delayedDisk struct {
	disk  io.ReaderAt
	delay func()
}

func (d delayedDisk) ReadAt(p []byte, offset int64) (int, error) {
	d.delay()
	return d.disk.ReadAt(p, offset)
}

func diskFirst(feed source.Feed) source.Feed {
	feed.DiskFirst = true
	return feed
}

// newCachingFleet has a1 store the snapshot, and a2 cache it.
func newCachingFleet(t *testing.T, adjust ...func(*Config)) (f *fleet, publisher, n *node) {
	t.Parallel()
	f = newPlainFleet(t, cachedBytes, 1, "a1", "a2", "a3")
	publisher, n = f.publisher("a1"), f.start("a2", append(adjust, withCache)...)
	n.cacheCopy(f.manifest, "a1")
	return f, publisher, n
}

func (n *node) cacheCopy(m snapshot.Manifest, parent string, displace ...snapshot.ID) {
	t := n.fleet.t
	t.Helper()
	eventually(t, "room on the disk", func() bool { return n.Cached().Limit == n.config.CacheLimit })
	check(t, n.Cache(m, from(parent), displace, func() { t.Error("the copy failed") }))
	eventually(t, "a cached copy", func() bool { return n.cache.Has(m.ID()) })
}

func (n *node) cacheFiles() []string {
	paths, err := filepath.Glob(filepath.Join(n.config.Dir, "cache", "*"))
	check(n.fleet.t, err)
	return paths
}

func (n *node) awaitEmptyCache() {
	n.fleet.t.Helper()
	eventually(n.fleet.t, "an empty cache", func() bool { return len(n.cacheFiles()) == 0 && n.Cached().Bytes == 0 })
}

func (n *node) saveAnother(seed byte) snapshot.Manifest {
	contents, _ := imagetest.Synthetic(seed, cachedBytes, 1)
	m, err := n.Save(n.fleet.t.Context(), contents, nil)
	check(n.fleet.t, err)
	return m
}

func TestRestartedNodeIsReadyFromItsCacheAlone(t *testing.T) {
	f, publisher, n := newCachingFleet(t)
	publisher.stop()
	for _, feed := range []source.Feed{diskFirst(from("a1")), from("a1"), {Remote: true}} {
		n.stop()
		n = f.start("a2", withCache)
		eventually(t, "the copy from before", func() bool { return n.cache.Has(f.manifest.ID()) })
		f.awaitRight(n.fetch(feed))
		eventually(t, "the end of the fetch", func() bool { return len(n.eventsOf(event.FetchDone)) == 1 })
	}
}

func TestCachedCopyIsEncryptedAndFeedsOthersButIsNotStored(t *testing.T) {
	f, publisher, n := newCachingFleet(t)
	publisher.stop()
	file, err := os.ReadFile(n.cacheFiles()[0])
	check(t, err)
	if len(file) < cachedBytes || int64(len(file)) > n.Cached().Bytes || bytes.Contains(file, f.memory[:32]) {
		t.Errorf("the file has %d bytes, counts as %d, or shows the memory", len(file), n.Cached().Bytes)
	}
	if stored, err := n.Files(); err != nil || len(stored)+len(n.Stored())+len(n.Verifying()) > 0 {
		t.Errorf("it counts as stored: %v, %v", stored, err)
	}
	f.awaitRight(f.start("a3").fetch(from("a2")))
}

// swapChunks exchanges a file's last two chunks, which are of one size and are each sound.
func swapChunks(path string) error {
	m, err := snapshot.VerifyFile(path, newKey)
	if err != nil {
		return err
	}
	file, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	const cipherOverhead = 28
	size := m.SealSize() + snapshot.ChunkSize + cipherOverhead
	at := len(file) - 2*size
	return os.WriteFile(path, slices.Concat(file[:at], file[at+size:], file[at:at+size]), 0o600)
}

func TestCachedCopyThatIsRottenOrGoneCostsOnlyTime(t *testing.T) {
	flip := func(at int) func(string) error {
		return func(path string) error {
			file, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			file[at] ^= 1
			return os.WriteFile(path, file, 0o600)
		}
	}
	for name, spoil := range map[string]func(path string) error{
		"a chunk":            flip(cachedBytes / 2),
		"its head":           flip(30),
		"two chunks swapped": swapChunks,
		"cut short":          func(path string) error { return os.Truncate(path, cachedBytes/2) },
		"its folder":         func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			f, _, n := newCachingFleet(t)
			check(t, spoil(n.cacheFiles()[0]))
			f.awaitRight(n.fetch(diskFirst(from("a1"))))
		})
	}
	t.Run("a child finds it", func(t *testing.T) {
		f, _, n := newCachingFleet(t)
		check(t, flip(cachedBytes/2)(n.cacheFiles()[0]))
		f.start("a3").fetch(from("a2"))
		n.awaitEmptyCache()
		n.cacheCopy(f.manifest, "a1")
	})
	t.Run("nobody else has it", func(t *testing.T) {
		f, publisher, n := newCachingFleet(t)
		publisher.stop()
		check(t, flip(cachedBytes/2)(n.cacheFiles()[0]))
		img := n.fetch(diskFirst(from("a1")))
		eventually(t, "the loss of the image", func() bool { return img.Err() != nil })
		if img.Count() != f.manifest.Chunks()-1 {
			t.Errorf("it took %d of %d chunks", img.Count(), f.manifest.Chunks())
		}
		n.awaitEmptyCache()
	})
}

func TestPeersMakeUpForACacheThatHangs(t *testing.T) {
	gate := make(chan struct{})
	answer := sync.OnceFunc(func() { close(gate) })
	defer answer()
	f, _, n := newCachingFleet(t, beforeReads(func() { <-gate }))
	f.awaitRight(n.fetch(diskFirst(from("a1"))))
	eventually(t, "the cache to be set aside", func() bool { return len(n.Cached().Copies) == 0 })
	answer()
	eventually(t, "the cache to come back", func() bool { return len(n.Cached().Copies) == 1 })
}

func TestSlowCacheAndPeersFillOneImageTogether(t *testing.T) {
	const quick = 16
	var reads atomic.Int32
	f, _, n := newCachingFleet(t, beforeReads(func() {
		if reads.Add(1) > quick {
			time.Sleep(2 * time.Second) // too short to count as hung
		}
	}))
	before := n.received()
	f.awaitRight(n.fetch(diskFirst(from("a1"))))
	if n.received() == before || int(reads.Load()) >= f.manifest.Chunks() {
		t.Errorf("the disk gave %d of %d chunks, and peers %d bytes", reads.Load(), f.manifest.Chunks(), n.received()-before)
	}
}

func TestSlowLoadExpectsSlowFaults(t *testing.T) {
	contents, _ := imagetest.Synthetic(1, cachedBytes, 1)
	feeder := imagetest.Empty(t, contents)
	feeder.FeedCode()
	img := feeder.Image
	e := &entry{image: img, fromDisk: true, fromCache: true, began: time.Now().Add(-time.Second)}
	a := e.arrival(ImageStatus{Have: img.Count(), Total: img.Manifest().Chunks(), Held: img.Bitmap()})
	if a.Eager || a.Fault < time.Second {
		t.Errorf("after %d chunks in a second: %+v", img.Count(), a)
	}
}

func TestCacheKeepsToItsLimit(t *testing.T) {
	f, publisher, n := newCachingFleet(t)
	second, third := publisher.saveAnother(2), publisher.saveAnother(3)
	n.cacheCopy(second, "a1", f.manifest.ID())
	if err := n.Cache(third, from("a1"), nil, nil); !errors.Is(err, diskcache.ErrFull) {
		t.Fatalf("a third copy: %v", err)
	}
	n.cacheCopy(third, "a1", second.ID(), f.manifest.ID())
	if got := n.Cached().Copies; slices.Contains(got, second.ID()) || len(got) != 2 || len(n.cacheFiles()) != 2 {
		t.Errorf("it has %v, in %v", got, n.cacheFiles())
	}

	n.stop()
	n = f.start("a2", withCache, func(c *Config) { c.CacheLimit /= 2 })
	eventually(t, "a lower limit", func() bool { return len(n.cacheFiles()) == 1 && len(n.Cached().Copies) == 1 })
	n.stop()
	f.start("a2").awaitEmptyCache()
}

func TestCacheIsPurged(t *testing.T) {
	t.Run("of what is no longer wanted", func(t *testing.T) {
		f, publisher, n := newCachingFleet(t)
		check(t, n.Cache(publisher.saveAnother(2), from("a1"), nil, func() {}))
		n.KeepCached(nil, nil)
		n.awaitEmptyCache()
		if err := n.Cache(f.manifest, from("a1"), nil, nil); !errors.Is(err, diskcache.ErrUnwanted) {
			t.Errorf("a late order: %v", err)
		}
	})
	t.Run("of a spare copy once its room is needed", func(t *testing.T) {
		f, publisher, n := newCachingFleet(t)
		second, third := publisher.saveAnother(2), publisher.saveAnother(3)
		n.KeepCached([]snapshot.ID{second.ID(), third.ID()}, []snapshot.ID{f.manifest.ID()})
		n.cacheCopy(second, "a1")
		stayed := n.cache.Has(f.manifest.ID())
		n.cacheCopy(third, "a1")
		if !stayed || n.cache.Has(f.manifest.ID()) {
			t.Errorf("it stayed beside one copy: %v; the cache has %v", stayed, n.Cached().Copies)
		}
	})
	t.Run("of what a former key opens", func(t *testing.T) {
		f, _, n := newCachingFleet(t)
		n.stop()
		f.start("a2", withCache, func(c *Config) { c.Keys = []snapshot.Key{{3}, newKey} }).awaitEmptyCache()
	})
}
