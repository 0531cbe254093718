package worker

// This file calls wasmtime's C interface for two things that its Go binding leaves out. The binding links the library.

/*
#include <stdbool.h>
#include <stddef.h>

void wasmtime_config_wasm_branch_hinting_set(void *config, bool on);
void *wasmtime_trap_new(const char *message, size_t size);
void *wasmtime_linker_define_func_unchecked(void *linker, const char *module, size_t moduleSize, const char *name, size_t nameSize,
	void *type, void *callback, size_t data, void *finalizer);

extern void *forktreeImport(size_t number, void *caller, void *values, size_t count);
*/
import "C"

import (
	"fmt"
	"reflect"
	"runtime"
	"unsafe"

	"github.com/bytecodealliance/wasmtime-go/v48"
)

// handleOf returns the C object behind one of the binding's, which the caller must keep alive.
func handleOf(object any) unsafe.Pointer {
	return reflect.ValueOf(object).Elem().FieldByName("_ptr").UnsafePointer()
}

func cText(text string) *C.char { return (*C.char)(unsafe.Pointer(unsafe.StringData(text))) }

func obeyBranchHints(config *wasmtime.Config) {
	C.wasmtime_config_wasm_branch_hinting_set(handleOf(config), true)
	runtime.KeepAlive(config)
}

// A rawValue is wasmtime_val_raw_t, which has an integer in its low bits.
type rawValue struct{ bits, _ uint64 }

// A rawImport is called with no boxing of its arguments and no lookup of their types, which cost more than most imports do.
type rawImport struct {
	run       hostFunc
	masks     []uint64 // the bits that each parameter has
	args      []uint64 // reused, since imports never nest
	hasResult bool
}

// rawImports are those of the process's one worker.
var rawImports []rawImport

func defineRaw(linker *wasmtime.Linker, module, name string, kind *wasmtime.FuncType, f rawImport) error {
	defer runtime.KeepAlive(linker)
	defer runtime.KeepAlive(kind)
	f.args = make([]uint64, len(f.masks))
	rawImports = append(rawImports, f)
	if C.wasmtime_linker_define_func_unchecked(handleOf(linker), cText(module), C.size_t(len(module)), cText(name), C.size_t(len(name)),
		handleOf(kind), C.forktreeImport, C.size_t(len(rawImports)-1), nil) != nil {
		return fmt.Errorf("the import %s.%s cannot be defined", module, name)
	}
	return nil
}

//export forktreeImport
func forktreeImport(number C.size_t, _, first unsafe.Pointer, count C.size_t) (trap unsafe.Pointer) {
	f, values := &rawImports[number], unsafe.Slice((*rawValue)(first), count)
	for i, mask := range f.masks {
		f.args[i] = values[i].bits & mask
	}
	result, err := f.run(f.args)
	if err != nil {
		message := err.Error()
		return C.wasmtime_trap_new(cText(message), C.size_t(len(message)))
	}
	if f.hasResult {
		values[0].bits = uint64(uint32(result))
	}
	return nil
}
