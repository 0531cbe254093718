package process

import (
	"errors"
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

const watchPeriod = 500 * time.Millisecond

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

func (in *instance) terminate() {
	defer time.AfterFunc(in.fn.Grace, func() {
		if in.cell.Err() == nil && in.fn.Grace > 0 {
			fmt.Fprintf(in.output, "forktree: this clone is killed, and its work cut off, since it is still running %v after SIGTERM; see grace\n", in.fn.Grace)
		}
		in.cell.Kill(errGraceOver)
	}).Stop()
	_, _ = in.cell.Run(in.runtime.ctx, warden.Order{Terminate: true}) // fails only if the cell is gone
	<-in.gone
}

func (in *instance) CutOff() string {
	if in.cell.Err() != errGraceOver || in.fn.Grace == 0 {
		return ""
	}
	return fmt.Sprintf("the server was still running %v after SIGTERM", in.fn.Grace)
}

func (in *instance) Retiring() <-chan struct{} { return in.retiring }
func (in *instance) Kill()                     { in.cell.Kill(errKilled) }
func (in *instance) Gone() <-chan struct{}     { return in.gone }

func (in *instance) end() {
	in.Kill()
	<-in.gone
}

// watch kills a clone whose image is lost, and retires one that outgrows its
// memory. copied is what the clone may hold without having written to it.
func (in *instance) watch(spec runtime.CloneSpec, copied int64) {
	b := newBudget(spec, copied)
	for ticks := time.Tick(watchPeriod); ; {
		select {
		case <-ticks:
			if used := in.cell.PrivateBytes(); b.outgrown(used) {
				fmt.Fprintf(in.output, "forktree: this clone is replaced, since it has %d MB of its own; see dirty_budget_mb and memory_limit_mb, and the node's --memory-limit-mb\n", used>>20)
				close(in.retiring)
				ticks = nil
			}
		case <-spec.Image.Lost():
			in.cell.Kill(spec.Image.Err())
			return
		case <-in.gone:
			return
		}
	}
}

// A budget decides when a clone has too much memory of its own. The default
// dirty budget is less than an ordinary server's young garbage, so there it is
// only what the node sets aside at first. A budget that the manifest chose is firm.
type budget struct {
	granted int64
	most    int64 // short of the limit at which the clone would be killed
	grow    func(bytes int64) bool
	wasOver bool
}

func newBudget(spec runtime.CloneSpec, copied int64) *budget {
	fn := spec.Function
	b := &budget{granted: copied + fn.DirtyBudgetBytes, most: fn.MemoryLimitBytes / 10 * 9}
	if fn.DirtyBudgetBytes == manifest.DefaultDirtyBudgetBytes {
		b.grow = spec.Grow
	}
	return b
}

// outgrown wants two readings in a row, since a child that is about to exec
// counts as a second copy of its parent.
func (b *budget) outgrown(used int64) bool {
	if used > b.granted && used <= b.most && b.grow != nil && b.grow(used-b.granted) {
		b.granted = used
	}
	over, wasOver := used > b.granted, b.wasOver
	b.wasOver = over
	return over && wasOver
}
