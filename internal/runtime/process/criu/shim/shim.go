// Package shim builds the library that lets Debian 12's CRIU 3.17 run on newer
// kernels. The source says what it changes. Delete this package once the
// supported distributions ship CRIU 4.2.
package shim

import (
	"bytes"
	"context"
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// The suffix keeps cgo from building the source into forktree itself.
//
//go:embed shim.c.txt
var source []byte

// Build compiles the library with this machine's C compiler.
func Build(ctx context.Context) ([]byte, error) {
	scratch, err := os.MkdirTemp("", "forktree-shim-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	library := filepath.Join(scratch, "shim.so")
	cmd := exec.CommandContext(ctx, "cc", "-shared", "-fPIC", "-O1", "-o", library, "-x", "c", "-", "-ldl")
	cmd.Stdin = bytes.NewReader(source)
	if output, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w %s", err, bytes.TrimSpace(output))
	}
	return os.ReadFile(library)
}
