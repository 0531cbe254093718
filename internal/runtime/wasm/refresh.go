package wasm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"time"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/internal/image"
	"github.com/forktree/forktree/internal/image/memfile"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
	"github.com/forktree/forktree/internal/snapshot"
)

// Refresh implements runtime.Refresher.
func (r *wasmRuntime) Refresh(ctx context.Context, fn manifest.Function, img *image.Image, input []byte, progress func(string)) (_ snapshot.Contents, _ io.Closer, err error) {
	w := &warmup{runtime: r, ctx: ctx, fn: fn, transcript: &transcript{}}
	defer func() {
		if err != nil {
			w.Close()
		}
	}()
	progress("copying the warm instance")
	if err := w.copyImage(img); err != nil {
		return snapshot.Contents{}, nil, err
	}
	w.keepers = hostcall.ParseRoles(w.state.Loops)
	maps.DeleteFunc(w.keepers, func(_ hostcall.Place, role hostcall.Role) bool { return role != hostcall.Keeper })
	progress("running the refresh hook")
	if err := w.inNewProcess(func(in *instance) error { return w.refresh(in, input) }); err != nil {
		return snapshot.Contents{}, nil, fmt.Errorf("the refresh hook: %w", err)
	}
	w.keepCommonSeeds(func(other *warmup, in *instance) error {
		if err := other.copyImage(img); err != nil {
			return err
		}
		return other.refresh(in, input)
	}, runtime.Warner(progress))
	contents, err := w.examine(progress)
	return contents, w, err
}

// copyImage gives the warm-up files of its own, which it may write to.
func (w *warmup) copyImage(img *image.Image) (err error) {
	m := img.Manifest()
	if m.Runtime != manifest.RuntimeWasm || json.Unmarshal(m.State, &w.state) != nil || w.state.MemoryBytes != m.MemoryBytes {
		return errors.New("only a WebAssembly function can be refreshed; deploy this one again")
	}
	if w.code == nil { // a repeated refresh shares it
		if w.code, err = copyToMemory("forktree-code", img.CodeFile(), m.CodeBytes); err != nil {
			return err
		}
		if err := memfile.Seal(w.code); err != nil {
			return err
		}
	}
	if w.memory, err = copyToMemory("forktree-warmup", img.MemoryFile(), m.MemoryBytes); err != nil {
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
	in.transcript = w.transcript
	in.turn.Lock()
	err := in.load(deadline, w.code, w.memory, w.state)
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
