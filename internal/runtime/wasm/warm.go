package wasm

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image/memfile"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/reads"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A warmup takes a module to a snapshot, with a new process for each step.
type warmup struct {
	runtime  *wasmRuntime
	ctx      context.Context
	fn       manifest.Function
	module   []byte // nil in a refresh
	progress runtime.Progress

	code, memory *os.File
	state        wire.State
	hot          []int64
	stray        strayCalls
	callsUnasked atomic.Bool  // a trial clone has called with no request open
	trials       atomic.Int32 // instances started so far
}

// moduleAlignment keeps the module out of any huge page that a clone maps.
const moduleAlignment = 2 << 20

func (r *wasmRuntime) Warm(
	ctx context.Context, fn manifest.Function, module runtime.Artifact, progress runtime.Progress,
) (snapshot.Contents, io.Closer, error) {
	return r.deploy(ctx, fn, module, progress, (*warmup).warm)
}

// deploy compiles the module, and leaves the rest to produce.
func (r *wasmRuntime) deploy(
	ctx context.Context, fn manifest.Function, module runtime.Artifact, progress runtime.Progress, produce func(*warmup) (snapshot.Contents, error),
) (snapshot.Contents, io.Closer, error) {
	if err := errors.Join(fn.Validate(), checkSDK(module)); err != nil {
		return snapshot.Contents{}, nil, err
	}
	w := &warmup{runtime: r, ctx: ctx, fn: fn, module: module, progress: progress, state: wire.State{Release: rand.Text()}}
	progress.Step("compiling")
	if err := w.inNewProcess(parentID, w.compile); err != nil {
		w.Close()
		return snapshot.Contents{}, nil, fmt.Errorf("compiling: %w", err)
	}
	contents, err := produce(w)
	if err != nil {
		w.Close()
		return snapshot.Contents{}, nil, err
	}
	return contents, w, nil
}

func (w *warmup) warm() (snapshot.Contents, error) {
	w.progress.Step("warming up, and waiting for timers that are due within the grace")
	generators := checkGenerators(w.fn, w.module)
	if err := w.inNewProcess(parentID, w.coldStart); err != nil {
		if w.ctx.Err() != nil {
			return snapshot.Contents{}, err
		}
		return snapshot.Contents{}, preflight.Join(generators, w.checkWarmupHosts(), fmt.Errorf("warming up: %w", err))
	}
	return w.examine(generators)
}

func (w *warmup) Close() error {
	// Closing a nil file does no harm, and neither file has anything to flush.
	w.code.Close()
	w.memory.Close()
	return nil
}

// parentID names, in the function's log, a process of a deploy that is no trial.
const parentID = "warm-up"

// inNewProcess runs a step, and returns only when its process is gone.
func (w *warmup) inNewProcess(id string, step func(*instance) error) error {
	in, err := w.runtime.newInstance(id, w.fn, nil)
	if err != nil {
		return err
	}
	defer in.end()
	defer context.AfterFunc(w.ctx, in.Kill)()
	if err = step(in); err == nil {
		return nil
	}
	if w.ctx.Err() != nil {
		return context.Cause(w.ctx)
	}
	if err = in.postMortem(err); strings.Contains(err.Error(), "out of memory") {
		return fmt.Errorf("%w; raise memory_limit_mb in the manifest", err)
	}
	return err
}

// coldStart leaves the guest's memory in w.memory. The guest answers the sample
// first, so that whatever it sets up on first use is in the snapshot too.
func (w *warmup) coldStart(in *instance) error {
	began := time.Now()
	deadline := began.Add(w.fn.WarmupTimeout)
	err := w.startParent(in, deadline)
	if err == nil {
		w.state.Cold.StartTime = time.Since(began)
		err = w.capture(in, deadline)
	}
	return in.explainLateStart(err, deadline)
}

func (w *warmup) startParent(in *instance, deadline time.Time) (err error) {
	if w.memory, err = memfile.New("forktree-warmup", w.fn.MemoryLimitBytes); err != nil {
		return err
	}
	in.observe = w.noteCall
	in.reads.Store(reads.From(w.ctx))
	if err := in.boot(deadline, w.module, w.state, w.code, w.memory); err != nil {
		return err
	}
	if busy, err := in.rest(in.restLimit()); err != nil {
		return err
	} else if busy != "" {
		return fmt.Errorf("it did not come to rest after its init functions: it still has %s. A snapshot cannot hold a call or a "+
			"running goroutine: poll with a ticker in place of a call that stays open, use sdk.OnFlush in place of os/signal, "+
			"raise warmup_timeout if it only needs longer, or say `clone: false`", busy)
	}
	return in.checkSample(deadline)
}

