package depot

import (
	"testing"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/private"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func withReserve(c *Config) { c.StandbyLimit = 2 << 30 }

// prepare waits until the node has touched memory for the fleet's snapshot.
func (n *node) prepare() {
	t, size := n.fleet.t, image.SizeOf(n.fleet.manifest)
	t.Helper()
	n.Expect(size)
	eventually(t, "touched memory", func() bool { return n.Stats().ReserveMissingBytes == 0 })
	testenv.Need(t, n.Stats().ReserveBytes == size.Bytes(), "a kernel that can touch memory ahead")
}

func TestLazyLinkJoinsAFetchIntoTouchedMemory(t *testing.T) {
	needLazy(t)
	f := newFleet(t, "a1", "a2", "a3")
	hold, let := holdBulk()
	f.publisher("a1", hold)
	child := f.start("a2", patient, withReserve)
	child.prepare()
	img := child.fetch(from("a1"))
	if held := child.Stats().ReserveBytes; held != 0 || img.Guard() != private.GuardAll {
		t.Fatalf("the reserve still holds %d bytes, and the guard is %d", held, img.Guard())
	}
	child.fetch(lazily(from("a1"), "a1"))
	eventually(t, "a lazy start", func() bool { return child.status().Startable })
	let()
	f.awaitRight(img)
	f.awaitRight(f.start("a3").fetch(from("a2")))
}

func TestReserveAndThenPayloadsGiveWayToInstances(t *testing.T) {
	f := newFleet(t, "a1", "a2", "a3")
	f.publisher("a1")
	size, packed := image.SizeOf(f.manifest), f.manifest.PackedBytes
	needed := image.Footprint(f.manifest)
	relay := f.start("a2", withReserve, func(c *Config) { c.MemoryLimit = needed + packed + size.Bytes() })
	f.awaitRight(relay.fetch(from("a1")))
	relay.prepare()

	relay.Reserve(size.Bytes())
	eventually(t, "the reserve to go", func() bool { return relay.Stats().ReserveBytes == 0 })
	if got := relay.Stats().ImageBytes; got != needed+packed {
		t.Errorf("the image takes %d bytes, want %d with its payloads", got, needed+packed)
	}
	relay.Reserve(size.Bytes() + 1)
	if got := relay.Stats().ImageBytes; got != needed || len(relay.eventsOf(event.Evicted)) > 0 {
		t.Errorf("the image takes %d bytes, want %d without them", got, needed)
	}

	// This child has no room for payloads either, and stores what it was sent.
	child := f.start("a3", func(c *Config) { c.MemoryLimit = needed })
	f.awaitRight(child.fetch(from("a2")))
	check(t, child.Replicate(t.Context(), f.manifest, nil))
	check(t, child.Verify(f.manifest.ID()))
}
