package process

import (
	"archive/tar"
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/archive"
)

// Build returns an archive of the function's folder. The manifest's build
// command runs first, on this machine, in a copy.
func Build(ctx context.Context, dir string, fn manifest.Function) ([]byte, error) {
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
	cmd.Dir = scratch
	if output, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("building %s: %w\n%s", dir, err, bytes.TrimSpace(output))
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
