// Package publish keeps the promise that a published snapshot is stored on two
// nodes. It deploys functions, rebuilds stored copies that are lost or corrupt,
// and collects those that nothing can need again.
package publish

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/takeover"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/reads"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/sys/ram"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// Peers calls other nodes' publishers.
type Peers interface {
	// Store calls the node's Publisher.Store.
	Store(ctx context.Context, node string, m snapshot.Manifest, sources []string) error
	// HasCopy calls the node's Publisher.HasCopy.
	HasCopy(ctx context.Context, node string, id snapshot.ID) (bool, error)
	// Unfit calls the node's Publisher.Fit, and returns why it cannot run the snapshot, or nothing.
	Unfit(ctx context.Context, node string, m snapshot.Manifest) (why string, err error)
	// Progress says how far the node, which may be this one, has come with a function's snapshot.
	Progress(ctx context.Context, node, function string, id snapshot.ID) (takeover.Progress, error)
	// Inventory calls the node's Publisher.Inventory.
	Inventory(ctx context.Context, node string) ([]snapshot.ID, error)
	// ReplicaReads calls the node's Publisher.ReplicaReads.
	ReplicaReads(ctx context.Context, node, function string) (map[string]manifest.HostReads, error)
	// TryHere calls the node's Publisher.TryHere.
	TryHere(ctx context.Context, node, function string, revision int64) (Trial, error)
}

// Config connects a publisher to its node.
type Config struct {
	Name    string
	Domain  string // under which the gateways give each function a name, if any
	Catalog *catalog.Catalog
	Depot   *depot.Depot
	Runtime runtime.Runtime
	History *reads.History // of this node's replicas
	Peers   Peers
	Events  *event.Log
	Log     *slog.Logger     // default slog.Default
	Now     func() time.Time // the agreed time of day; default time.Now
	AtPeak  func() bool      // see renewal.AtPeak; default never

	// FetchImage turns what a client sent for a container image into the artifact, which lasts until release is called.
	FetchImage func(ctx context.Context, fn *manifest.Function, sent []byte,
		progress runtime.Progress) (artifact runtime.Artifact, release func(), err error)

	// Step, if set, is called after each of Steps. It lets the lab crash a
	// node between any two.
	Step func(label string)
}

// The steps of publishing. Package snapshot labels those of writing a copy.
const (
	StepWarmed     = "publish-warmed"
	StepSaved      = "publish-saved"      // the first copy is synced
	StepAsked      = "replica-asked"      // on the second node
	StepStored     = "replica-stored"     // on the second node, before it answers
	StepReplicated = "publish-replicated" // the second node has answered
	StepCommitted  = "publish-committed"  // before the client hears of it
)

// StepMoving comes before StepAsked if the snapshot is published already, as in a repair or a drain.
const StepMoving = "replica-moving"

// Steps lists the labels in the order in which a deploy passes them, but that the second node need not wait for StepSaved.
var Steps = []string{StepWarmed, StepSaved, StepAsked, StepStored, StepReplicated, StepCommitted}

// timing holds every period and patience. Safety depends on none of them.
type timing struct {
	tick        time.Duration // between cheap checks of this node's copies, and probes of the others'
	probe       time.Duration // a probe's timeout
	unreachable time.Duration // before a silent node's copy is made elsewhere
	lacking     time.Duration // the same for a node that answers, but has not rebuilt its copy
	idle        time.Duration // before a node that takes no more of a copy has the next one asked beside it
	hung        time.Duration // before a disk that takes no more of a copy is given up
	verify      time.Duration // between readings of a whole copy, on average
	grace       time.Duration // before a copy that nothing refers to is collected
	catalog     time.Duration // the wait for a quorum
}

var defaultTiming = timing{
	tick:        time.Second,
	probe:       3 * time.Second,
	unreachable: 10 * time.Second,
	lacking:     30 * time.Second,
	idle:        15 * time.Second,
	hung:        2 * time.Minute,
	verify:      6 * time.Hour,
	grace:       10 * time.Minute,
	catalog:     15 * time.Second,
}

