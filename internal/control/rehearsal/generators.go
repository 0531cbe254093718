package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/sys/cores"
	"github.com/forktree/forktree/internal/sys/poll"
)

// maxLeases is how many rehearsals a node generates for at once, or keeps the figures of.
const maxLeases = 64

// keepFor is how long after it was last asked for them a node keeps a rehearsal's figures.
const keepFor = time.Minute

var errLapsed = errors.New("nobody asks for the rehearsal's figures")

// Generators are those that a node runs for callers. Together they stay within MaxNodeRate,
// and each stops when nobody has asked for its figures for a Lease. The zero value is ready for use.
type Generators struct {
	mu     sync.Mutex
	leases map[string]*lease
}

type lease struct {
	*Generator
	ctx           context.Context
	stop          context.CancelCauseFunc
	lapse, forget *time.Timer
}

func (j Job) peakRate() float64 { return max(j.Plan.From, j.Plan.To) / float64(j.Parts) }

// Start begins a job, unless one with that id has begun.
func (gs *Generators) Start(id string, job Job) error {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	if gs.leases[id] != nil {
		return nil
	}
	rate, running := job.peakRate(), 1
	for _, l := range gs.leases {
		if !poll.Closed(l.Done()) {
			rate, running = rate+l.job.peakRate(), running+1
		}
	}
	const maxRunning = 4
	switch {
	case rate > MaxNodeRate:
		return fmt.Errorf("it would generate %.0f requests a second, and may generate %d", rate, MaxNodeRate)
	case running > maxRunning || len(gs.leases) >= maxLeases:
		return errors.New("it generates for too many rehearsals; try again when one has ended")
	}
	job.MaxOpen = MaxNodeOpen
	ctx, stop := context.WithCancelCause(context.Background())
	l := &lease{Generator: Generate(ctx, job), ctx: ctx, stop: stop}
	l.lapse = time.AfterFunc(Lease, func() {
		if !poll.Closed(l.Done()) {
			stop(errLapsed)
		}
	})
	l.forget = time.AfterFunc(keepFor, func() {
		stop(errLapsed)
		gs.mu.Lock()
		defer gs.mu.Unlock()
		delete(gs.leases, id)
	})
	go func() {
		defer cores.Hold()() // or the generator would wait behind the gateway for the node's one processor
		<-l.Done()
	}()
	if gs.leases == nil {
		gs.leases = map[string]*lease{}
	}
	gs.leases[id] = l
	return nil
}

// Tally returns a job's figures, or nil if there is no such job, and renews its lease. With stop it first ends the job.
func (gs *Generators) Tally(id string, stop bool) *Tally {
	gs.mu.Lock()
	l := gs.leases[id]
	gs.mu.Unlock()
	if l == nil {
		return nil
	}
	l.lapse.Reset(Lease)
	l.forget.Reset(keepFor)
	if stop {
		l.stop(nil)
		<-l.Done()
	}
	t := l.Tally()
	t.Lapsed = errors.Is(context.Cause(l.ctx), errLapsed)
	return t
}
