package process

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/egress"
)

// A transcript keeps the first of what a server sent, from any goroutine.
type transcript struct {
	mu    sync.Mutex
	calls []preflight.Call
	bytes int
	added atomic.Int64 // calls, with those for which there was no room
}

func (t *transcript) add(call preflight.Call) {
	const mostCalls, mostBytes = 4096, 4 << 20
	t.added.Add(1)
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.calls) < mostCalls && t.bytes < mostBytes {
		call.Bytes = slices.Clone(call.Bytes)
		t.calls, t.bytes = append(t.calls, call), t.bytes+len(call.Bytes)
	}
}

func (t *transcript) all() []preflight.Call {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.calls)
}

// noteHolds refuses a server that holds a lock, since what it concluded from getting
// that is in the snapshot. It keeps the other holds for judgeStaleness.
func (w *warmup) noteHolds(parent *instance) error {
	for _, hold := range parent.calls.Holds() {
		if hold.Kind == egress.Lock {
			return fmt.Errorf("the server has asked %s for %s, and has not released it. No clone would have the lock, and each would act on the answer that the parent got: "+
				"all would lead, or none. Take it in the after_clone hook, or once the file $FORKTREE_WARMUP is gone, or run the leader's work in a program of its own", hold.Target, hold.Kind)
		}
		if !slices.Contains(w.holds, hold) {
			w.holds = append(w.holds, hold)
		}
	}
	return nil
}

// judgeStaleness looks for ways in which a new clone would serve the deploy's data,
// given the calls of a trial clone whose timers were due. It only warns where the
// server may well be right, as it is if its hook reloads.
func (w *warmup) judgeStaleness(due []preflight.Call) error {
	var refusals []string
	found := func(likely bool, format string, args ...any) {
		if text := fmt.Sprintf(format, args...); likely && w.fn.AfterClone == "" {
			refusals = append(refusals, text)
		} else {
			w.warn(text + ". If requests rely on that, reload it in the after_clone hook")
		}
	}
	for _, hold := range w.holds {
		rereads := slices.ContainsFunc(due, func(c preflight.Call) bool { return c.To == hold.Target && !c.Later })
		// Subscriptions mostly carry messages for clients, which a new replica does not need.
		found(hold.Kind == egress.Listen && !rereads, "the server has %s at %s, and a clone misses every notification between the snapshot and its start", hold.Kind, hold.Target)
	}
	if len(w.fn.AllowHosts) > 0 {
		for _, name := range w.schedulers {
			found(len(w.startUp) > 0, "the server has loaded %s, which skips a job that is overdue, so a new clone keeps the deploy's data until the job's next turn. "+
				"Every clone also runs every job, and a deploy may not see their calls", name)
		}
	}
	subjectOf := func(c preflight.Call) string { return c.To + " " + egress.Subject(c.Bytes) }
	seen := map[string]bool{}
	for _, call := range due {
		subject := subjectOf(call)
		if call.Later && !seen[subject] {
			reloads := strings.HasPrefix(egress.Subject(call.Bytes), "GET ") && slices.ContainsFunc(w.startUp, func(c preflight.Call) bool { return subjectOf(c) == subject })
			found(reloads, "a trial clone called %s only some time after its timers were due, as a loop does that adds jitter or counts short sleeps. "+
				"A new clone does not wait for that call, and meanwhile has the deploy's data", call.To)
		}
		seen[subject] = true
	}
	if len(refusals) == 0 {
		return nil
	}
	return fmt.Errorf("clones would serve old data: %s.\nName a path under after_clone in the manifest, and have the server reload its data there, after any LISTEN. "+
		"A plain timer, such as setInterval or one sleep for the whole period, needs no hook", strings.Join(refusals, "; and "))
}

// judgeDeadConnections looks for a timer whose call is lost on a connection of the
// parent's. due are the calls of a trial clone in which those worked, and without
// gives those of one in which they are dead, as in every real clone.
func (w *warmup) judgeDeadConnections(due []preflight.Call, without func() []preflight.Call) error {
	without = sync.OnceValue(without)
	warned := map[string]bool{}
	for _, call := range due {
		if !call.Inherited || call.Idle || call.Later || slices.ContainsFunc(without(), func(c preflight.Call) bool { return c.To == call.To && !c.Idle }) {
			continue
		}
		text := fmt.Sprintf("an overdue timer calls %s on a connection from before the checkpoint. That is dead in a clone, and a trial clone did not make the call again on a new one", call.To)
		reloads := slices.ContainsFunc(w.startUp, func(c preflight.Call) bool { return c.To == call.To && bytes.Contains(c.Bytes, call.Bytes) })
		if reloads && w.fn.AfterClone == "" {
			return fmt.Errorf("clones would serve old data: %s.\nRetry the call when it fails, or give it a connection of its own, or reload in an after_clone hook", text)
		}
		if !warned[call.To] {
			warned[call.To] = true
			w.warn(text + ". If that call reloads data, retry it when it fails, or reload in the after_clone hook")
		}
	}
	return nil
}

// skippingSchedulers returns the libraries in a snapshot's memory that go by the wall
// clock, and drop a job whose time has passed. A runtime keeps the paths of what it has loaded.
func skippingSchedulers(memory io.ReaderAt) (names []string, err error) {
	const step, overlap = 256 << 10, 64 // bytes
	traces := [][2]string{{"/apscheduler/schedulers/base.py", "APScheduler"}, {"/node-cron/src/", "node-cron"}, {"/node-cron/dist/", "node-cron"}}
	buffer := make([]byte, step+overlap)
	for offset, n := int64(0), 0; err == nil; offset += step {
		n, err = memory.ReadAt(buffer, offset)
		for _, trace := range traces {
			if !slices.Contains(names, trace[1]) && bytes.Contains(buffer[:n], []byte(trace[0])) {
				names = append(names, trace[1])
			}
		}
	}
	if err != io.EOF {
		return nil, err
	}
	return names, nil
}
