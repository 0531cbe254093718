package wasm

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/internal/image"
	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

func (r *wasmRuntime) Clone(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	img := spec.Image
	var state wire.State
	if err := json.Unmarshal(img.Manifest().State, &state); err != nil || state.MemoryBytes != img.Manifest().MemoryBytes {
		return nil, errors.New("the snapshot was not made by this runtime; deploy the function again")
	}
	in, err := r.newInstance(spec.ID, spec.Function, img) // it starts up while the code arrives
	if err != nil {
		return nil, err
	}
	in.serves, in.traced = true, spec.Trace
	state.Release = cmp.Or(state.Release, img.ID().String()) // older snapshots name none
	if r.services.Databases != nil {
		r.services.Databases.Prepare(ctx, &in.fn, state.Release)
	}
	stop := context.AfterFunc(ctx, func() { in.kill(context.Cause(ctx)) })
	select {
	case <-img.CodeReady():
		err = in.restore(img.CodeFile(), img.MemoryFile(), state)
	case <-in.gone:
		err = in.causeOfDeath()
	}
	if !stop() {
		err = context.Cause(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("cloning %s: %w", spec.Function.Name, in.postMortem(err))
	}
	return in, nil
}

// restore turns a blank process into a clone.
func (in *instance) restore(code, memory *os.File, state wire.State) error {
	in.turn.Lock()
	defer in.turn.Unlock()
	if err := in.load(time.Now().Add(max(in.fn.Timeout, leastStartTime)), code, memory, state); err != nil {
		return err
	}
	return in.beginLife()
}

// leastStartTime is what a birth may take even if requests get less, since it
// can include starting a process and fetching pages.
const leastStartTime = 5 * time.Second

// beginLife starts the guest afresh from its snapshot. The caller holds the turn.
func (in *instance) beginLife() error {
	in.stopWatching() // the former life's memory is never touched again
	in.stopWatching = func() {}
	in.lives++
	guard := image.GuardNone
	if in.image != nil {
		guard = in.image.Guard()
	}
	order := wire.Life{Identity: fmt.Sprintf("%s/%d", in.id, in.lives), Guard: guard, Trace: in.traced && in.lives == 1}
	in.tracedBase.Store(0)
	if in.holdsCalls() {
		order.Skip, order.DateStands = cmp.Or(in.pace.step, trialSkip), in.pace.dateStands
	}
	encoded, err := json.Marshal(order)
	if err != nil {
		return err
	}
	limit := max(in.fn.Timeout, leastStartTime)
	if in.state.Schedules && (in.image == nil || poll.Closed(in.image.Whole())) {
		limit = hostcall.CatchUpLimit
	}
	current := in.newLife()
	current.noteFailures()
	in.life.Swap(current).end()
	base, _, err := in.exchange(time.Now().Add(limit), in.fn.MaxMessageBytes(), wire.Restore, encoded)
	if len(base) == 8 {
		in.base = uintptr(binary.LittleEndian.Uint64(base))
	}
	if order.Trace {
		in.tracedBase.Store(in.base)
	}
	if errors.Is(err, runtime.ErrTimeout) {
		return fmt.Errorf("it had not run its AfterClone hooks and overdue timers, and come to rest, after %v: %w", limit, err)
	}
	if failed := current.failedCall(); failed != nil && err == nil {
		return in.fail(runtime.ErrNotStarted, fmt.Errorf("it would serve data from the time of its deploy, because a call from its overdue timers or AfterClone hooks failed: %w", failed))
	}
	return err
}

// watch has the image serve the faults of a mapping that the worker just made.
func (in *instance) watch(base uintptr) error {
	files, err := in.conn.TakeFiles(1)
	if err != nil {
		return err
	}
	stop, err := in.image.Watch(files[0], base)
	if err != nil {
		files[0].Close()
		return err
	}
	in.stopWatching()
	in.stopWatching = func() {
		stop()
		files[0].Close()
	}
	return nil
}

// postMortem ends a process that failed to start, and explains err with what
// it printed. That is for operators, so Invoke's errors leave it out.
func (in *instance) postMortem(err error) error {
	in.end()
	if d, ok := errors.AsType[*death](err); ok {
		err = d.cause
	}
	if words := in.output.LastWords(); words != "" {
		return fmt.Errorf("%w, after printing %q", err, words)
	}
	return err
}
