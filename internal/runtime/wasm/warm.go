package wasm

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/internal/image/memfile"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
	"github.com/forktree/forktree/internal/snapshot"
)

// A warmup takes a module to a snapshot, with a new process for each step.
type warmup struct {
	runtime *wasmRuntime
	ctx     context.Context
	fn      manifest.Function
	module  []byte

	code, memory *os.File
	state        wire.State
	hot          []int64
	warning      string                // the guest's own
	trials       atomic.Int32          // clones started so far
	reads        preflight.Reads       // of the cold start
	sightings    [][]hostcall.Sighting // of the first trial clone, by round
	keepers      map[hostcall.Place]hostcall.Role
	days         preflight.Days
	pace         pace        // of the trials that have none of their own
	transcript   *transcript // of the start, until its seeds are judged
	answers      *transcript // and then until its jobs are
	rehearsal    *warmup     // nil until they need one
}

func (r *wasmRuntime) Warm(ctx context.Context, fn manifest.Function, module []byte, progress func(string)) (snapshot.Contents, io.Closer, error) {
	if err := fn.Validate(); err != nil {
		return snapshot.Contents{}, nil, err
	}
	if progress == nil {
		progress = func(string) {}
	}
	if err := checkGoProgram(fn, module); err != nil {
		return snapshot.Contents{}, nil, err
	}
	w := &warmup{runtime: r, ctx: ctx, fn: fn, module: module, state: wire.State{Release: rand.Text()}, transcript: &transcript{}}
	w.keepers = findKeepers(module)
	steps := []struct {
		name string
		run  func(*instance) error
	}{
		{"compiling", w.compile},
		{"warming up, and waiting for timers that are due within the grace", w.coldStart},
	}
	for _, step := range steps {
		progress(step.name)
		if err := w.inNewProcess(step.run); err != nil {
			w.Close()
			return snapshot.Contents{}, nil, fmt.Errorf("%s: %w", strings.Split(step.name, ",")[0], err)
		}
	}
	w.keepCommonSeeds((*warmup).coldStart, runtime.Warner(progress))
	contents, err := w.examine(progress)
	if err != nil {
		w.Close()
		return snapshot.Contents{}, nil, err
	}
	return contents, w, nil
}

func (w *warmup) Close() error {
	// Closing a nil file does no harm, and neither file has anything to flush.
	w.code.Close()
	w.memory.Close()
	return nil
}

// inNewProcess runs a step, and returns only when its process is gone.
func (w *warmup) inNewProcess(step func(*instance) error) error {
	in, err := w.runtime.newInstance("warm-up", w.fn, nil)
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

// order gives an order outside the request path, and returns a result that
// stays valid until the next.
func (in *instance) order(deadline time.Time, limit int, kind wire.Kind, payload []byte) ([]byte, error) {
	in.turn.Lock()
	defer in.turn.Unlock()
	result, _, err := in.exchange(deadline, limit, kind, payload)
	return result, err
}

// coldStart leaves the guest's memory in w.memory. The guest answers the sample
// first, so that whatever it sets up on first use is in the snapshot too.
func (w *warmup) coldStart(in *instance) error {
	deadline := time.Now().Add(w.fn.WarmupTimeout)
	in.trial, in.transcript = &preflight.Trial{Observe: func(call preflight.Call) { w.reads.Add(call); w.days.StartUp.Add(call) }}, w.transcript
	err := w.boot(in, deadline)
	if err == nil {
		err = w.sample(in, deadline)
	}
	if err == nil {
		err = w.capture(in, deadline)
	}
	if errors.Is(err, runtime.ErrTimeout) || err != nil && time.Now().After(deadline) { // perhaps while an order was sent
		return fmt.Errorf("it had not finished after %v; fix the function's start-up, or raise warmup_timeout in the manifest", w.fn.WarmupTimeout)
	}
	return err
}

func (w *warmup) boot(in *instance, deadline time.Time) (err error) {
	if w.memory, err = memfile.New("forktree-warmup", w.fn.MemoryLimitBytes); err != nil {
		return err
	}
	in.turn.Lock()
	err = in.load(deadline, w.code, w.memory, w.state)
	in.turn.Unlock()
	if err == nil {
		_, err = in.order(deadline, w.fn.MaxMessageBytes(), wire.Boot, w.module)
	}
	return err
}

func (w *warmup) capture(in *instance, deadline time.Time) error {
	state, err := in.order(deadline, w.fn.MaxMessageBytes(), wire.Capture, nil)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(state, &w.state); err != nil {
		return err
	}
	if w.state.MemoryBytes <= 0 || w.state.MemoryBytes > w.fn.MemoryLimitBytes {
		return fmt.Errorf("the function has %d bytes of memory; it needs from one page up to memory_limit_mb", w.state.MemoryBytes)
	}
	if err := in.life.Load().checkNothingIsHeld(); err != nil {
		return err
	}
	w.warning, w.state.Warning = in.quote([]byte(w.state.Warning)), ""
	in.end() // its mapping is the last way to change the file
	if err := w.memory.Truncate(w.state.MemoryBytes); err != nil {
		return err
	}
	return memfile.Seal(w.memory)
}

func (w *warmup) sample(in *instance, deadline time.Time) error {
	answer, err := in.order(deadline, w.fn.MaxMessageBytes(), wire.Invoke, w.fn.SampleRequest())
	if err != nil {
		return err
	}
	if len(answer) == 0 {
		return errors.New("the sample request got no response")
	}
	response, err := abi.ParseResponse(answer)
	if err != nil {
		return fmt.Errorf("the answer to the sample request is a %w; see docs/guest-interface.md", err)
	}
	if response.Status >= 500 {
		return fmt.Errorf("the sample request got status %d (%.200q); fix the function, or sample in the manifest", response.Status, in.output.Redact(string(response.Body)))
	}
	return nil
}

func (w *warmup) contents() (snapshot.Contents, error) {
	code, err := w.code.Stat()
	if err != nil {
		return snapshot.Contents{}, err
	}
	state, err := json.Marshal(w.state)
	return snapshot.Contents{
		Runtime: manifest.RuntimeWasm,
		Code:    io.NewSectionReader(w.code, 0, code.Size()),
		Memory:  io.NewSectionReader(w.memory, 0, w.state.MemoryBytes),
		State:   state,
		Hot:     w.hot,
	}, err
}
