package wasm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/reads"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A replica maps the code that was compiled at the deploy, and takes all the steps that lead to a clone in one
// process: start-up, the sample, and both hooks. It has its name from the beginning, and nothing in it is renewed.

func (r *wasmRuntime) Package(
	ctx context.Context, fn manifest.Function, module runtime.Artifact, progress runtime.Progress,
) (snapshot.Contents, io.Closer, error) {
	return r.deploy(ctx, fn, module, progress, (*warmup).pack)
}

func (w *warmup) pack() (snapshot.Contents, error) {
	w.progress.Step("starting a trial replica")
	packed := zstd.EncodeTo(nil, w.module)
	w.state.Cold.ModuleBytes = int64(len(packed))
	if err := w.inNewProcess(w.nextTrial(), w.tryReplica); err != nil {
		return snapshot.Contents{}, fmt.Errorf("starting a replica: %w", w.secrets().RedactError(err))
	}
	return w.contents(bytes.NewReader(packed))
}

// tryReplica records what a start takes.
func (w *warmup) tryReplica(in *instance) error {
	in.serves = true
	in.reads.Store(reads.From(w.ctx))
	began, cold := time.Now(), &w.state.Cold
	err := in.start(w.code, w.module, w.state, func(step int, waited time.Duration, busy string) {
		began, cold.BusyFrom = began.Add(waited), step
		w.warn(fmt.Sprintf("after %v a trial replica still had %s, so replicas will serve without waiting for what their start leaves going",
			waited, busy))
	})
	if err != nil {
		return err
	}
	defer in.dismiss()
	w.state.Schedules = in.state.Schedules
	if err := in.prove(); err != nil {
		return err
	}
	in.reads.Store(nil) // its grace is no part of its start
	cold.StartTime, cold.StartBytes = time.Since(began), runtime.PrivateBytes(in.pid)
	return nil
}

// prove gives a trial replica a few tries to be ready, as a node would.
func (in *instance) prove() (err error) {
	const tries = 4
	for range tries {
		began := time.Now()
		response, call, failed := in.sample(began.Add(in.startTime()))
		switch took := time.Since(began); {
		case failed != nil:
			return failed
		case response.Status >= http.StatusInternalServerError && call.Passing(): // it has had its tries
			return in.sampleError(response, call)
		case response.Status >= http.StatusInternalServerError:
			err = in.sampleError(response, call)
		case took > in.fn.Deadline:
			err = fmt.Errorf("the sample request took %v; raise the manifest's deadline above %v, or choose a quicker sample",
				took.Round(time.Millisecond), in.fn.Deadline)
		default:
			in.reads.Load().NoteSample(response)
			return nil
		}
	}
	return fmt.Errorf("%w: %w", preflight.ErrNeverReady, err)
}

func (r *wasmRuntime) Start(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	state, module, err := readModuleOf(ctx, spec.Image)
	if err != nil {
		return nil, err
	}
	in, err := r.launch(ctx, spec, state.Release, func(in *instance) error {
		in.reads.Store(reads.From(ctx))
		defer in.reads.Store(nil)
		in.reserved = state.Cold.StartBytes + in.fn.DirtyBudgetBytes
		return in.start(spec.Image.CodeFile(), module, state, func(int, time.Duration, string) {})
	})
	if err != nil {
		return nil, fmt.Errorf("starting a replica of %s: %w", spec.Function.Name, err)
	}
	return in, nil
}

// start turns a blank process into a replica. It waits for the work that start-up leaves, such as a load in a
// goroutine. A long poll never ends, so it tells gaveUp of a step that did not come to rest, and waits no more.
func (in *instance) start(code *os.File, module []byte, state wire.State, gaveUp func(step int, waited time.Duration, busy string)) error {
	in.replica = true
	deadline, busyFrom := time.Now().Add(in.fn.WarmupTimeout), state.Cold.BusyFrom
	steps := []struct {
		run       func() error
		restLimit time.Duration
	}{
		{func() error { return in.boot(deadline, module, state, code) }, in.restLimit()},
		{func() error { return in.runHooks(deadline) }, hostcall.CatchUpLimit},
	}
	for i, step := range steps {
		if err := step.run(); err != nil {
			return in.explainLateStart(err, deadline)
		}
		number, limit := i+1, step.restLimit
		if busyFrom != 0 && number >= busyFrom {
			limit = 0
		}
		busy, err := in.rest(limit)
		if err != nil {
			return err
		}
		if busy != "" && limit > 0 {
			busyFrom = number
			gaveUp(number, limit, busy)
		}
	}
	return nil
}

// runHooks comes after a sample, since hooks may rely on what that sets up. Only the answers after the hooks are judged.
func (in *instance) runHooks(deadline time.Time) error {
	_, err := in.runSample(context.Background(), deadline)
	if err == nil {
		_, err = in.order(deadline, in.fn.MaxMessageBytes(), wire.RunHooks, nil)
	}
	return err
}

func (r *wasmRuntime) Artifact(ctx context.Context, img *image.Image) (runtime.Artifact, error) {
	_, module, err := readModuleOf(ctx, img)
	return module, err
}

func readModuleOf(ctx context.Context, img *image.Image) (state wire.State, module []byte, err error) {
	if state, err = stateOf(img.Manifest()); err != nil {
		return state, nil, err
	}
	if state.Cold.ModuleBytes <= 0 {
		return state, nil, errors.New("the snapshot holds no module, as a refresh or an earlier release made it; deploy the function again")
	}
	select {
	case <-img.Whole():
		packed := make([]byte, state.Cold.ModuleBytes)
		if _, err = img.MemoryFile().ReadAt(packed, state.Cold.ModuleOffset); err == nil {
			module, err = zstd.DecodeTo(nil, packed)
		}
	case <-img.Lost():
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	return state, module, errors.Join(err, img.Err())
}