// A Publisher is one node's part in publishing.
type Publisher struct {
	config  Config
	timing  timing
	shelf   *shelf
	warmUps admission
	// probeDisk is syncScratch, but in tests.
	probeDisk func()
	// inventories are those of the nodes that store what this one helps to keep.
	inventories inventories
	own         ownInventory
	// republishing admits the warm-ups that no operator has asked for.
	republishing chan struct{}
	failures     failures
	attended     sync.Map // of attendedRevision
	ending       sync.Map // of the Gone channels of trial clones that have their grace
	// moving admits one hand-over at a time in each lane, so that no copy goes to two successors.
	moving [handOverLanes]chan struct{}
	// owners is purge's own; see noteOwners.
	owners map[snapshot.ID]snapshot.ID
}

// New returns a publisher. Stored copies are looked after only while Run runs.
func New(config Config) *Publisher {
	config.Log = cmp.Or(config.Log, slog.Default())
	if config.Step == nil {
		config.Step = func(string) {}
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.AtPeak == nil {
		config.AtPeak = func() bool { return false }
	}
	p := &Publisher{config: config, timing: defaultTiming, shelf: newShelf(config.Depot), republishing: make(chan struct{}, republishesAtOnce)}
	p.warmUps.available, p.failures.last = ram.Available, map[string]string{}
	p.inventories.ask, p.inventories.nodes = p.askInventory, map[string]*inventoryState{}
	p.inventories.shrank = make(chan struct{}, 1)
	p.probeDisk = p.syncScratch
	for lane := range p.moving {
		p.moving[lane] = make(chan struct{}, 1)
	}
	return p
}

// Run repairs and collects stored copies, and replaces snapshots that are out of date, until ctx ends.
func (p *Publisher) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { p.repair(ctx) })
	loops.Go(func() { p.republish(ctx) })
	loops.Go(func() {
		for poll.Sleep(ctx, p.timing.grace/10) {
			if err := p.collect(ctx); err != nil {
				p.config.Log.Debug("unused stored copies stay for now", "err", err)
			}
		}
	})
	loops.Go(func() {
		for poll.Sleep(ctx, p.timing.tick) {
			if err := p.purge(ctx); err != nil {
				p.config.Log.Debug("a deleted function's stored copies stay for now", "err", err)
			}
		}
	})
	loops.Wait()
}

// Store returns once this node has a verified copy synced to disk, fetched
// from sources if need be. The copy is safe from collection for a good while.
func (p *Publisher) Store(ctx context.Context, m snapshot.Manifest, sources []string) error {
	if self, _ := p.config.Catalog.View().Member(p.config.Name); self.Temporary { // which a node of 0.3 cannot know
		return errors.New("a temporary node takes no stored copy")
	}
	if referred(slices.Values(p.config.Catalog.View().Owners(m.ID())))[m.ID()] {
		p.config.Step(StepMoving)
	}
	p.config.Step(StepAsked)
	_ = p.shelf.verify(m.ID()) // a copy that was not listed has not been read for any length of time
	if _, err := p.shelf.ensure(ctx, m, sources); err != nil {
		return err
	}
	p.config.Step(StepStored)
	return nil
}

// HasCopy reports whether this node's stored copy has been verified, and looks
// untouched since. It reads none of it.
func (p *Publisher) HasCopy(id snapshot.ID) bool { return p.shelf.sound(id) }

// Copies lists this node's stored copies that have been verified, and look untouched since.
func (p *Publisher) Copies() []snapshot.ID { return p.CopiesAmong(p.config.Depot.Stored()) }

// CopiesAmong is Copies for a part of the depot's stored copies. It overwrites the list.
func (p *Publisher) CopiesAmong(stored []snapshot.ID) []snapshot.ID {
	return slices.DeleteFunc(stored, p.shelf.touched)
}

// Fit says whether this node can clone a snapshot.
func (p *Publisher) Fit(m snapshot.Manifest) <-chan runtime.Fit { return p.config.Runtime.Fit(m) }
