package runtime

import (
	"context"

	"github.com/forktree/forktree/internal/manifest"
)

// A Preparer is a Runtime that can do the part of Warm that needs no heap beforehand,
// while another function warms. Warm also works without it.
type Preparer interface {
	Prepare(ctx context.Context, fn manifest.Function, artifact Artifact, progress Progress) error
}

// Prepare implements Preparer, for the runtimes that do.
func (s Set) Prepare(ctx context.Context, fn manifest.Function, artifact Artifact, progress Progress) error {
	if r, able := s[fn.Runtime].(Preparer); able {
		return r.Prepare(ctx, fn, artifact, progress)
	}
	return nil
}
