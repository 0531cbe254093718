package process

import (
	"context"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

const DoubtAfter = doubtAfter

// ColdStart starts a server as Warm does, but takes no snapshot of it.
func ColdStart(ctx context.Context, of runtime.Runtime, fn manifest.Function, artifact []byte) (runtime.Instance, error) {
	w := &warmup{runtime: of.(*processRuntime), fn: fn, progress: func(string) {}}
	tool, err := w.runtime.criu()
	if err != nil {
		return nil, err
	}
	j, err := tool.NewJail()
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, j.Close)
	if fn.Image != "" {
		if w.container, err = openContainer(artifact, warden.AccountOf(fn.Name)); err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, w.container.close)
	}
	parent, pid, err := w.startParent(ctx, j, artifact)
	if err == nil {
		parent.pid, err = parent.cell.OuterPID(pid)
	}
	return parent, err
}
