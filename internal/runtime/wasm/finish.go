package wasm

import (
	"cmp"
	"errors"
	"os"
	"time"

	"github.com/forktree/forktree/internal/runtime/wasm/wire"
	"github.com/forktree/forktree/internal/sys/cores"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A guest with a scheduler is asked to finish its work before its instance ends. It keeps to its grace by itself.

// reportTime is how long a worker that is running may take to report.
const reportTime = 500 * time.Millisecond

// longestStall is how much longer one that has begun to finish may take, while it gets no core.
const longestStall = 5 * time.Second

const cutOffUnknown = "whatever it had, since it did not answer when asked to finish"

var errStopped = errors.New("it was stopped")

func (in *instance) Stop() { in.stop(errStopped) }

// Hurry implements runtime.Hurrier.
func (in *instance) Hurry() {
	in.Stop()
	in.line.hurry()
}

// stop first lets the requests end for which somebody still waits.
func (in *instance) stop(cause error) {
	in.stopOnce.Do(func() {
		in.line.refuse()
		close(in.stopping)
		go func() {
			<-in.line.drained
			in.caller.BeginGrace()
			if !in.state.Schedules {
				in.kill(cause)
				return
			}
			in.turn.Lock()
			defer in.turn.Unlock()
			in.finish(cause)
		}()
	})
}

func (in *instance) CutOff() string { return *cmp.Or(in.cutOff.Load(), new("")) }

// finish has the instance end by itself. A guest that computes, or gets no core, has a grace more to take the order.
// The caller holds the turn.
func (in *instance) finish(cause error) {
	if in.send(time.Now().Add(in.fn.Grace+reportTime), wire.Finish, nil) == nil {
		in.ending = true
		go in.awaitFinish(cause)
	}
}

// awaitFinish ends the process when its work is done, or when it has been silent
// for too long.
func (in *instance) awaitFinish(cause error) {
	defer in.kill(cause)
	finished, err := in.nextReport(in.fn.Grace)
	if !finished && err == nil {
		go in.endIfItComputesOn(cause)
		_, _ = in.nextReport(in.fn.Grace + longestStall)
	}
}

// endIfItComputesOn counts reportTime, from the end of the grace, in the worker's own processor time.
func (in *instance) endIfItComputesOn(cause error) {
	if !poll.Sleep(in.ctx, in.fn.Grace) {
		return
	}
	before, _ := cores.ProcessTime(in.pid) // fails only once it has ended
	for poll.Sleep(in.ctx, reportTime/10) {
		if used, err := cores.ProcessTime(in.pid); err == nil && used-before >= reportTime {
			in.cutOff.Store(new(cutOffUnknown))
			in.kill(cause)
		}
	}
}

// nextReport waits for wire.Finishing or wire.Finished, and keeps what they say
// of unfinished work.
func (in *instance) nextReport(patience time.Duration) (finished bool, err error) {
	_ = in.socket.SetDeadline(time.Now().Add(patience + reportTime)) // fails only when closed, and then so does Receive
	kind, report, err := in.conn.Receive(in.fn.MaxMessageBytes())
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		in.cutOff.Store(new(cutOffUnknown))
		return false, err
	case err != nil:
		return false, err
	case kind == wire.Finishing:
		in.cutOff.Store(new("work that it was still finishing"))
		return false, nil
	case kind == wire.Finished:
		in.cutOff.Store(new(in.quote(report)))
		return true, nil
	}
	return false, in.failure(report)
}
