// Package depot is everything that a node holds of snapshots: images in memory,
// stored and cached copies on disk, and the links that bring chunks in and pass them on.
// The node says what to fetch and from whom. The depot sees it through, whatever
// happens to the parents, or says that the image is lost.
package depot

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/memory/diskcache"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/link"
	"github.com/forktree/forktree/internal/memory/reserve"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// DefaultSlots is the number of lazy links that a node has unless told otherwise.
const DefaultSlots = 16

var (
	// ErrNoMemory means that an image does not fit under the node's limit.
	ErrNoMemory = rules.ErrNoMemory

	// ErrStandbyFull means that an image is not wanted enough to be kept on standby.
	ErrStandbyFull = errors.New("the standby memory has no room for the image")

	// ErrNotStored means that the node has no stored copy of a snapshot.
	ErrNotStored = errors.New("this node has no stored copy of the snapshot")

	// ErrClosed means that the node is shutting down.
	ErrClosed = errors.New("the depot is closed")
)

// Config sets up a depot. Its functions are called from the depot's own
// goroutines with no lock held, and must not block, except for Dial.
type Config struct {
	Node         string
	Dir          string        // the node's data folder; stored copies go in Dir/snapshots, and cached ones in Dir/cache
	Slots        int           // lazy links, at both ends together; 0 means DefaultSlots
	MemoryLimit  int64         // bytes of images and reserved memory; 0 means no limit
	StandbyLimit int64         // bytes of images that are not in use, their payloads and the blank
	CacheLimit   int64         // bytes of cached copies on the disk
	LazyLatency  time.Duration // modelled extra latency of each fetch on a lazy link

	// DiskReserve, if set, returns the bytes that stored copies must leave free on their disk.
	DiskReserve func() int64

	// IdleCores, if set, says how many a deploy can have without taking any from requests.
	IdleCores func() float64
	// SharesCores, if set, says whether other nodes run on them too.
	SharesCores func() bool

	// Keys open stored copies, and the first encrypts them. None may be kept in Dir.
	Keys []snapshot.Key

	// Dial connects to a node's ServeConn, and gives up when ctx is cancelled.
	Dial func(ctx context.Context, node string) (net.Conn, error)

	// Holders lists everyone worth asking when a feed runs out, best first.
	Holders func(snapshot.ID) []string

	// Shortcuts, if set, says how a snapshot may be made from others. It includes any patches that it is given.
	Shortcuts func(id snapshot.ID, stored ...snapshot.Manifest) Shortcuts

	// Changed says that an image appeared, became startable or whole, changed
	// parent or went away, or that its stored copy came or went. The id is zero if the disk cache changed.
	Changed func(snapshot.ID)

	Event func(event.Event)
	Log   *slog.Logger
	Hooks Hooks
}

// Hooks bend the depot for experiments. Only the lab sets them.
type Hooks struct {
	SlotsTaken func() bool        // while true, every free slot counts as taken
	AtStep     func(label string) // after each of snapshot's Step labels

	WrapCacheReads func(io.ReaderAt) io.ReaderAt // see diskcache.Config

	// HoldStream may delay each bulk stream: see link.Server.Hold. A node that has
	// it expects the same of its own parents, and is patient with them.
	HoldStream func(ctx context.Context, child string, whole <-chan struct{}) (release func())
}

// A Depot is safe for concurrent use.
type Depot struct {
	config  Config
	store   *snapshot.Store
	cache   *diskcache.Cache
	slots   *link.Slots
	server  *link.Server
	client  *link.Client
	reserve *reserve.Reserve
	cushion *reserve.Cushion

	leastDonor int64 // packed bytes; less is compressed too quickly to be worth a disk's time

	ctx     context.Context // cancelled by Close
	cancel  context.CancelCauseFunc
	running sync.WaitGroup

	unwritten sync.Map // of *unwritten, by snapshot.ID

	mu       sync.Mutex // guards the fields below, and those of each entry and storedCopy
	closed   bool
	images   map[snapshot.ID]*entry
	copies   map[snapshot.ID]*storedCopy
	damaged  map[snapshot.ID]snapshot.Bitmap // the intact chunks of bad copies that wait for the rest
	stranded map[snapshot.ID]bool            // the last fetch found no holder
	writing  map[snapshot.ID]chan struct{}   // see lockCopy
	patches  map[snapshot.ID]*heldPatch
	heirs    map[snapshot.ID]*heir // by the snapshot that is to be succeeded
	scratch  int64                 // bytes of scratch images
	reserved int64
	overrun  int64
	expected image.Size
	ranked   []Preference
	ranks    map[snapshot.ID]int // into ranked; nil until Prefer is called
	uses     uint64              // orders the images' last uses
	orphans  Orphans
}

