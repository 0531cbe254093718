package process

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/archive"
	"github.com/forktree/forktree/internal/runtime/process/oci"
)

// Build returns an archive of the function's folder, or what package oci sends for
// its image. The manifest's build command runs first, on this machine, in a copy.
func Build(ctx context.Context, dir string, fn manifest.Function) ([]byte, error) {
	return BuildAloud(ctx, dir, fn, nil)
}

// BuildAloud is Build, and passes on what the command prints unless output is nil.
func BuildAloud(ctx context.Context, dir string, fn manifest.Function, output io.Writer) ([]byte, error) {
	if fn.Image != "" && fn.Build == "" {
		return oci.Pack(ctx, dir, fn.Image)
	}
	packed, err := pack(dir)
	if err != nil {
		return nil, err
	}
	if fn.Build == "" {
		return packed, checkLinks(dir, dir)
	}
	scratch, err := os.MkdirTemp("", "forktree-build-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	root, err := os.OpenRoot(scratch)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	if err := archive.Unpack(bytes.NewReader(packed), root, -1); err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, "sh", "-ec", fn.Build)
	var unseen bytes.Buffer
	output = cmp.Or[io.Writer](output, &unseen)
	cmd.Dir, cmd.Stdout, cmd.Stderr = scratch, output, output
	if err := cmd.Run(); err != nil {
		return nil, fmt.Errorf("building %s: %w%s", dir, err, strings.TrimRight("\n"+unseen.String(), " \n"))
	}
	if fn.Image != "" {
		return oci.Pack(ctx, scratch, fn.Image)
	}
	if err := checkLinks(dir, scratch); err != nil {
		return nil, err
	}
	return pack(scratch)
}

func pack(dir string) ([]byte, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	var packed bytes.Buffer
	if err := archive.Pack(&packed, root, shareable, "."); err != nil {
		return nil, fmt.Errorf("packing %s: %w", dir, err)
	}
	return packed.Bytes(), nil
}

// shareable lets the function's user, who will not own the files, read them.
// Whole seconds keep the headers of thousands of files short.
func shareable(header *tar.Header) {
	header.ModTime = header.ModTime.Truncate(time.Second)
	if header.Mode&0o100 != 0 {
		header.Mode = 0o755
	} else {
		header.Mode = 0o644
	}
}
