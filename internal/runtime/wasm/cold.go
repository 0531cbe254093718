package wasm

import (
	"context"
	"errors"
	"io"

	"github.com/forktree/forktree/internal/image"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/snapshot"
)

func (r *wasmRuntime) Package(context.Context, manifest.Function, []byte, func(string)) (snapshot.Contents, io.Closer, error) {
	return snapshot.Contents{}, nil, errors.ErrUnsupported
}

func (r *wasmRuntime) Start(context.Context, runtime.CloneSpec) (runtime.Instance, error) {
	return nil, errors.ErrUnsupported
}

func (r *wasmRuntime) Artifact(context.Context, *image.Image) ([]byte, error) {
	return nil, errors.ErrUnsupported
}
