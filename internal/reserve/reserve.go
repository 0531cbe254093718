// Package reserve keeps a blank image touched ahead of a spike.
//
// Creating pages is the largest cost of taking in an image. On a virtual
// machine it is worse: memory that has never been used, or was handed back to
// the host, stops the processor at every first touch. A reserve pays for both
// while the node is calm. It holds nothing but zeros, and suits any snapshot.
package reserve

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/image"
	"github.com/forktree/forktree/internal/poll"
)

const (
	// calm is how long after a blank was taken the next is begun. Doing so
	// earlier would compete with the spike.
	calm = 15 * time.Second
	// watchEvery is how often the machine's free memory is looked at. The kernel
	// cannot take a blank back by itself.
	watchEvery = time.Second
)

// A Reserve is safe for concurrent use.
type Reserve struct {
	log     *slog.Logger
	changed chan struct{}

	blankMu sync.Mutex // held while a few megabytes are touched; taken before mu
	blank   *image.Blank

	mu      sync.Mutex // guards the fields below
	target  image.Size
	held    int64
	takenAt time.Time
	short   bool // the machine cannot spare the target
	broken  bool // it cannot touch memory at all
}

// New returns an empty reserve that lasts until ctx ends.
func New(ctx context.Context, log *slog.Logger) *Reserve {
	r := &Reserve{log: log, changed: make(chan struct{}, 1)}
	go r.run(ctx)
	return r
}

// Keep sets the size of the blank to hold. The zero size means none.
func (r *Reserve) Keep(size image.Size) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if size != r.target && !r.broken {
		r.target, r.short = size, false
		poll.Nudge(r.changed)
	}
}

// Take hands over the blank, finished or not, for an image of the given size.
// It returns nil if there is none, if it is too small, or if it is over twice
// too large and so better kept for the image that it was made for.
func (r *Reserve) Take(size image.Size) *image.Blank {
	r.blankMu.Lock()
	defer r.blankMu.Unlock()
	b := r.blank
	if b == nil || size.Memory > b.Size().Memory || size.Memory < b.Size().Memory/2 {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.blank, r.held, r.takenAt = nil, 0, time.Now()
	poll.Nudge(r.changed)
	return b
}

// Bytes returns what is held, and what is still to be touched.
func (r *Reserve) Bytes() (held, missing int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.short {
		return r.held, 0
	}
	return r.held, max(0, r.target.Bytes()-r.held)
}

func (r *Reserve) run(ctx context.Context) {
	for {
		var again <-chan time.Time
		if wait, more := r.step(); more {
			again = time.After(wait)
		}
		select {
		case <-again:
		case <-r.changed:
		case <-ctx.Done():
			r.discardUnless(image.Size{})
			return
		}
	}
}

// step moves a little towards the target, and says whether and when to go on.
func (r *Reserve) step() (wait time.Duration, more bool) {
	spare := available()
	r.mu.Lock()
	target, wait := r.target, time.Until(r.takenAt.Add(calm))
	// Begin only if twice its size would be left, and give up below once.
	left := spare - max(0, target.Bytes()-r.held)
	r.short = left < target.Bytes() || r.held == 0 && left < 2*target.Bytes()
	short := r.short
	r.mu.Unlock()
	if short || target.Bytes() == 0 {
		r.discardUnless(image.Size{})
		return watchEvery, target.Bytes() > 0
	}
	if r.discardUnless(target); wait > 0 {
		return wait, true
	}
	began := time.Now()
	more, err := r.touch(target)
	if err != nil {
		r.log.Warn("this node keeps no touched memory, so images will arrive more slowly", "err", err)
		r.mu.Lock()
		r.target, r.broken = image.Size{}, true
		r.mu.Unlock()
		return 0, true
	}
	if !more {
		return watchEvery, true
	}
	return time.Since(began), true // so it takes half a core at most
}

// discardUnless frees a blank of any other size.
func (r *Reserve) discardUnless(size image.Size) {
	r.blankMu.Lock()
	b := r.blank
	if b == nil || b.Size() == size {
		r.blankMu.Unlock()
		return
	}
	r.blank = nil
	r.blankMu.Unlock()
	b.Close()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held = 0
}

func (r *Reserve) touch(target image.Size) (more bool, err error) {
	r.blankMu.Lock()
	defer r.blankMu.Unlock()
	r.mu.Lock()
	taken := time.Since(r.takenAt) < calm
	r.mu.Unlock()
	if taken { // since step looked
		return true, nil
	}
	if r.blank == nil {
		if r.blank, err = image.NewBlank(target); err != nil {
			return false, err
		}
	}
	err = r.blank.Touch()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held = r.blank.Touched()
	return r.held < target.Bytes(), err
}
