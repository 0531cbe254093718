package depot

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/link"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// patchHeadStart is how long a copy that requests wait for gives its patch to arrive,
	// before it fetches chunks as well.
	patchHeadStart = 50 * time.Millisecond
	// patchSilence is the same for any other copy, if none of the patch has come.
	patchSilence = 2 * time.Second

	// listShare bounds a patch that is fetched for its list alone, as a fraction of its snapshot.
	listShare = 32
)

// Shortcuts are the ways to make a snapshot's chunks from those of others.
type Shortcuts struct {
	Patches []Patch // that lead to it, the smallest first
	Shares  []Share
}

// A Patch is stored as a small snapshot on some nodes. Nothing depends on its being there.
type Patch struct {
	Manifest snapshot.Manifest
	Stored   []string
}

// A Share is the chunks of another snapshot that may be reused. What is reused shows in
// a copy's time and bytes, so a Share must hold nothing that the snapshot's deployer may not know.
type Share struct {
	ID     snapshot.ID
	Chunks snapshot.Range
}

// A shortcut is the one way that a node takes.
type shortcut struct {
	patch      Patch
	base       *entry // nil unless the patch's base is in memory
	baseOnDisk bool
	unhurried  bool        // that is loaded as slowly as a standby copy is filled
	shares     []heldShare // the base's among them
}

type heldShare struct {
	*entry
	chunks snapshot.Range
}

func allOf(m snapshot.Manifest) snapshot.Range { return snapshot.Range{End: m.Chunks()} }

// wholeLocked returns a snapshot's image if that is whole, and otherwise nil.
func (d *Depot) wholeLocked(id snapshot.ID) *entry {
	if e := d.images[id]; e != nil && e.image.Err() == nil && poll.Closed(e.image.Whole()) {
		return e
	}
	return nil
}

// shortcutLocked returns the best way to an order's snapshot from what the node holds, or nil.
func (d *Depot) shortcutLocked(o order) *shortcut {
	var shares []heldShare
	for _, share := range o.shortcuts.Shares {
		if e := d.wholeLocked(share.ID); e != nil {
			shares = append(shares, heldShare{e, share.Chunks})
		}
	}
	patches := slices.DeleteFunc(slices.Clone(o.shortcuts.Patches), func(p Patch) bool { return !p.Manifest.LeadsTo(o.manifest) })
	for _, p := range patches {
		id, _, _ := p.Manifest.PatchEnds()
		if e := d.wholeLocked(id); e != nil {
			return &shortcut{patch: p, base: e, shares: slices.Insert(shares, 0, heldShare{e, allOf(e.image.Manifest())})}
		}
	}
	for _, p := range patches {
		if id, _, _ := p.Manifest.PatchEnds(); !o.hurried() && d.onDiskLocked(id) {
			return &shortcut{patch: p, baseOnDisk: true, shares: shares}
		}
	}
	if len(shares) > 0 && len(patches) > 0 && patches[0].Manifest.MemoryBytes <= o.manifest.WireBytes/listShare {
		return &shortcut{patch: patches[0], shares: shares}
	}
	return nil
}

func (d *Depot) onDiskLocked(id snapshot.ID) bool { return d.copies[id] != nil || d.cache.Has(id) }

// baseLocked returns the image that an order's would take most from, or nil.
func (d *Depot) baseLocked(o order) *entry {
	if s := d.shortcutLocked(o); s != nil && len(s.shares) > 0 {
		return s.shares[0].entry
	}
	return nil
}

// pinShortcutLocked is shortcutLocked that keeps the images until unpinShortcut is called.
func (d *Depot) pinShortcutLocked(o order) *shortcut {
	s := d.shortcutLocked(o)
	if s != nil {
		for _, share := range s.shares {
			share.feeding++
		}
	}
	return s
}

func (d *Depot) unpinShortcut(s *shortcut) {
	for _, share := range s.shares {
		d.unpin(share.entry, &share.feeding)
	}
}

