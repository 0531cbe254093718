package image

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// A throttle does not sleep after every chunk, nor for so long that its node's
// children would take it for stalled.
const shortestRest, longestRest = time.Millisecond, 10 * time.Millisecond

// standbyChunkTime is the least that a standby copy spends on a chunk: 100 MB/s.
// That is three times the rate below which a child looks for a faster parent.
const standbyChunkTime = snapshot.ChunkSize * time.Second / 100e6

// A throttle, while it is on, lets one chunk in at a time and rests for as long
// as it has worked. So filling takes half a core, however dear new pages are.
type throttle struct {
	on      atomic.Bool
	standby atomic.Bool // while it is on, it also limits the rate

	mu   sync.Mutex // held from enter until leave
	owed time.Duration
}

func (t *throttle) paced() bool { return t.on.Load() && t.standby.Load() }

func (t *throttle) enter() (leave func()) {
	if !t.on.Load() {
		return func() {}
	}
	t.mu.Lock()
	began := time.Now()
	return func() {
		defer t.mu.Unlock()
		rest, shortest := time.Since(began), shortestRest
		if t.paced() {
			rest, shortest = max(rest, standbyChunkTime-rest), longestRest/2 // fewer wakings cost less
		}
		if t.owed += rest; t.owed >= shortest && t.on.Load() {
			rested := time.Now()
			time.Sleep(min(t.owed, longestRest))
			t.owed = max(-longestRest, min(0, t.owed-time.Since(rested))) // oversleeping counts towards the next
		}
	}
}

// SetUnhurried says whether nothing waits for the image, so that filling it
// should leave the machine to requests. On a virtual machine the first touch of
// a page can stop a core, and every stream would otherwise stop one.
func (img *Image) SetUnhurried(unhurried bool) { img.throttle.on.Store(unhurried) }

// SetStandby says whether the image is only fetched in case it is needed. While
// it is also unhurried it then spares the network, and takes time for huge pages.
func (img *Image) SetStandby(standby bool) { img.throttle.standby.Store(standby) }