// Open clears away half-written copies, encrypts those that are in the clear or need a former key,
// and starts to verify them all.
func Open(config Config) (*Depot, error) {
	if config.Slots == 0 {
		config.Slots = DefaultSlots
	}
	if config.Changed == nil {
		config.Changed = func(snapshot.ID) {}
	}
	if config.Event == nil {
		config.Event = func(event.Event) {}
	}
	if config.Log == nil {
		config.Log = slog.Default()
	}
	d := &Depot{
		config: config, slots: link.NewSlots(config.Slots, config.Hooks.SlotsTaken),
		images: map[snapshot.ID]*entry{}, copies: map[snapshot.ID]*storedCopy{}, writing: map[snapshot.ID]chan struct{}{},
		damaged: map[snapshot.ID]snapshot.Bitmap{}, stranded: map[snapshot.ID]bool{}, patches: map[snapshot.ID]*heldPatch{},
		heirs: map[snapshot.ID]*heir{}, leastDonor: snapshot.PackBudget,
	}
	d.client = &link.Client{
		Self: config.Node, Slots: d.slots, Holders: config.Holders, Dial: d.dial,
		LazyLatency: config.LazyLatency, Patient: config.Hooks.HoldStream != nil,
	}
	d.server = &link.Server{Slots: d.slots, Find: d.findOrRelay, Hold: config.Hooks.HoldStream, Client: d.client}
	d.ctx, d.cancel = context.WithCancelCause(context.Background())
	d.reserve, d.cushion = reserve.New(d.ctx, config.Log), reserve.NewCushion(d.ctx)
	d.openCache()
	if err := d.openStore(); err != nil {
		d.cancel(err)
		return nil, err
	}
	d.running.Go(d.expire)
	if err := image.LazySupported(); err != nil {
		config.Log.Warn("this node falls back to full forks", "err", err)
	}
	return d, nil
}

func (d *Depot) dial(ctx context.Context, node string, lazy bool) (net.Conn, error) {
	if lazy {
		ctx = linkmodel.MarkLazy(ctx)
	}
	return d.config.Dial(ctx, node)
}

// ServeConn feeds the named peer until either end is done, and closes conn.
func (d *Depot) ServeConn(conn net.Conn, peer string) { d.server.Serve(conn, peer) }

// find returns the best that the node has of a snapshot, for a child.
func (d *Depot) find(id snapshot.ID) (link.Stock, func(error)) {
	d.mu.Lock()
	e, c := d.images[id], d.copies[id]
	var img *image.Image
	if e != nil {
		img = e.image
	}
	// An image that is coming from other nodes may stall; a stored copy cannot.
	if e != nil && e.image.Err() == nil && (c == nil || e.fetch == nil) {
		e.feeding++
		plain, done := e.plain, func(error) { d.unpin(e, &e.feeding) }
		d.mu.Unlock()
		if c == nil || !plain || !d.fileSendsBetter(e.image.Manifest()) {
			return link.FromImage(e.image), done
		}
		done(nil)
	} else {
		d.mu.Unlock()
	}
	if c == nil {
		return d.findCached(id)
	}
	file, err := d.openCopy(c)
	if err != nil {
		return nil, nil
	}
	return link.FromFile(file, img), func(err error) {
		file.Close()
		d.condemn(c, err)
	}
}

// Close stops all transfers and drops every image. Stored copies stay.
func (d *Depot) Close() error {
	d.mu.Lock()
	d.closed = true
	d.cancel(ErrClosed)
	for _, e := range d.images {
		d.retireLocked(e, ErrClosed)
	}
	d.mu.Unlock()
	d.server.Close()
	d.running.Wait()
	return nil
}
