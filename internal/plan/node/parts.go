package node

import (
	"errors"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/workset"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// No method of these interfaces waits, or calls the Node back. Snapshots go by their ids.

// A Machine is what a node knows beside its images and its pools.
type Machine interface {
	// Time is the time of day that the cluster agrees on.
	Time() time.Time
	Phase() Phase
	FreeRoom() int
	// LacksLedger says that the node alone is cut off from the ledger of rights.
	LacksLedger() bool
	// Observe describes all but the functions and the node's standby. privateBytes are set aside for its instances.
	Observe(privateBytes int64) (seen plan.Observation, freeMemory int64)
	// MayCache is false for a snapshot that may hold a secret which has since been changed or deleted.
	MayCache(function, snapshot string) bool
	Log(event.Event)
}

// A Depot holds the node's images, its stored copies and its disk cache.
type Depot interface {
	Copies(snapshot string) Copies
	// Available is the memory that an image could have if every idle one were evicted.
	Available() int64

	// Fetch starts to bring an image into memory. It fails with ErrNoMemory if that is the reason.
	Fetch(r *Revision, why Purpose, feed source.Feed) error
	// Follow gives an image that is on its way other peers and sources.
	Follow(snapshot string, feed source.Feed)
	SetUnhurried(snapshot string, unhurried bool)
	// CancelCopy stops a copy from other nodes, and CancelStandby one for Standby.
	CancelCopy(snapshot string)
	CancelStandby(snapshot string)
	// Drop gives an image up as soon as nothing uses it.
	Drop(snapshot string)
	// Prefer ranks images, the most wanted first.
	Prefer(ranked []Preference)
	// Expect names the revisions whose images a spike could bring.
	Expect(lacking []*Revision)

	// Cache starts a slow copy into the disk cache, in place of as many of those named as it must.
	// If it fails later, call Function.DeclineCache.
	Cache(r *Revision, feed source.Feed, displace []string) error
	StopCaching()
	// KeepCached removes every cached copy that is in neither list. Spare ones stay until their room is needed.
	KeepCached(wanted, spare []string)
}

// ErrNoMemory is why a Depot turns down an image that it has no memory for.
var ErrNoMemory = errors.New("not enough memory for the image")

// A Purpose is why an image is fetched. It says how fast it comes, and which others may make way for it.
type Purpose uint8

const (
	Demand    Purpose = iota // requests may be waiting for it
	Successor                // the function has another image here to go on with
	Preload                  // nobody waits, but the node stores it
	Standby                  // nobody waits
)

// Awaited reports whether instances are to start from the image.
func (p Purpose) Awaited() bool { return p == Demand || p == Successor }

// A Preference is an image's place in the order of what the node wants to keep.
type Preference struct {
	Snapshot string
	Kept     bool // it is outside the standby limit, and is never overwritten
}

// Copies are what a depot has of one snapshot. The zero value is nothing.
type Copies struct {
	Stored, Cached, Caching bool // on the disk

	InMemory, Whole bool
	Bytes           int64   // once it is whole
	Arrived         float64 // the share of the image
	Idle            bool    // it could be evicted
	Standby         bool    // it is arriving for that purpose
	Preload         bool    // the same
	Ahead           bool    // it was whole before there was any demand
	FromDisk        bool
	Lazy            bool // faults have, or had, a fast way to be resolved
	Startable       bool // it is Lazy, and the code is here
	Feeding         bool // other nodes are copying it
	Measured        bool // its working set is known

	Arrival    workset.Arrival // while it is Startable and not Whole; otherwise it has only Eager
	ChunkTime  time.Duration   // what a chunk took, if it came at full speed
	Parents    []string
	LazyParent string
}

// A Pool is one function's instances on the node, and the way of its requests to them.
type Pool interface {
	Status() PoolStatus
	SetSources(Sources)
	// SetKeep says how many ready instances must stay. It takes effect with the next SetTarget or SetSources, as does Advise.
	SetKeep(instances int)
	// Advise passes on the parts of an order that the pool weighs by itself.
	Advise(*plan.Order)
	SetTarget(instances int)
	// SetCeiling limits the instances beyond what room does; nil is no limit.
	SetCeiling(instances *int)
	// SetRoutes reports whether the table has left the router lost, as it was not before.
	SetRoutes(table *route.Table) (newlyLost bool)
	// Give starts to move rights to other nodes, unless a gift is under way.
	Give(to map[string]int, recall bool)

	// Serves lists the snapshots that may yet be given a request: its sources, and those of its instances.
	Serves() []string
	// Uses says what a snapshot is to the pool.
	Uses(snapshot string) instances.Use
	// Withdraw ends a snapshot's instances once they have answered, and has the requests that waited for them routed again.
	Withdraw(snapshot, why string)
	// Dismiss is Withdraw for every snapshot.
	Dismiss(why string)
}

// PoolStatus is a pool's state at one moment.
type PoolStatus struct {
	plan.Local          // what concerns instances, rights and requests
	Spares       int    // beside Live
	PrivateBytes int64  // set aside for its instances
	Failure      string // set while forks are held back for it
}

// Sources are what a pool may fork from.
type Sources struct {
	Main    *Source  // nil if nothing can be forked yet; it may be of a replaced revision
	Canary  *Source  // nil unless the traffic is split and that image is whole
	Percent int      // of the requests, for Canary
	Coming  []string // replaced revisions that are, or may yet become, Main
}

// A Source is a revision that the node can fork.
type Source struct {
	*Revision
	Fit    Fit
	Copies Copies
	OnDisk bool          // it must first be loaded from the stored copy, lazily
	Stall  time.Duration // how long a request is expected to wait for pages
	// How the image came here. The instances that it came for are labelled so.
	Mode, Parent string
}

// A Revision is one published version of a function. It never changes.
type Revision struct {
	Snapshot                         string
	StoredOn                         []string
	ImageBytes, WireBytes, FileBytes int64
	Chunks                           int
	Program                          Program
	// Renewed are its earlier snapshots that differ only in age.
	Renewed []string
}

// A Program is a revision's code and data, as the node's runtime sees them.
type Program interface {
	Fit() Fit
	// HoldsFormerSecret says that a secret in its memory has since been changed.
	HoldsFormerSecret() bool
}

// A Fit says whether and how the node can run a revision now.
type Fit struct {
	Known bool  // until it is, the node counts as unfit
	Err   error // why it cannot
	// Cold says that a new instance would be a replica. StartTime is then what one takes to start.
	Cold      bool
	StartTime time.Duration
	// An instance needs OwnBytes from its start, and may dirty DirtyBytes more. Without the first, only room limits their number.
	OwnBytes, DirtyBytes int64
	CostlyForks          bool // a clone takes long to start, as a server's does
}

// Fits reports whether the node can run the revision.
func (f Fit) Fits() bool { return f.Known && f.Err == nil }
