package node

import (
	"context"
	"errors"
	"time"

	"github.com/forktree/forktree/internal/control/losses"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/sys/poll"
)

// lastRecordPatience bounds how long a stalled disk holds up a node's exit.
const lastRecordPatience = 2 * time.Second

// recordLosses writes a sample, and the request log, as each second ends by the agreed time. It does so once more at stop.
func (n *node) recordLosses(ctx context.Context, record *losses.Recorder) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		failing := false
		for more := true; more; {
			err := record.Record(n.clock.Now(), n.readForReport())
			if err = errors.Join(err, n.requests.Flush()); err != nil && !failing {
				n.Log.Warn("requests cannot be recorded for `forktree report` and `forktree request`", "err", err)
			}
			failing, more = err != nil, poll.Sleep(ctx, losses.UntilNext(n.clock.Now()))
		}
		_ = errors.Join(record.End(n.clock.Now(), n.readForReport()), n.requests.Flush()) // a report says that the node stopped abruptly
	}()
	return func() {
		cancel()
		select {
		case <-done:
		case <-time.After(lastRecordPatience):
		}
	}
}

func (n *node) readForReport() losses.Node {
	view := n.catalog.View()
	reading := losses.Node{
		Cores: n.loop.machine.Count(), IdleCores: *n.loop.idleCores.Load(), RoomFree: n.loop.shared.Room.Free(),
		Draining: n.drainer.reached(rules.Replacing),
	}
	for _, m := range view.Members {
		reading.Members = append(reading.Members, m.Name)
	}
	reading.Functions = func(yield func(*losses.Function) bool) {
		var r losses.Function
		for _, f := range *n.loop.functions.Load() {
			record, deployed := view.Functions[f.name]
			endings, queue := f.front.Endings(), f.front.RoomCounters()
			r = losses.Function{
				Name: f.name, Deletions: record.Deletions, Deleted: !deployed, Deadline: record.Spec.Deadline, FunctionReading: f.read(&record.Spec),
				Counts: losses.Counts{
					Real: endings.Real, Rehearsed: endings.Rehearsed, Errors: endings.Errors, RateLimited: int64(f.front.Counters().RateLimited),
					Timed: endings.Timed, Waited: endings.Waited.Microseconds(), Ran: endings.Ran.Microseconds(),
					Lined: int64(queue.Queued), Passes: int64(queue.Admitted), Stood: queue.Waited.Milliseconds(),
				},
			}
			if !yield(&r) {
				return
			}
		}
	}
	return reading
}
