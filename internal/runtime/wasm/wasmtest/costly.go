package wasmtest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/bytecodealliance/wasmtime-go/v48"
)

// CostlyToCompile returns a small module that takes gigabytes to compile: the compiler
// follows each of its many variables through each of its many blocks.
func CostlyToCompile(t testing.TB) []byte {
	t.Helper()
	const variables, blocks = 20_000, 20_000
	var text strings.Builder
	text.WriteString(`(module (memory (export "memory") 1) (func (export "forktree_handle") (param i32) (local` + strings.Repeat(" i32", variables) + ")")
	text.WriteString(strings.Repeat("(block (br_if 0 (local.get 0)))", blocks))
	for i := range variables {
		fmt.Fprintf(&text, "(i32.store (i32.const 0) (local.get %d))", i+1)
	}
	module, err := wasmtime.Wat2Wasm(text.String() + "))")
	if err != nil {
		t.Fatal(err)
	}
	return module
}
