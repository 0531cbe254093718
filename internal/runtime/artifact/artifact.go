// Package artifact turns a function's folder into what its runtime warms.
package artifact

import (
	"context"
	"io"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/wasm"
)

// Build runs on the client, with the toolchains that it has. The tags are Go's.
func Build(ctx context.Context, dir string, fn manifest.Function, tags ...string) ([]byte, error) {
	return BuildAloud(ctx, dir, fn, nil, tags...)
}

// BuildAloud is Build, and passes on what the manifest's build command prints.
func BuildAloud(ctx context.Context, dir string, fn manifest.Function, output io.Writer, tags ...string) ([]byte, error) {
	if fn.Runtime == manifest.RuntimeProcess {
		return process.BuildAloud(ctx, dir, fn, output)
	}
	return wasm.BuildAloud(ctx, dir, fn, output, tags...)
}