// patchImage returns when the rest of an image should be fetched. The patch may go on filling it until ctx ends.
func (d *Depot) patchImage(ctx context.Context, s *shortcut, o order, img *image.Image) (whole bool) {
	patch, release := d.openPatch(s.patch, o.feed)
	done := make(chan struct{})
	d.running.Go(func() {
		defer close(done)
		defer release()
		d.take(ctx, s, patch, o.manifest, img)
	})
	if patch != nil && !worthAwaiting(patch, o.hurried(), done) {
		return false
	}
	<-done
	return poll.Closed(img.Whole())
}

func worthAwaiting(patch *image.Image, hurried bool, done <-chan struct{}) bool {
	patience := patchSilence
	if hurried {
		patience = patchHeadStart
	}
	select {
	case <-patch.Whole():
	case <-done:
	case <-time.After(patience):
		return !hurried && patch.Count() > 0
	}
	return true
}

// patchCopy fills what it can of a stored copy with a patch that is stored here.
func (d *Depot) patchCopy(ctx context.Context, m snapshot.Manifest, w *snapshot.Writer) {
	var patches []snapshot.Manifest
	for _, id := range d.Stored() {
		if stored, err := d.StoredManifest(id); err == nil && stored.LeadsTo(m) {
			patches = append(patches, stored)
		}
	}
	if len(patches) > 0 {
		w.Uncache()
		d.patchSink(ctx, order{manifest: m}, w, patches...)
	}
}

// patchSink fills what it can of a file that no request waits for.
func (d *Depot) patchSink(ctx context.Context, o order, sink link.Sink, stored ...snapshot.Manifest) {
	m := o.manifest
	if d.config.Shortcuts == nil || sink.Bitmap().Count() == m.Chunks() {
		return
	}
	o.successor, o.shortcuts = true, d.config.Shortcuts(m.ID(), stored...)
	d.mu.Lock()
	s := d.pinShortcutLocked(o)
	d.mu.Unlock()
	if s != nil {
		patch, release := d.openPatch(s.patch, o.feed)
		defer release()
		s.unhurried = o.standby
		d.take(ctx, s, patch, m, sink)
	}
}

// take applies a shortcut's patch, which is nil if it cannot be had, and unpins its images.
// It may fail at no cost but time: what the sink lacks is fetched afterwards.
func (d *Depot) take(ctx context.Context, s *shortcut, patch *image.Image, m snapshot.Manifest, sink link.Sink) {
	if err := d.applyPatch(ctx, s, patch, m, sink); err != nil && ctx.Err() == nil {
		d.config.Log.Warn("fetching a snapshot without its patch", "snapshot", m.ID().Short(), "err", err)
	}
	d.unpinShortcut(s)
}

func (d *Depot) applyPatch(ctx context.Context, s *shortcut, patch *image.Image, m snapshot.Manifest, sink link.Sink) error {
	if patch == nil {
		return errors.New("no node has supplied the patch, or there is no memory for it")
	}
	var supply snapshot.Supply
	for _, share := range s.shares {
		unpacked, release, err := share.image.Unpacked()
		if err != nil {
			return err
		}
		defer release()
		supply.Add(unpacked, share.chunks)
		if share.entry == s.base {
			supply.Base = unpacked
		}
	}
	if s.baseOnDisk {
		id, _, _ := s.patch.Manifest.PatchEnds()
		base, release, err := d.borrowFromDisk(ctx, id, s.unhurried)
		if err != nil {
			return err
		}
		defer release()
		supply.Base = base
		supply.Add(base, allOf(base.Manifest))
	}
	if _, stored := sink.(*snapshot.Writer); stored && supply.Base != nil {
		supply.Donor = d.donorOf(supply.Base)
		defer supply.Donor.Close()
	}
	list, deltas := patch.Readers(ctx)
	return snapshot.ApplyPatch(ctx, list, deltas, supply, m, sink.Add)
}
