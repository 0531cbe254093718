package depot

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/link"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/workset"
	"github.com/forktree/forktree/internal/sys/poll"
)

// unlimited stands in for a memory limit that is not set. Sums of it over a
// fleet still fit in an int64.
const unlimited = 1 << 46

// An ImageStatus describes an image in memory.
type ImageStatus struct {
	ID          snapshot.ID
	Have, Total int             // chunks
	Bytes       int64           // once it is whole
	Held        snapshot.Bitmap // which ones
	Faults      int             // chunks that a clone or a lazy child had to wait for

	Startable   bool // it is whole, or it is Lazy and the code is here
	Whole       bool
	Lazy        bool // a lazy link was granted, or asked for while the stored copy loads; it stays set
	LazyPending bool // the answer to a first request for a lazy link is still out
	FromDisk    bool // it is or was loaded from the node's own stored or cached copy
	Idle        bool // it could be evicted
	Standby     bool // it is arriving, and nobody has demanded it
	Preload     bool // the same, but by Preload
	Ahead       bool // it became whole as a standby copy

	Feeding  bool // other nodes are copying it from this one
	Measured bool // its working set is of the present
	Stored   bool // the node has a stored copy too

	Arrival workset.Arrival // while it is Startable and not Whole; else it has only Eager

	Took time.Duration // to become whole, if it came at full speed and not by a patch; else 0

	Parents    []string // see source.Machine.Parents
	LazyParent string   // the latest to grant a link
	Patches    []Patch  // that it may have been made with
}

// Images describes the images in memory, sorted by ID.
func (d *Depot) Images() []ImageStatus {
	children := d.server.Children()
	d.mu.Lock()
	defer d.mu.Unlock()
	all := make([]ImageStatus, 0, len(d.images))
	for id := range d.images {
		if s := d.statusLocked(id, children); s.Total > 0 {
			all = append(all, s)
		}
	}
	slices.SortFunc(all, func(a, b ImageStatus) int { return compareIDs(a.ID, b.ID) })
	return all
}

// Status describes one snapshot. If its image is not in memory, only ID and Stored are set.
func (d *Depot) Status(id snapshot.ID) ImageStatus {
	children := d.server.Children()
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.statusLocked(id, children)
}

func (d *Depot) statusLocked(id snapshot.ID, children []link.Child) ImageStatus {
	e, stored := d.images[id], d.copies[id]
	s := ImageStatus{ID: id, Stored: stored != nil && stored.verified && !stored.hung}
	if e == nil || e.image.Err() != nil {
		return s
	}
	img := e.image
	s.Total, s.Held, s.Bytes, s.Faults = img.Manifest().Chunks(), img.Bitmap(), image.Footprint(img.Manifest()), img.Faults()
	s.Have = s.Held.Count()
	s.Whole, s.Lazy, s.LazyPending, s.FromDisk = s.Have == s.Total, e.lazy, e.status.LazyPending, e.fromDisk
	s.Idle, s.Standby, s.Preload, s.Ahead = e.idle(), e.standby && e.filling, e.preload && e.filling, e.ahead
	s.Parents, s.LazyParent, s.Took = slices.Clone(e.status.Parents), e.lazyParent, e.took
	s.Patches = e.patches
	s.Measured = img.Reads() != image.Reads{}
	s.Feeding = slices.ContainsFunc(children, func(c link.Child) bool { return c.Snapshot == id })
	s.Startable = s.Whole || e.lazy && poll.Closed(img.CodeReady())
	s.Arrival.Eager = e.feed.Eager
	if s.Startable && !s.Whole {
		s.Arrival = e.arrival(s)
	}
	return s
}

// A fault during a load from the disk cache waits for a busy disk, and may need a huge page made. So it is taken to last
// as long as the load has needed for chunksAFault.
const chunksAFault = 32

