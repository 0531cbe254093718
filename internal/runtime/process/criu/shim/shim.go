// Package shim builds the library that lets CRIU run on kernels and processors
// that are newer than it is. The source says what it changes.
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
	cmd := exec.CommandContext(ctx, "cc", "-shared", "-fPIC", "-O1", "-Wl,-z,now", "-o", library, "-x", "c", "-", "-ldl")
	cmd.Stdin = bytes.NewReader(source)
	if output, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w %s", err, bytes.TrimSpace(output))
	}
	return os.ReadFile(library)
}
