package reserve

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// A piece is about what a server's new clone touches in its first seconds.
	piece = 48 << 20
	// mostCushion carries a node through the steep part of a spike, after which its cores have time for first touches.
	mostCushion = 6 * piece
	// cushionStep is how much is touched at once.
	cushionStep = 4 << 20
)

// A Cushion is touched memory that is freed, a piece at a time, as instances start. The kernel hands out first what
// was freed last, so they get pages that the machine's host has already supplied. See journal/decisions/fresh-machines.md.
// The kernel may take it back if it needs the room. It is safe for concurrent use.
type Cushion struct {
	changed chan struct{}

	mu      sync.Mutex // guards the rest
	steps   [][]byte
	target  int // in steps
	givenAt time.Time
}

// NewCushion returns an empty one that lasts until ctx ends.
func NewCushion(ctx context.Context) *Cushion {
	c := &Cushion{changed: make(chan struct{}, 1)}
	go c.run(ctx)
	return c
}

// Keep sets the most bytes to hold.
func (c *Cushion) Keep(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if target := int(min(max(bytes, 0), mostCushion) / cushionStep); target != c.target {
		c.target = target
		c.shrinkTo(target)
		poll.Nudge(c.changed)
	}
}

// Give frees a piece, which is replaced once the node is calm.
func (c *Cushion) Give() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.steps) > 0 {
		c.givenAt = time.Now()
		c.shrinkTo(max(len(c.steps)-piece/cushionStep, 0))
		poll.Nudge(c.changed)
	}
}

// Bytes returns what is held, and what is still to be touched.
func (c *Cushion) Bytes() (held, missing int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int64(len(c.steps)) * cushionStep, int64(c.target-len(c.steps)) * cushionStep
}

// shrinkTo needs mu.
func (c *Cushion) shrinkTo(steps int) {
	for len(c.steps) > steps {
		last := len(c.steps) - 1
		_ = unix.Munmap(c.steps[last]) // fails only for what is no mapping
		c.steps = c.steps[:last]
	}
}

func (c *Cushion) run(ctx context.Context) {
	for {
		var again <-chan time.Time
		if wait, more := c.step(); more {
			again = time.After(wait)
		}
		select {
		case <-again:
		case <-c.changed:
		case <-ctx.Done():
			c.Keep(0)
			return
		}
	}
}

// step moves a little towards the target, and says whether and when to go on.
func (c *Cushion) step() (wait time.Duration, more bool) {
	c.mu.Lock()
	more, wait = len(c.steps) < c.target, time.Until(c.givenAt.Add(calm))
	c.mu.Unlock()
	if !more || wait > 0 {
		return wait, more
	}
	began := time.Now()
	step, err := unix.Mmap(-1, 0, cushionStep, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return calm, true
	}
	for _, advice := range []int{unix.MADV_HUGEPAGE, unix.MADV_POPULATE_WRITE, unix.MADV_FREE} {
		_ = unix.Madvise(step, advice) // at worst it saves no time
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.steps = append(c.steps, step)
	c.shrinkTo(c.target)
	return 3 * time.Since(began), true // so it takes a quarter of a core at most
}
