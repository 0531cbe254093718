package node

import (
	"context"
	"fmt"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/publish"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

// directPort implements api.Direct.
type directPort struct {
	*node
	publisher *publish.Publisher
}

func (d directPort) pool(function string) *dispatch.Pool {
	for _, f := range *d.loop.functions.Load() {
		if f.name == function {
			return f.pool
		}
	}
	return nil
}

func (d directPort) AskInstance(ctx context.Context, function, id string, request []byte) (dispatch.Answer, error) {
	pool := d.pool(function)
	if pool == nil {
		return dispatch.Answer{}, dispatch.ErrNoInstance
	}
	return pool.AskInstance(ctx, id, request, d.catalog.View().Functions[function].Spec.Timeout)
}

func (d directPort) dropIfUnused(r catalog.Revision) {
	if fn := d.catalog.View().Functions[r.Spec.Name]; r.Number != fn.Main && r.Number != fn.Canary.Revision {
		d.depot.Drop(r.Snapshot.ID())
	}
}

func (d directPort) AskNew(ctx context.Context, r catalog.Revision, request []byte) (dispatch.Answer, error) {
	pool := d.pool(r.Spec.Name)
	if pool == nil {
		return dispatch.Answer{}, dispatch.ErrNoPlace
	}
	if status := pool.Status(); status.Live >= status.Limit { // before the image is copied for nothing
		return dispatch.Answer{}, dispatch.ErrNoPlace
	}
	var fit runtime.Fit
	select {
	case fit = <-d.runtime.Fit(r.Snapshot):
	case <-ctx.Done():
		fit.Err = ctx.Err()
	}
	if fit.Err != nil {
		return dispatch.Answer{}, fmt.Errorf("%w: %v", dispatch.ErrNoStart, fit.Err)
	}
	defer d.dropIfUnused(r)
	unpin, err := d.publisher.Pin(ctx, r)
	if err != nil {
		return dispatch.Answer{}, fmt.Errorf("%w: %v", dispatch.ErrNoStart, err)
	}
	defer unpin()
	source := dispatch.Source{Function: r.Spec, Snapshot: r.Snapshot.ID(), Revision: r.Number, Whole: true, CopyBytes: fit.CopyBytes}
	source.Function.Metrics = ""
	view := d.catalog.View()
	if fit.ColdOnly || !r.Spec.ClonedAt(d.clock.Now()) || len(view.RotatedSince(r.Spec))+len(view.DeletedSince(r.Spec)) > 0 {
		source = source.AsCold()
	}
	return pool.AskNew(ctx, source, request)
}
