package process

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/runtime/process/warden"
	"github.com/forktree/forktree/internal/sys/poll"
)

var (
	errKilled    = errors.New("it was killed")
	errGraceOver = errors.New("it outlasted its grace")
)

// begin counts a request in, unless the instance takes no more.
func (in *instance) begin() error {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch {
	case in.cell.Err() != nil:
		return in.cell.Err()
	case in.stopping:
		return errors.New("it is stopping")
	case poll.Closed(in.retiring):
		return errors.New("it has used up its memory")
	}
	in.requests++
	return nil
}

func (in *instance) finish() {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.requests--; in.requests == 0 && in.stopping {
		go in.terminate()
	}
}

// Stop waits for any requests, so that one that has failed does not end the others.
func (in *instance) Stop() {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.requests == 0 && !in.stopping {
		go in.terminate()
	}
	in.stopping = true
}

// Hurry implements runtime.Hurrier.
func (in *instance) Hurry() {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.requests > 0 || !in.stopping {
		go in.terminate()
	}
	in.stopping = true
	in.requests++ // so that the last one's end sends no second signal
}

// A server may tidy up after its last request for one such part of its grace, and gets SIGTERM only then. A signal
// in the midst of that can be lost: Python ignores what a handler raises within a finalizer, even sys.exit.
const tidyingPart = 40

func (in *instance) terminate() {
	in.caller.BeginGrace()
	in.kept.retire() // a server may wait for them to close
	// It may also wait for one whose body it will never read, and then needs the rest of its grace.
	defer time.AfterFunc(in.fn.Grace/3, in.kept.end).Stop()
	if in.dismissal.Load() == nil {
		in.awaitIdleThreads(in.fn.Grace / tidyingPart)
	}
	defer time.AfterFunc(in.fn.Grace, func() {
		if in.cell.Err() == nil && in.fn.Grace > 0 {
			fmt.Fprintf(in.output, "forktree: this instance is killed, and its work cut off, since it is still running %v after SIGTERM; see grace\n", in.fn.Grace)
		}
		in.cell.Kill(errGraceOver)
	}).Stop()
	order := warden.Order{Terminate: true, Serving: slices.Collect(maps.Keys(in.listeners().onPort)), HeadStart: in.fn.Grace / 2}
	in.ordering.Lock()
	_, _ = in.cell.Run(in.runtime.ctx, order) // fails only if the cell is gone
	in.ordering.Unlock()
	<-in.gone
}

func (in *instance) CutOff() string {
	if in.cell.Err() != errGraceOver || in.fn.Grace == 0 {
		return ""
	}
	return fmt.Sprintf("the server was still running %v after SIGTERM", in.fn.Grace)
}

func (in *instance) Fate() error               { return in.cell.Err() }
func (in *instance) Retiring() <-chan struct{} { return in.retiring }
func (in *instance) Grown() float64            { return math.Float64frombits(in.grown.Load()) }
func (in *instance) Kill()                     { in.cell.Kill(errKilled) }
func (in *instance) Gone() <-chan struct{}     { return in.gone }

func (in *instance) end() {
	in.Kill()
	<-in.gone
}

// dismiss ends an instance that is of no further use, without waiting. One that can reach
// a host may have taken work from it, and so gets SIGTERM and its grace.
func (in *instance) dismiss(cause error) {
	if len(in.fn.ReachableHosts()) == 0 {
		in.cell.Kill(cause)
		return
	}
	in.dismissal.CompareAndSwap(nil, &cause)
	in.Stop()
}

// letFinish is dismiss, and returns once no process is left. It also suits a parent
// that its checkpoint has left stopped.
func (in *instance) letFinish() {
	if len(in.fn.ReachableHosts()) > 0 && in.cell.Err() == nil {
		in.ordering.Lock()
		_, _ = in.cell.Run(in.runtime.ctx, warden.Order{Resume: true}) // fails only if the cell is gone
		in.ordering.Unlock()
	}
	in.dismiss(errKilled)
	<-in.gone
}

// watch kills an instance whose image is lost, and retires one that outgrows its memory.
func (in *instance) watch(img *image.Image, b *budget) {
	for readings := in.cell.Usage(); ; {
		select {
		case used := <-readings:
			if used.Zombies > fewZombies {
				go in.stopAdopting()
			}
			in.grown.Store(math.Float64bits(max(b.share(used), float64(used.Zombies)/maxZombies)))
			switch {
			case b.outgrown(used):
				fmt.Fprintf(in.output, "forktree: this instance is replaced, since it has %d MB of its own; see dirty_budget_mb and memory_limit_mb, and the node's --memory-limit-mb\n", used.Bytes()>>20)
			case used.Zombies > maxZombies:
				fmt.Fprintf(in.output, "forktree: this instance is replaced, since %d of its processes have ended and not been reaped; have the server wait for its children\n", used.Zombies)
			default:
				continue
			}
			close(in.retiring)
			readings = nil
		case <-img.Lost():
			in.cell.Kill(img.Err())
			return
		case <-in.gone:
			return
		}
	}
}
