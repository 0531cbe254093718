package process

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"net/http"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/image/pager"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// The after-clone hook's request has these. A gateway strips them from clients'.
const (
	seedHeader     = "Forktree-Seed" // 32 fresh random bytes, in hexadecimal
	instanceHeader = "Forktree-Instance"
)

func (r *processRuntime) Clone(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	img := spec.Image
	select {
	case <-img.CodeReady():
	case <-img.Lost():
		return nil, img.Err()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	t, err := r.template(img)
	if err != nil {
		return nil, err
	}
	in, err := r.restore(ctx, t, spec.ID, spec.Function, img, jail.Files{Memory: img.MemoryFile(), Mark: img.CodeFile()})
	if err != nil {
		return nil, cmp.Or(img.Err(), err)
	}
	go in.watch(spec, t.checkpoint.CopyBytes)
	return in, nil
}

// restore returns a clone whose hook has run. One without a mark is a trial.
func (r *processRuntime) restore(ctx context.Context, t *template, id string, fn manifest.Function, memory pager.Source, files jail.Files) (*instance, error) {
	in := r.newInstance(id, fn)
	pages, err := pager.New(memory, func(err error) { in.cell.Kill(fmt.Errorf("its pages cannot be had: %w", err)) })
	if err != nil {
		return nil, err
	}
	files.Anchor = pages.Anchor()
	if err := in.open(t.jail, files, pages.Close); err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { in.cell.Kill(context.Cause(ctx)) })()
	in.pid, err = t.tool.Restore(ctx, criu.Restoration{
		Checkpoint: t.checkpoint, Jail: t.jail, Cell: in.cell, Pager: pages, Trial: files.Mark == nil,
		SetUp: warden.Order{MemoryLimit: fn.MemoryLimitBytes, Tmp: "/" + tmpPath, Mark: files.Mark != nil},
	})
	if err != nil {
		err = fmt.Errorf("restoring: %w", err)
	} else {
		err = in.afterClone()
	}
	if err != nil {
		in.end()
		return nil, err
	}
	return in, nil
}

func (in *instance) afterClone() error {
	if in.fn.AfterClone == "" {
		return nil
	}
	var seed [32]byte
	rand.Read(seed[:])
	header := http.Header{seedHeader: {hex.EncodeToString(seed[:])}, instanceHeader: {in.id}}
	answer, err := in.ask(abi.AppendRequest(nil, http.MethodPost, in.fn.AfterClone, in.fn.Name, header, nil))
	if err == nil && answer.Status > 299 {
		err = fmt.Errorf("POST %s was answered with %d, and must be with 2xx: %.200q", in.fn.AfterClone, answer.Status, answer.Body)
	}
	if err != nil {
		return fmt.Errorf("the after-clone hook failed: %w", err)
	}
	return nil
}
