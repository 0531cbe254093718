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
	"github.com/forktree/forktree/internal/memory/image/private"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
	"github.com/forktree/forktree/internal/sys/poll"
)

// extentOf is the size of a snapshot's memory.
func extentOf(state wire.State) int64 {
	return max(state.MemoryBytes, state.Cold.ModuleOffset+state.Cold.ModuleBytes)
}

// stateOf decodes a snapshot's state.
func stateOf(m snapshot.Manifest) (state wire.State, err error) {
	err = json.Unmarshal(m.State, &state)
	if err != nil || m.MemoryBytes != extentOf(state) {
		return wire.State{}, errors.New("the snapshot was not made by this runtime; deploy the function again")
	}
	if state.Release == "" { // older snapshots name none
		state.Release = m.ID().String()
	}
	return state, nil
}

func (r *wasmRuntime) Clone(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	img := spec.Image
	state, err := stateOf(img.Manifest())
	if err != nil {
		return nil, err
	}
	if state.MemoryBytes == 0 {
		return nil, errors.New("the snapshot holds no process to clone; it gives only replicas")
	}
	in, err := r.launch(ctx, spec, state.Release, func(in *instance) error {
		in.reloads.Store(preflight.FollowReloads(&in.fn))
		in.traced, in.reserved = spec.Trace, in.fn.DirtyBudgetBytes
		select {
		case <-img.CodeReady(): // the process has started up meanwhile
			return in.restore(img.CodeFile(), img.MemoryFile(), state)
		case <-in.gone:
			return in.causeOfDeath()
		}
	})
	if err != nil {
		return nil, fmt.Errorf("cloning %s: %w", spec.Function.Name, err)
	}
	return in, nil
}

// launch has start make an instance that serves out of a blank process. It leaves none if that fails, or ctx ends first.
func (r *wasmRuntime) launch(ctx context.Context, spec runtime.CloneSpec, release string, start func(*instance) error) (*instance, error) {
	in, err := r.newInstance(spec.ID, spec.Function, spec.Image)
	if err != nil {
		return nil, err
	}
	in.serves, in.grow = true, spec.Grow
	if r.services.Databases != nil {
		r.services.Databases.Prepare(ctx, &in.fn, release)
	}
	stop := context.AfterFunc(ctx, func() { in.kill(context.Cause(ctx)) })
	err = start(in)
	if !stop() {
		err = context.Cause(ctx)
	}
	if err == nil {
		return in, nil
	}
	if err = in.postMortem(err); in.access.Load().lackedConnection() {
		err = fmt.Errorf("%w; %w", err, runtime.ErrNoPermit)
	}
	return nil, err
}

// leastStartTime is what a birth may take even if requests get less, since it
// can include starting a process and fetching pages.
const leastStartTime = 5 * time.Second

func (in *instance) startTime() time.Duration { return max(in.fn.Timeout, leastStartTime) }

// restore turns a blank process into a clone, which has run its hook and its overdue timers.
func (in *instance) restore(code, memory *os.File, state wire.State) error {
	err := in.resume(in.startTime(), code, memory, state, wire.Birth{})
	if errors.Is(err, runtime.ErrTimeout) {
		return fmt.Errorf("its AfterClone hooks had not returned after %v; shorten them, or raise timeout: %w", in.startTime(), err)
	} else if err != nil {
		return err
	}
	limit := hostcall.CatchUpLimit
	if in.image != nil && !poll.Closed(in.image.Whole()) {
		limit = in.startTime()
	}
	busy, err := in.rest(limit)
	if busy != "" {
		return fmt.Errorf("its AfterClone hooks and overdue timers had not come to rest after %v: it still has %s. "+
			"Poll with a ticker in place of a call that stays open, or say `clone: false`", limit, busy)
	}
	return cmp.Or(err, in.reloads.Swap(nil).Err())
}

// resume maps the snapshot, and runs the guest's hook.
func (in *instance) resume(limit time.Duration, code, memory *os.File, state wire.State, birth wire.Birth) error {
	in.turn.Lock()
	defer in.turn.Unlock()
	if err := in.load(time.Now().Add(in.startTime()), state, code, memory); err != nil {
		return err
	}
	birth.Identity, birth.Trace, birth.Guard = in.identity(), in.traced, private.GuardNone
	if in.image != nil {
		birth.Guard = in.image.Guard()
	}
	encoded, err := json.Marshal(birth)
	if err != nil {
		return err
	}
	base, err := in.exchange(time.Now().Add(limit), in.fn.MaxMessageBytes(), wire.Restore, encoded)
	if len(base) == 8 {
		in.base.Store(uintptr(binary.LittleEndian.Uint64(base)))
	}
	return err
}

// Settle implements runtime.Settler. A replica has rested after a sample as it started.
func (in *instance) Settle(context.Context) (err error) {
	if !in.replica {
		_, err = in.rest(hostcall.CatchUpLimit) // what is still going on then is like any request's work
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
	in.stopWatching() // a worker is not trusted to map only once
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
