package wasm

import (
	"bytes"
	"errors"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/wasm/rewrite"
)

// checkGoProgram refuses a Go program whose clones would be wrong, by the names of its functions.
func checkGoProgram(fn manifest.Function, module []byte) error {
	memory, err := initialMemory(module)
	if err != nil {
		return nil // compiling it says what is wrong
	}
	const sdk, newestExport = "github.com/forktree/forktree/sdk.", "forktree_loops"
	if bytes.Contains(memory, []byte("\x00"+sdk)) && !bytes.Contains(module, []byte(newestExport)) {
		return errors.New("the function was built with an earlier forktree SDK, whose clones lose work and miss deadlines; " +
			"run `forktree new --update-sdk FOLDER` if the project has its own copy, or else require this release in its go.mod, and build again")
	}
	return preflight.CheckIDMakers(fn, memory)
}

// initialMemory joins a module's data. Go's linker leaves out runs of zeros, and so may
// part a name from the zero that ends it.
func initialMemory(module []byte) (memory []byte, err error) {
	_, segments, err := rewrite.Module(module)
	for _, segment := range segments {
		memory = append(append(memory, segment.Bytes...), 0)
	}
	return memory, err
}
