package wasm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm/gopatch"
	"github.com/forktree/forktree/internal/runtime/wasm/rewrite"
)

// buildMark is a compiler flag with no effect, which Go records in the module.
const buildMark = "-env=FORKTREE="

// Build returns the function's module: the file that its manifest names, or
// else the Go package in dir, built with the Go toolchain on this machine.
func Build(ctx context.Context, dir string, fn manifest.Function, tags ...string) ([]byte, error) {
	return BuildAloud(ctx, dir, fn, nil, tags...)
}

// BuildAloud is Build, and says which files it left out unless notes is nil.
func BuildAloud(ctx context.Context, dir string, fn manifest.Function, notes io.Writer, tags ...string) ([]byte, error) {
	if fn.Module != "" {
		module, err := readModule(dir, fn.Module)
		if err == nil {
			err = checkHandBuilt(fn, module)
		}
		return module, err
	}
	scratch, err := os.MkdirTemp("", "forktree-build-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	const name = "function.wasm"
	toolchain, err := gopatch.Find(ctx, dir)
	if errors.Is(err, exec.ErrNotFound) {
		return nil, fmt.Errorf("building %s needs Go; install it, or name a ready-made module in %s", dir, manifest.FileName)
	}
	if err != nil {
		return nil, fmt.Errorf("building %s: %w", dir, err)
	}
	sdk, err := overlayOnSDKCopy(ctx, dir)
	if err != nil {
		return nil, fmt.Errorf("building %s: %w", dir, err)
	}
	// A function has no files, so it brings the time zones along.
	tagsFlag := "-tags=" + strings.Join(append([]string{"timetzdata"}, tags...), ",")
	ignored, err := ignoredEmbeds(ctx, dir, fn.Ship, tagsFlag)
	if err != nil {
		return nil, err
	}
	overlay := map[string][]byte{}
	maps.Copy(overlay, sdk)
	for _, folder := range ignored {
		for _, name := range folder.names {
			overlay[filepath.Join(folder.dir, name)] = nil
		}
	}
	// c-shared makes a module that is called rather than run. The SDK needs
	// -checklinkname=0 to reach into Go's runtime.
	cmd, err := toolchain.Build(ctx, scratch, overlay, "-buildmode=c-shared", "-trimpath", "-buildvcs=false",
		tagsFlag, "-gcflags=runtime="+buildMark,
		"-ldflags=-s -w -checklinkname=0", "-o", filepath.Join(scratch, name), ".")
	if err != nil {
		return nil, fmt.Errorf("building %s: %w", dir, err)
	}
	cmd.Dir = dir
	output, err := cmd.CombinedOutput()
	if err != nil {
		for _, folder := range ignored {
			output = fmt.Appendln(output, folder.rules.BuiltWithout(folder.names)+".")
		}
		return nil, fmt.Errorf("building %s: %w\n%s", dir, err, bytes.TrimSpace(output))
	}
	if notes != nil {
		for _, folder := range ignored {
			fmt.Fprintln(notes, folder.rules.LeftOut(folder.names)+".")
		}
	}
	return readModule(scratch, name)
}

func readModule(dir, path string) ([]byte, error) {
	if !filepath.IsAbs(path) {
		path = filepath.Join(dir, path)
	}
	module, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; build the module, or correct its path in %s", err, manifest.FileName)
	}
	if _, _, err := rewrite.Module(module); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return module, nil
}
