package rewrite

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/bytecodealliance/wasmtime-go/v48"
)

const sample = `(module
	(memory (export "memory") 1)
	(global (mut i64) (i64.const 5))
	(data (i32.const 64) "active")
	(data $later "passive")
	(data (i32.const -1) "")
	(func $start (memory.init $later (i32.const 0) (i32.const 0) (i32.const 7)))
	(start $start))`

func assemble(t testing.TB) []byte {
	module, err := wasmtime.Wat2Wasm(sample)
	if err != nil {
		t.Fatal(err)
	}
	return module
}

func TestInstantiationLeavesMemoryAlone(t *testing.T) {
	edited, data, err := Module(assemble(t))
	if want := []Segment{{64, []byte("active")}, {1<<32 - 1, []byte{}}}; err != nil || !reflect.DeepEqual(data, want) {
		t.Fatalf("took out %v, %v", data, err)
	}
	store := wasmtime.NewStore(wasmtime.NewEngine())
	module, err := wasmtime.NewModule(store.Engine, edited)
	if err != nil {
		t.Fatal(err)
	}
	instance, err := wasmtime.NewInstance(store, module, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	memory := instance.GetExport(store, "memory").Memory().UnsafeData(store)
	if memory[0] != 0 || memory[64] != 0 {
		t.Error("instantiation wrote to memory")
	}
	if _, err := instance.GetFunc(store, StartExport).Call(store); err != nil || string(memory[:7]) != "passive" {
		t.Errorf("the start function wrote %q, %v", memory[:7], err)
	}
	if got := instance.GetExport(store, GlobalExport(0)).Global().Get(store).I64(); got != 5 {
		t.Errorf("the global is %d", got)
	}
}

func FuzzModule(f *testing.F) {
	f.Add(assemble(f))
	engine := wasmtime.NewEngine()
	f.Fuzz(func(t *testing.T, module []byte) {
		edited, _, err := Module(module)
		if err != nil || wasmtime.ModuleValidate(engine, module) != nil || bytes.Contains(module, []byte("forktree:")) {
			return
		}
		if err := wasmtime.ModuleValidate(engine, edited); err != nil {
			t.Errorf("a valid module became invalid: %v", err)
		}
	})
}