// boot runs the module's start-up.
func (in *instance) boot(deadline time.Time, module []byte, state wire.State, files ...*os.File) error {
	in.turn.Lock()
	defer in.turn.Unlock()
	if err := in.load(deadline, state, files...); err != nil {
		return err
	}
	schedules, err := in.exchange(deadline, in.fn.MaxMessageBytes(), wire.Boot, module)
	in.state.Schedules = string(schedules) == "\x01"
	return err
}

func (in *instance) explainLateStart(err error, deadline time.Time) error {
	if errors.Is(err, runtime.ErrTimeout) || err != nil && time.Now().After(deadline) { // perhaps while an order was sent
		return fmt.Errorf("it had not finished after %v; fix the function's start-up, or raise warmup_timeout in the manifest",
			in.fn.WarmupTimeout)
	}
	return err
}

// capture ends the process, and seals its memory with the module after it.
func (w *warmup) capture(in *instance, deadline time.Time) error {
	encoded, err := in.order(deadline, w.fn.MaxMessageBytes(), wire.Capture, nil)
	if err != nil {
		return err
	}
	var guest wire.State // of which a worker is believed only what it alone knows
	if err := json.Unmarshal(encoded, &guest); err != nil {
		return err
	}
	size := guest.MemoryBytes
	if size <= 0 || size > w.fn.MemoryLimitBytes {
		return fmt.Errorf("the function has %d bytes of memory; it needs from one page up to memory_limit_mb", size)
	}
	if err := in.access.Load().checkNothingIsHeld(); err != nil {
		return err
	}
	if guest.Warning != "" {
		w.warn(in.quote([]byte(guest.Warning)))
	}
	s := &w.state
	s.MemoryBytes, s.Globals, s.Monotonic, s.Wall, s.Schedules = size, guest.Globals, guest.Monotonic, guest.Wall, guest.Schedules
	in.end() // its mapping is the last way to change the file
	if err := w.memory.Truncate(size); err != nil {
		return err
	}
	if w.module != nil {
		s.Cold.ModuleOffset = (size + moduleAlignment - 1) / moduleAlignment * moduleAlignment
		packed := zstd.EncodeTo(nil, w.module) // every node that holds the image holds this too
		s.Cold.ModuleBytes, s.Cold.StartBytes = int64(len(packed)), size
		if _, err := w.memory.WriteAt(packed, s.Cold.ModuleOffset); err != nil {
			return err
		}
	}
	return memfile.Seal(w.memory)
}

// runSample is for an instance that has no other request.
func (in *instance) runSample(ctx context.Context, deadline time.Time) ([]byte, error) {
	r, err := in.run(ctx, nil, in.fn.SampleRequest(), 0, time.Until(deadline))
	if err != nil {
		return nil, err
	}
	if r.head == nil {
		return r.response, nil
	}
	answer, err := in.newStream(r, nil)
	if err != nil {
		return nil, err
	}
	return in.gather(answer, deadline, true)
}

// sample gives any further try as long as the first had.
func (in *instance) sample(deadline time.Time) (abi.Response, *calls.Failure, error) {
	limit := time.Until(deadline)
	answer, call, err := calls.SendSample(context.Background(), func(ctx context.Context) ([]byte, error) {
		return in.runSample(ctx, time.Now().Add(limit))
	})
	if err != nil {
		return abi.Response{}, nil, err
	}
	if len(answer) == 0 {
		return abi.Response{}, nil, call.Explain(errors.New("the sample request got no response"))
	}
	response, err := abi.ParseResponse(answer)
	if err != nil {
		return abi.Response{}, nil, fmt.Errorf("the answer to the sample request is a %w; see docs/guest-interface.md", err)
	}
	return response, call, nil
}

func (in *instance) checkSample(deadline time.Time) error {
	response, call, err := in.sample(deadline)
	if response.Status >= http.StatusInternalServerError {
		return in.sampleError(response, call)
	}
	return err
}

func (in *instance) sampleError(response abi.Response, call *calls.Failure) error {
	err := fmt.Errorf("the sample request got status %d (%.200q)", response.Status, in.output.Redact(string(response.Body)))
	if call.Passing() {
		return call.Explain(err)
	}
	return fmt.Errorf("%w; fix the function, or sample in the manifest", call.Explain(err))
}

// contents takes the file that has linear memory, if there is any, and the module.
func (w *warmup) contents(memory io.ReaderAt) (snapshot.Contents, error) {
	code, err := w.code.Stat()
	if err != nil {
		return snapshot.Contents{}, err
	}
	state, err := json.Marshal(w.state)
	return snapshot.Contents{
		Runtime: manifest.RuntimeWasm,
		Code:    io.NewSectionReader(w.code, 0, code.Size()),
		Memory:  io.NewSectionReader(memory, 0, extentOf(w.state)),
		State:   state,
		Hot:     w.hot,
	}, err
}
