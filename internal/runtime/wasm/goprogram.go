package wasm

import (
	"bytes"
	"errors"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/wasm/rewrite"
)

// checkSDK refuses a module that has an earlier release's Go SDK.
func checkSDK(module []byte) error {
	const sdk, newestExport = "github.com/forktree/forktree/sdk.", "forktree_rest"
	if bytes.Contains(initialMemory(module), []byte("\x00"+sdk)) && !bytes.Contains(module, []byte(newestExport)) {
		return errors.New("the function was built with an earlier forktree SDK, which collects no garbage; " +
			"run `forktree new --update-sdk FOLDER` if the project has its own copy, or else require this release in its go.mod, and build again")
	}
	return nil
}

// checkGenerators finds the known libraries whose ids repeat in clones.
func checkGenerators(fn manifest.Function, module []byte) error {
	return preflight.CheckIDMakers(fn, initialMemory(module))
}

// initialMemory joins a module's data. Go's linker leaves out runs of zeros, and so may
// part a name from the zero that ends it.
func initialMemory(module []byte) (memory []byte) {
	segments, _ := rewrite.Data(module) // compiling it says what is wrong
	for _, segment := range segments {
		memory = append(append(memory, segment.Bytes...), 0)
	}
	return memory
}
