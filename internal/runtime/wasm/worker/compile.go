package worker

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/bytecodealliance/wasmtime-go/v48"

	"github.com/forktree/forktree/internal/runtime/wasm/rewrite"
	"github.com/forktree/forktree/internal/runtime/wasm/sandbox"
)

// x86Level3 is the x86-64-v3 instruction set, in the compiler's words.
var x86Level3 = []string{
	"has_sse3", "has_ssse3", "has_sse41", "has_sse42", "has_popcnt", "has_cmpxchg16b",
	"has_avx", "has_avx2", "has_fma", "has_bmi1", "has_bmi2", "has_lzcnt",
}

func newEngine() (*wasmtime.Engine, error) {
	config := wasmtime.NewConfig()
	// Code is compiled on one node and run on all, so it must not be fitted to
	// this processor. Naming a target turns the detection of features off.
	target, features := "aarch64-unknown-linux-gnu", []string(nil)
	if runtime.GOARCH == "amd64" {
		target, features = "x86_64-unknown-linux-gnu", x86Level3
	}
	if err := config.SetTarget(target); err != nil {
		return nil, err
	}
	for _, feature := range features {
		config.EnableCraneliftFlag(feature)
	}
	// Each of these would give a guest state that a snapshot does not hold.
	config.SetWasmMultiMemory(false)
	config.SetWasmMemory64(false)
	config.SetWasmThreads(false)
	config.SetWasmGC(false)

	obeyBranchHints(config)
	config.SetMemoryInitCOWSet(false) // memory is mapped by this package
	config.SetNativeUnwindInfo(false) // only debuggers use it, and every clone would register it
	config.SetMaxWasmStack(2 << 20)   // the most that wasmtime allows
	return wasmtime.NewEngineWithConfig(config), nil
}

func (w *worker) compile(original []byte) ([]byte, error) {
	if err := sandbox.Seal(); err != nil {
		return nil, err
	}
	edited, _, err := rewrite.Module(original)
	if err != nil {
		return nil, err
	}
	module, err := wasmtime.NewModule(w.engine, edited)
	if err != nil {
		return nil, fmt.Errorf("the module is not valid WebAssembly, or uses threads, 64-bit or several memories, or managed objects: %w", err)
	}
	if err := checkInterface(module); err != nil {
		return nil, fmt.Errorf("%w; in Go, call sdk.Handle from an init function, and for other languages see docs/guest-interface.md", err)
	}
	return module.Serialize()
}

func checkInterface(module *wasmtime.Module) error {
	for _, imported := range module.Imports() {
		from := imported.Module()
		if imported.Type().FuncType() == nil || from != hostModule && from != wasiModule {
			return fmt.Errorf("the module imports %s.%s, but only the functions of %s and %s exist", from, *imported.Name(), hostModule, wasiModule)
		}
	}
	hasMemory, hasHandler := false, false
	for _, exported := range module.Exports() {
		switch exported.Name() {
		case memoryExport:
			hasMemory = exported.Type().MemoryType() != nil
		case serveExport:
			hasHandler = exported.Type().FuncType() != nil
		case handleExport:
			signature := exported.Type().FuncType()
			hasHandler = signature != nil && len(signature.Results()) == 0 &&
				slices.EqualFunc(signature.Params(), []wasmtime.ValKind{wasmtime.KindI32},
					func(have *wasmtime.ValType, want wasmtime.ValKind) bool { return have.Kind() == want })
		}
	}
	if !hasHandler {
		return errors.New("the module does not export the function " + handleExport + "(i32)")
	}
	if !hasMemory {
		return errors.New("the module does not export its memory as \"" + memoryExport + "\"")
	}
	return nil
}
