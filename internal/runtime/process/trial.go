package process

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/outbound"
	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/egress"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/standin"
)

const (
	// farAhead passes a monthly timer, but not the 49 days that 32 bits of milliseconds hold.
	farAhead = 32 * 24 * time.Hour
	// A trial clone whose timers are due is watched for watchTime at least. Each of
	// its calls fails after holdTime, so that it goes on to the next.
	watchTime, holdTime = time.Second, 30 * time.Millisecond
	// flushTime is how long it is then watched after SIGTERM.
	flushTime = 500 * time.Millisecond
	// manyCalls in watchTime are more than any timer's period explains.
	manyCalls = 15
)

// tryClones shows that the snapshot works, and that its clones will behave as
// replicas do, before anyone relies on it. It also finds the memory that a new
// clone needs first.
func (w *warmup) tryClones(ctx context.Context) error {
	t, err := w.runtime.unpack(bytes.NewReader(w.code.Bytes()))
	if err != nil {
		return err
	}
	defer t.jail.Close()
	ctx, cancel := context.WithTimeout(ctx, w.fn.WarmupTimeout)
	defer cancel()
	w.progress(preflight.Step(w.fn))
	start := func(ctx context.Context, trial preflight.Trial) (runtime.Instance, error) {
		if trial.TimersDue {
			return w.startAhead(ctx, t, trial.Observe)
		}
		return w.startTrial(ctx, t, egress.Tap{Copy: func(target string, sent []byte) { trial.Observe(preflight.Call{To: target, Bytes: sent}) }})
	}
	if err := preflight.Check(ctx, w.fn, start, w.warn); err != nil {
		return err
	}

	w.progress("trying a clone")
	w.takeHot()
	clone, err := w.startTrial(ctx, t, egress.Tap{})
	if err != nil {
		return fmt.Errorf("trying a clone: %w", err)
	}
	defer clone.end()
	if err := clone.sample(); err != nil {
		return clone.postMortem("trying a clone", err)
	}
	return nil
}

func (w *warmup) startTrial(ctx context.Context, t *template, tap egress.Tap) (*instance, error) {
	in := w.runtime.newInstance("warm-up", w.fn)
	return in, in.start(ctx, t, birth{memory: w, files: jail.Files{Memory: w.memory}, tap: tap})
}

// startAhead returns a clone whose timers have come due, once it has been watched.
// It gets no after-clone hook: what that starts is meant for every clone.
func (w *warmup) startAhead(ctx context.Context, t *template, observe func(preflight.Call)) (*instance, error) {
	var calls atomic.Int64
	var stopped atomic.Bool
	var called sync.Map // by host: whether that was first after SIGTERM
	standIn := func(target string, conn net.Conn) {
		inherited := slices.ContainsFunc(w.connections, func(c heldConnection) bool { return c.port == conn.RemoteAddr().(*net.TCPAddr).Port })
		report := func(idle bool) {
			if !stopped.Load() {
				observe(preflight.Call{To: target, Idle: idle})
			}
		}
		if standin.Serve(conn, target, inherited, func() { report(true) }) {
			calls.Add(1)
			called.LoadOrStore(target, stopped.Load())
			report(false)
			time.Sleep(holdTime)
		}
	}
	in := w.runtime.newInstance("warm-up", w.fn)
	err := in.restore(ctx, t, birth{
		memory: w, files: jail.Files{Memory: w.memory}, tap: egress.Tap{StandIn: standIn}, ahead: farAhead,
		whileStopped: func() { reconnect(in.cell, w.connections) },
	})
	if err != nil {
		return nil, err
	}
	rested := in.awaitRest(ctx, restLimit)
	mayCall := len(w.fn.AllowHosts) > 0
	if mayCall {
		poll.Sleep(ctx, watchTime)
	}
	if err := in.cell.Err(); err != nil {
		return nil, in.postMortem("with its clock moved a month ahead, as an old snapshot's is", err)
	}
	if !rested && w.rested || calls.Load() > manyCalls {
		w.warn("with its clock moved a month ahead, a trial clone kept working or calling without a pause. A schedule that makes up for every missed period " +
			"does that in each new clone, the more the older the snapshot is. In Java, use scheduleWithFixedDelay or Timer.schedule in place of scheduleAtFixedRate")
	}
	if mayCall {
		stopped.Store(true)
		in.Stop()
		poll.Sleep(ctx, flushTime)
	}
	for target, onlyAtTheEnd := range called.Range {
		if onlyAtTheEnd.(bool) && !outbound.Lists(w.fn.BackgroundHosts, target.(string)) {
			w.warn(fmt.Sprintf("on SIGTERM, a trial clone that had served nothing called %s. If it sends what start-up or the sample had buffered, "+
				"every clone will send that again. Listing the host under background_hosts ends this warning", target))
		}
	}
	return in, nil
}
