package wasm

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A guest with a scheduler is asked to finish its work before its life ends,
// whether it is then reborn or not. It keeps to its grace by itself.

// reportTime is how long a worker that is running may take to report.
const reportTime = 500 * time.Millisecond

var errStopped = errors.New("it was stopped")

// Stop waits out a rebirth that is under way.
func (in *instance) Stop() {
	if !in.state.Schedules {
		in.kill(errStopped)
		return
	}
	in.stopping.Store(true)
	go func() {
		in.turn.Lock()
		defer in.turn.Unlock()
		if in.finish() {
			in.kill(errStopped)
		}
	}()
}

func (in *instance) CutOff() string { return *cmp.Or(in.cutOff.Load(), new("")) }

// renew follows a request that used up the dirty budget. An instance that has
// work to wait for is replaced instead. The caller holds the turn.
func (in *instance) renew() {
	if in.reclaim() {
		return
	}
	switch finished := !in.state.Schedules || in.finish(); {
	case finished && poll.Closed(in.retiring):
		in.kill(errStopped)
	case finished:
		in.logRebirth()
		if err := in.beginLife(); err != nil { // which has killed the process
			fmt.Fprintln(in.output, "forktree: a rebirth failed:", err)
		}
	}
}

// logRebirth tells of the first, the tenth, the hundredth and so on, since a busy clone has several each second.
// Nothing shows whether the program has kept something in a variable with no lock. The caller holds the turn.
func (in *instance) logRebirth() {
	if in.image != nil && strings.TrimRight(strconv.Itoa(in.lives), "0") == "1" {
		fmt.Fprintf(in.output, "forktree: rebirth %d of this instance: it has used up its memory or failed to reload a cache, and begins again from the snapshot, which forgets what it kept only in memory\n", in.lives)
	}
}

// abandon follows a request that ran past its timeout, which must not cost other
// requests the work that they left. The caller holds the turn.
func (in *instance) abandon(followerStarted bool) {
	if !in.state.Schedules || followerStarted {
		in.kill(runtime.ErrTimeout)
		return
	}
	if in.askToFinish() {
		in.ending = true
		go in.awaitFinish(0, runtime.ErrTimeout)
	}
}

// finish reports whether the guest had nothing to wait for. Otherwise the instance
// is retiring, and will end by itself. The caller holds the turn.
func (in *instance) finish() (atOnce bool) {
	if !in.askToFinish() {
		return false
	}
	finished, err := in.nextReport(in.fn.Grace)
	if finished && in.CutOff() == "" {
		return true
	}
	in.ending = true
	in.retire()
	if finished || err != nil {
		in.kill(cmp.Or(err, errStopped))
	} else {
		go in.awaitFinish(in.fn.Grace, errStopped)
	}
	return false
}

func (in *instance) askToFinish() bool {
	return in.send(time.Now().Add(reportTime), wire.Finish, nil) == nil
}

// awaitFinish ends the process when its work is done, or when it has been silent
// for too long.
func (in *instance) awaitFinish(patience time.Duration, cause error) {
	defer in.kill(cause)
	finished, err := in.nextReport(patience)
	if !finished && err == nil {
		_, _ = in.nextReport(in.fn.Grace)
	}
}

// nextReport waits for wire.Finishing or wire.Finished, and keeps what they say
// of unfinished work.
func (in *instance) nextReport(patience time.Duration) (finished bool, err error) {
	_ = in.socket.SetDeadline(time.Now().Add(patience + reportTime)) // fails only when closed, and then so does Receive
	for {
		kind, report, err := in.conn.Receive(in.fn.MaxMessageBytes() + len(wire.Ticket{}))
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			in.cutOff.Store(new("whatever it had, since it did not answer when asked to finish"))
			return false, err
		case err != nil:
			return false, err
		case kind == wire.Failed:
			return false, in.failure(report)
		case kind == wire.Finishing:
			in.cutOff.Store(new("work that it was still finishing"))
			return false, nil
		case kind == wire.Finished:
			in.cutOff.Store(new(in.quote(report)))
			return true, nil
		}
		// Anything else is late, and about a request that was abandoned.
	}
}