// arrival gathers what a lazy clone's speed depends on.
func (e *entry) arrival(s ImageStatus) workset.Arrival {
	set := e.image.OftenRead()
	reads, inSet := e.image.Reads(), set.Count()
	set.Add(s.Held, s.Total)
	a := workset.Arrival{
		Inside: float64(reads.Inside), Outside: float64(reads.Outside), Elapsed: time.Since(e.began),
		Chunks: s.Total, Missing: s.Total - s.Have, SetChunks: inSet, SetMissing: set.Count() - s.Have,
		Eager: e.feed.Eager || e.fromDisk && !e.fromCache, // a node loads its stored copy when it has no other way to serve
	}
	if e.fetch != nil {
		a.Fault = e.fetch.FaultTime()
	} else {
		a.Fault = workset.DiskFault
	}
	if e.fromCache {
		a.Fault = max(a.Fault, a.Elapsed*chunksAFault/time.Duration(max(s.Have, 1)))
	}
	return a
}

// Orphans counts the times that an image lost a parent, and how each ended.
// Parents that are lost at the same time count once.
type Orphans struct{ Seen, Rescued, Killed int }

// Load is what the depot has in use and to spare.
type Load struct {
	SlotsUsed, SlotsFree, PeakSlots int
	LazyUnsupported                 error // why this node can only fork in full, or nil

	Feeding  []link.Child // each bulk stream and lazy link being served
	Children int          // the distinct nodes among them
	Streams  int          // the bulk streams among them

	MemoryFree int64 // under the limit, counting what evicting idle images would give; huge without a limit

	CacheLimit int64 // these two are as in diskcache.Status
	CacheRate  float64
}

// Stats describes the depot as a whole. Counts run from the node's start.
type Stats struct {
	Load
	ImageBytes int64 // what the images take once whole, with the compressed payloads that they keep

	ReserveBytes, ReserveMissingBytes int64 // touched for the next image and clones, and still to be
	StandbyBytes                      int64 // all that counts against the standby limit

	BytesSent, BytesReceived map[snapshot.ID]map[string]int64 // of sealed chunks, by snapshot and peer
	Orphans                  Orphans
}

// Available is the memory that an image could have if every idle one were evicted. It is
// less than nothing on a node that is over its limit.
func (d *Depot) Available() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	free, idle := d.memoryLocked()
	return free + idle
}

// Load returns the part of Stats that is cheap enough for every report.
func (d *Depot) Load() Load {
	cache := d.cache.Summary()
	s := Load{LazyUnsupported: image.LazySupported(), Feeding: d.server.Children(), CacheLimit: cache.Limit, CacheRate: cache.Rate}
	s.SlotsUsed, s.SlotsFree, s.PeakSlots = d.slots.Count()
	for i, child := range s.Feeding {
		if i == 0 || child.Node != s.Feeding[i-1].Node {
			s.Children++
		}
		if !child.Lazy {
			s.Streams++
		}
	}
	s.MemoryFree = max(d.Available(), 0)
	return s
}

// Stats returns the depot's present figures.
func (d *Depot) Stats() Stats {
	s := Stats{Load: d.Load(), BytesSent: d.server.Sent.Totals(), BytesReceived: d.client.Received.Totals()}
	d.mu.Lock()
	defer d.mu.Unlock()
	s.Orphans = d.orphans
	for _, e := range d.images {
		s.ImageBytes += e.footprint() + e.payloadBytes()
	}
	s.ReserveBytes, s.ReserveMissingBytes = d.reserve.Bytes()
	held, missing := d.cushion.Bytes()
	s.ReserveBytes, s.ReserveMissingBytes = s.ReserveBytes+held, s.ReserveMissingBytes+missing
	s.StandbyBytes = s.ReserveBytes
	held, missing = d.heirBytesLocked()
	s.ReserveBytes, s.ReserveMissingBytes = s.ReserveBytes+held, s.ReserveMissingBytes+missing
	within, _ := d.fitStandbyLocked(d.byWantLocked(), d.config.StandbyLimit)
	for _, e := range within {
		s.StandbyBytes += e.footprint() + e.payloadBytes()
	}
	return s
}
