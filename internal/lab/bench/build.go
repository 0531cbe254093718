package bench

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/lab/debimage"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/artifact"
)

// An Example is one version of the checkout, ready to deploy.
type Example struct {
	Manifest manifest.Function
	Artifact []byte
}

// Examples are the versions that a scenario needs.
type Examples map[scenario.Runtime]*Example

// BuildExamples takes the folder of the Go checkout, and finds the others beside it.
func BuildExamples(ctx context.Context, s *scenario.Scenario, dir string, tags ...string) (Examples, error) {
	examples := Examples{}
	if slices.ContainsFunc(s.Functions, func(f scenario.Function) bool { return len(f.Calls) > 0 && !f.Runtime.IsServer() }) {
		tags = append(slices.Clip(tags), "calls")
	}
	builds, ctx := errgroup.WithContext(ctx)
	for _, runtime := range s.Runtimes() {
		e := new(Example)
		examples[runtime] = e
		builds.Go(func() (err error) {
			e.Manifest, e.Artifact, err = Build(ctx, runtime.Folder(filepath.Clean(dir)), tags...)
			return err
		})
	}
	return examples, builds.Wait()
}

// Build returns the manifest of the checkout in a folder, and what its deploy sends. A server
// becomes a container image of its built folder and its language. The tags are Go's.
func Build(ctx context.Context, dir string, tags ...string) (fn manifest.Function, built []byte, err error) {
	if fn, err = manifest.Load(dir); err != nil {
		return fn, nil, err
	}
	if built, err = artifact.Build(ctx, dir, fn, tags...); err != nil || fn.Runtime != manifest.RuntimeProcess || fn.Image != "" {
		return fn, built, err
	}
	if built, err = containerize(built, fn.Command); err != nil {
		return fn, nil, fmt.Errorf("making a container image of %s from this machine's Debian packages: %w", dir, err)
	}
	fn.Image, fn.Build, fn.Command = "./"+fn.Name+".tar", "", nil
	return fn, built, nil
}

// containerize takes a folder as a tar file, and returns an image as `docker save` does.
func containerize(folder []byte, command []string) ([]byte, error) {
	const app = "/app"
	language, err := debimage.PackageOf(command[0])
	if err != nil {
		return nil, err
	}
	system, err := debimage.Packages(language)
	if err != nil {
		return nil, err
	}
	own, err := debimage.Moved(bytes.NewReader(folder), app)
	if err != nil {
		return nil, err
	}
	img, err := debimage.New(v1.Config{Cmd: command, WorkingDir: app, User: "app"}, system, own)
	if err != nil {
		return nil, err
	}
	return debimage.Archive(img)
}
