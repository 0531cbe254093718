// Package reserve keeps a blank image touched ahead of a spike.
//
// Creating pages is the largest cost of taking in an image. On a virtual
// machine it is worse: memory that has never been used, or was handed back to
// the host, stops the processor at every first touch. A reserve pays for both
// while the node is calm. It belongs to no snapshot. It is made of new pages, or
// of an image that the node has finished with.
package reserve

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/sys/ram"
)

const (
	// calm is how long after a blank was taken the next is begun. Doing so
	// earlier would compete with the spike.
	calm = 15 * time.Second
	// watchEvery is how often the machine's free memory is looked at. The kernel
	// cannot take a blank back by itself.
	watchEvery = time.Second
	// With less than scarceCores idle nothing is touched, and with more than ampleCores that takes a whole core.
	scarceCores, ampleCores = 0.25, 0.6
	// yieldFor is how soon one that has yielded looks again.
	yieldFor = 100 * time.Millisecond
	// linger is how long a recycled blank is held though none is wanted. A node
	// may drop an old revision a moment before it asks for room for the new one.
	linger = 3 * time.Second
)

// A Reserve is safe for concurrent use.
type Reserve struct {
	log     *slog.Logger
	idle    func() float64 // the share of the cores
	changed chan struct{}

	blankMu sync.Mutex // held while a few megabytes are touched; taken before mu
	blank   *image.Blank

	mu         sync.Mutex // guards the fields below
	wanted     image.Size
	limit      int64
	target     image.Size // as much of what is wanted as the limit allows
	held       int64
	takenAt    time.Time
	recycledAt time.Time
	short      bool // the machine cannot spare the target
	broken     bool // it cannot touch memory at all
}

// New returns an empty reserve that lasts until ctx ends.
func New(ctx context.Context, log *slog.Logger) *Reserve {
	return NewYielding(ctx, log, func() float64 { return (scarceCores + ampleCores) / 2 })
}

// NewYielding is New for one that goes by the idle share of the cores.
func NewYielding(ctx context.Context, log *slog.Logger, idle func() float64) *Reserve {
	r := &Reserve{log: log, idle: idle, changed: make(chan struct{}, 1)}
	go r.run(ctx)
	return r
}

// Keep sets the size of the blank to hold, and the bytes that it may take. The
// zero size means none. It returns the bytes that the reserve will use of them.
func (r *Reserve) Keep(size image.Size, limit int64) int64 {
	r.mu.Lock()
	// The limit changes often, and fit may have to wait for a touch.
	ample := r.target.Union(size) == r.target && r.target.Bytes() <= limit
	same := size == r.wanted && (limit == r.limit || ample)
	r.wanted, r.limit = size, limit
	r.mu.Unlock()
	if !same {
		r.blankMu.Lock()
		r.fit()
		r.blankMu.Unlock()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.target.Bytes()
}

// Recycle closes an image. Its memory becomes the blank, if that is a gain.
// Keep must have been given the limit that holds without the image.
func (r *Reserve) Recycle(img *image.Image) {
	r.blankMu.Lock()
	defer r.blankMu.Unlock()
	r.mu.Lock()
	memory := img.Manifest().MemoryBytes + img.Surplus()
	wanted := cmp.Or(r.wanted.Memory, memory)
	gain := r.held < memory && max(memory, wanted) <= r.limit && img.Suits(wanted, wanted)
	r.mu.Unlock()
	if !gain {
		img.Lose(image.ErrClosed)
		go img.Close()
	} else if b := img.Recycle(); b != nil {
		r.replace(b)
		r.mu.Lock()
		r.recycledAt = time.Now()
		r.mu.Unlock()
		r.fit()
		poll.Nudge(r.changed)
	}
}

// fit sets the target, and resizes or frees the blank. The caller holds blankMu.
func (r *Reserve) fit() {
	r.mu.Lock()
	target := r.wanted
	if b := r.blank; b != nil {
		lingers := target.Memory == 0 && time.Since(r.recycledAt) < linger
		if (lingers || b.Suits(target.Memory, target.Memory)) && b.Floor() <= r.limit {
			target.Memory = max(target.Memory, b.Floor())
		}
	}
	if target.Bytes() > r.limit {
		target.Arena = 0
	}
	if target.Bytes() > r.limit || r.broken {
		target = image.Size{}
	}
	if target != r.target {
		r.target, r.short = target, false
		poll.Nudge(r.changed)
	}
	r.mu.Unlock()
	if r.blank != nil && (target.Bytes() == 0 || !r.blank.Resize(target)) {
		r.replace(nil)
	}
	r.noteHeld()
}

// replace frees the blank, in favour of b if that is not nil. The caller holds blankMu.
func (r *Reserve) replace(b *image.Blank) {
	if r.blank != nil {
		go r.blank.Close() // too slow to wait for
	}
	r.blank = b
	r.noteHeld()
}

func (r *Reserve) noteHeld() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held = 0; r.blank != nil {
		r.held = r.blank.Touched()
	}
}

// Take hands over the blank, finished or not, if it suits an image's memory.
func (r *Reserve) Take(memory, maxSurplus int64) *image.Blank {
	r.blankMu.Lock()
	defer r.blankMu.Unlock()
	b := r.blank
	if b == nil || !b.Suits(memory, maxSurplus) {
		return nil
	}
	r.mu.Lock()
	r.blank, r.takenAt = nil, time.Now()
	r.mu.Unlock()
	r.fit()
	return b
}

// Bytes returns what is held, and what is still to be touched.
func (r *Reserve) Bytes() (held, missing int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.short || r.idle() < scarceCores {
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
			r.Keep(image.Size{}, 0)
			return
		}
	}
}

// step moves a little towards the target, and says whether and when to go on.
func (r *Reserve) step() (wait time.Duration, more bool) {
	spare := ram.Available()
	r.blankMu.Lock()
	defer r.blankMu.Unlock()
	r.fit()
	r.mu.Lock()
	target, held, wait := r.target, r.held, time.Until(r.takenAt.Add(calm))
	// Begin only if twice its size would be left, and give up below once.
	left := spare - max(0, target.Bytes()-held)
	short := left < target.Bytes() || held == 0 && left < 2*target.Bytes()
	r.short = short
	r.mu.Unlock()
	if short {
		r.replace(nil)
	}
	if short || wait > 0 || target.Bytes() == 0 || r.blank != nil && r.blank.Finished() {
		return watchEvery, target.Bytes() > 0
	}
	if r.idle() < scarceCores {
		return yieldFor, true
	}
	began := time.Now()
	if err := r.touch(target); err != nil {
		r.log.Warn("this node keeps no touched memory, so images will arrive more slowly", "err", err)
		r.mu.Lock()
		r.broken = true
		r.mu.Unlock()
	}
	if r.idle() > ampleCores {
		return 0, true
	}
	return time.Since(began), true // so it takes half a core
}

func (r *Reserve) touch(target image.Size) (err error) {
	if r.blank == nil {
		if r.blank, err = image.NewBlank(target); err != nil {
			return err
		}
	}
	defer r.noteHeld()
	return r.blank.Touch()
}
