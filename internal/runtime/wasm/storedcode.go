package wasm

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// codeName is equal for two compilations only if either's machine code will do for both. It covers
// this very program, since any other build may rewrite or compile the module in another way.
func codeName(module []byte) (string, error) {
	program, err := programSum()
	if err != nil {
		return "", fmt.Errorf("reading this program: %w", err)
	}
	name := sha256.New()
	name.Write(program)
	name.Write(module)
	return fmt.Sprintf("%x", name.Sum(nil)), nil
}

var programSum = sync.OnceValues(func() ([]byte, error) {
	program, err := os.Open("/proc/self/exe")
	if err != nil {
		return nil, err
	}
	defer program.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, program)
	return sum.Sum(nil), err
})

// storedCode returns the named machine code from a snapshot on the node's disk, or nil. So
// a module is not compiled again after a restart, nor by the node that stores its second copy.
func (r *wasmRuntime) storedCode(ctx context.Context, name string) []byte {
	if r.services.StoredCode == nil {
		return nil
	}
	return r.services.StoredCode(ctx, func(m snapshot.Manifest) bool {
		state, err := stateOf(m)
		return err == nil && m.Runtime == manifest.RuntimeWasm && state.CodeName == name
	})
}
