package wasm

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	maxCodeBytes = 1 << 30
	// compilers is how many modules Prepare takes at once. With two, a slow one
	// holds up no other.
	compilers        = 2
	leastCompileTime = 2 * time.Minute
)

// compileMemory bounds the compiler's private bytes. What it needs for a function can
// grow with the square of that function's size, so a small module could take any amount.
func compileMemory(moduleBytes int) int64 { return min(768<<20+48*int64(moduleBytes), 4<<30) }

// Prepare implements runtime.Preparer. It leaves the machine code in the cache.
func (r *wasmRuntime) Prepare(ctx context.Context, fn manifest.Function, module runtime.Artifact, progress runtime.Progress) error {
	progress.Step("compiling")
	select {
	case r.compilers <- struct{}{}:
		defer func() { <-r.compilers }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	w := &warmup{runtime: r, ctx: ctx, fn: fn, module: module, progress: progress}
	defer w.Close()
	if err := w.inNewProcess(parentID, w.compile); err != nil {
		return fmt.Errorf("compiling: %w", err)
	}
	return nil
}

func (w *warmup) compile(in *instance) (err error) {
	patience := max(w.fn.WarmupTimeout, leastCompileTime)
	if w.state.CodeName, err = codeName(w.module); err != nil {
		return err
	}
	w.code, err = w.runtime.code.open(w.state.CodeName, func() ([]byte, error) {
		if code := w.runtime.storedCode(w.ctx, w.state.CodeName); code != nil {
			w.progress.Step("a stored snapshot has the compiled code")
			return code, nil
		}
		go in.limitCompiler(compileMemory(len(w.module)))
		return in.order(time.Now().Add(patience), maxCodeBytes, wire.Compile, w.module)
	})
	if errors.Is(err, runtime.ErrTimeout) {
		return fmt.Errorf("it had not finished after %v; split the module's largest functions, or raise warmup_timeout in the manifest", patience)
	}
	return err
}

// limitCompiler watches until the process ends.
func (in *instance) limitCompiler(limit int64) {
	for poll.Sleep(in.ctx, 10*time.Millisecond) {
		if runtime.PrivateBytes(in.pid) > limit {
			in.kill(fmt.Errorf("the compiler needed over %d MB; split the module's largest functions, or load large tables as data", limit>>20))
		}
	}
}
