package runtime

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// A Set is several runtimes as one. It chooses by the name that a manifest or
// a snapshot gives.
type Set map[string]Runtime

func (s Set) named(name string) (Runtime, error) {
	if r := s[name]; r != nil {
		return r, nil
	}
	return nil, fmt.Errorf("this node does not know the runtime %q; upgrade forktree on it", name)
}

func (s Set) Warm(ctx context.Context, fn manifest.Function, artifact Artifact, progress Progress) (snapshot.Contents, io.Closer, error) {
	r, err := s.named(fn.Runtime)
	if err != nil {
		return snapshot.Contents{}, nil, err
	}
	return r.Warm(ctx, fn, artifact, progress)
}

func (s Set) Package(ctx context.Context, fn manifest.Function, artifact Artifact, progress Progress) (snapshot.Contents, io.Closer, error) {
	r, err := s.named(fn.Runtime)
	if err != nil {
		return snapshot.Contents{}, nil, err
	}
	return r.Package(ctx, fn, artifact, progress)
}

func (s Set) Start(ctx context.Context, spec CloneSpec) (Instance, error) {
	r, err := s.named(spec.Image.Manifest().Runtime)
	if err != nil {
		return nil, err
	}
	return startJudged(ctx, r, spec)
}

func (s Set) Artifact(ctx context.Context, img *image.Image) (Artifact, error) {
	r, err := s.named(img.Manifest().Runtime)
	if err != nil {
		return nil, err
	}
	return r.Artifact(ctx, img)
}

// Refresh implements Refresher, for the runtimes that do.
func (s Set) Refresh(ctx context.Context, fn manifest.Function, img *image.Image, input []byte, progress Progress) (snapshot.Contents, io.Closer, error) {
	r, able := s[fn.Runtime].(Refresher)
	if !able {
		return snapshot.Contents{}, nil, fmt.Errorf("the runtime %q has no refresh hook; deploy the function again", fn.Runtime)
	}
	return r.Refresh(ctx, fn, img, input, progress)
}

func (s Set) Clone(ctx context.Context, spec CloneSpec) (Instance, error) {
	r, err := s.named(spec.Image.Manifest().Runtime)
	if err != nil {
		return nil, err
	}
	return r.Clone(ctx, spec)
}

func (s Set) Fit(m snapshot.Manifest) <-chan Fit {
	r, err := s.named(m.Runtime)
	if err != nil {
		return Known(Fit{Err: err})
	}
	return r.Fit(m)
}

func (s Set) Close() (err error) {
	for _, r := range s {
		err = errors.Join(err, r.Close())
	}
	return err
}
