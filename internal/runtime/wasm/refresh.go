package wasm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/memfile"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// Refresh implements runtime.Refresher.
func (r *wasmRuntime) Refresh(ctx context.Context, fn manifest.Function, img *image.Image, input []byte, progress runtime.Progress) (_ snapshot.Contents, _ io.Closer, err error) {
	w := &warmup{runtime: r, ctx: ctx, fn: fn, progress: progress}
	defer func() {
		if err != nil {
			w.Close()
		}
	}()
	progress.Step("copying the warm instance")
	if err := w.copyImage(img); err != nil {
		return snapshot.Contents{}, nil, err
	}
	progress.Step("running the refresh hook")
	if err := w.inNewProcess(parentID, func(in *instance) error { return w.refresh(in, input) }); err != nil {
		return snapshot.Contents{}, nil, fmt.Errorf("the refresh hook: %w", err)
	}
	contents, err := w.examine(nil)
	return contents, w, err
}

// copyImage gives the warm-up files of its own, which it may write to.
func (w *warmup) copyImage(img *image.Image) (err error) {
	m := img.Manifest()
	if w.state, err = stateOf(m); err != nil || m.Runtime != manifest.RuntimeWasm || w.state.MemoryBytes == 0 {
		return errors.New("only a cloned WebAssembly function can be refreshed; deploy this one again")
	}
	w.state.Cold = wire.Cold{} // a replica would lack what the hook is given
	if w.code, err = copyToMemory("forktree-code", img.CodeFile(), m.CodeBytes); err != nil {
		return err
	}
	if err := memfile.Seal(w.code); err != nil {
		return err
	}
	if w.memory, err = copyToMemory("forktree-warmup", img.MemoryFile(), w.state.MemoryBytes); err != nil {
		return err
	}
	if err := img.Err(); err != nil {
		return fmt.Errorf("the image was lost while it was copied: %w", err)
	}
	return w.memory.Truncate(w.fn.MemoryLimitBytes)
}

func copyToMemory(name string, from *os.File, size int64) (*os.File, error) {
	file, err := memfile.New(name, 0)
	if err == nil {
		_, err = io.CopyN(file, io.NewSectionReader(from, 0, size), size)
	}
	return file, err
}

func (w *warmup) refresh(in *instance, input []byte) error {
	deadline := time.Now().Add(w.fn.WarmupTimeout)
	in.observe = w.noteCall
	in.turn.Lock()
	err := in.load(deadline, w.state, w.code, w.memory)
	in.turn.Unlock()
	if err == nil {
		_, err = in.order(deadline, w.fn.MaxMessageBytes(), wire.Refresh, input)
	}
	if err == nil {
		err = w.capture(in, deadline)
	}
	if errors.Is(err, runtime.ErrTimeout) {
		return fmt.Errorf("it had not finished after %v; raise warmup_timeout in the manifest", w.fn.WarmupTimeout)
	}
	return err
}
