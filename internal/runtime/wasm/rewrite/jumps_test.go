package rewrite

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/bytecodealliance/wasmtime-go/v48"
)

// goModule holds functions as Go would. Each segment adds its number to a hash of the path, until the fuel is used up.
const goModule = `(module
	(import "forktree" "go_preempt" (func))
	(memory 1)
	(global $sp (mut i32) (i32.const 0))
	(global $fuel (mut i32) (i32.const 0))
	(global $path (export "path") (mut i64) (i64.const 0))
	(func (export "reset") (param i64) (global.set $path (local.get 0)) (global.set $fuel (i32.const 300)))
	(func $burn (result i32) (global.set $fuel (i32.sub (global.get $fuel) (i32.const 1))) (i32.lt_s (global.get $fuel) (i32.const 0)))
	(func $toss (result i32) (i64.lt_s (global.get $path) (i64.const 0)))
	(func i32.const 0 global.get 2 i32.wrap_i64 i32.load offset=16 i32.const 8 i32.add i32.le_u if end)
	%s)`

// randomGoFunction returns one whose jumps go anywhere, and the values of pc at which it can be resumed.
func randomGoFunction(random *rand.Rand, name string) (text string, resumable []int32) {
	count, hasJumps, reach := 2+random.IntN(60), random.IntN(8) > 0, 2+random.IntN(20)
	var table string
	firstPCs := []int{0}
	for i := range count {
		pcs := 1 + random.IntN(4)
		table, firstPCs = table+strings.Repeat(fmt.Sprint(" ", i), pcs), append(firstPCs, firstPCs[i]+pcs)
	}
	anyPC := func(index int) int { return firstPCs[index] + random.IntN(firstPCs[index+1]-firstPCs[index]) }
	text = fmt.Sprintf("%s local.get 0 br_table %s\n", strings.Repeat("block ", count), table)
	resumable = []int32{0}
	for i := range count {
		text += fmt.Sprintf(`end (local.set 2 (i64.add (local.get 2) (i64.const %d)))
			(global.set $path (i64.mul (i64.add (global.get $path) (local.get 2)) (i64.const 0x1e3779b97f4a7c15)))
			(local.set 2 (i64.xor (local.get 2) (i64.and (global.get $path) (i64.const 0xffffffff))))
			block call $burn br_if $unwind end `, i+1)
		jump := fmt.Sprintf("i32.const %d local.set 0 br $jump ", anyPC(min(max(i-reach+random.IntN(2*reach+2), 0), count-1)))
		switch kind := random.IntN(8); {
		case i == count-1:
			text += "i32.const 0 return "
		case kind < 3 && hasJumps:
			text += "call $toss if " + jump + "end "
		case kind == 3 && hasJumps:
			text += jump
		case kind == 4:
			text += "call $toss if call $burn br_if $unwind end "
		case kind == 5:
			text, resumable = text+"call $burn br_if $unwind ", append(resumable, int32(anyPC(i+1)))
		}
	}
	if hasJumps {
		text = "loop $jump " + text + "end"
	}
	return fmt.Sprintf(`(func (export %q) (param i32) (result i32) (local i32 i64)
		global.get 0 local.set 1 block $unwind %s unreachable end i32.const 1)`, name, text), resumable
}

func TestStraightenedFunctionsTakeTheSamePaths(t *testing.T) {
	const functions = 400
	var all string
	var resumable [functions][]int32
	for i := range functions {
		text, pcs := randomGoFunction(rand.New(rand.NewPCG(1, uint64(i))), fmt.Sprint(i))
		all, resumable[i] = all+text, pcs
	}
	original, err := wasmtime.Wat2Wasm(fmt.Sprintf(goModule, all))
	if err != nil {
		t.Fatal(err)
	}
	edited, _, err := Module(original)
	if err != nil {
		t.Fatal(err)
	}
	before, _, _ := Bodies(original)
	after, _, _ := Bodies(edited)
	want, got := pathsOf(t, original), pathsOf(t, edited)
	for i, pcs := range resumable {
		if at := len(before) - functions + i; bytes.Equal(before[at], after[at]) {
			t.Fatalf("function %d was left as it was", i)
		} else if !bytes.Contains(before[at], maskLowHalf) || bytes.Contains(after[at], maskLowHalf) {
			t.Fatalf("function %d kept its masks", i)
		}
		for _, pc := range pcs {
			for seed := range int64(4) {
				if got(i, pc, seed) != want(i, pc, seed) {
					t.Fatalf("function %d takes another path from %d", i, pc)
				}
			}
		}
	}
}

func pathsOf(t *testing.T, code []byte) func(function int, pc int32, seed int64) string {
	store := wasmtime.NewStore(wasmtime.NewEngine())
	module, err := wasmtime.NewModule(store.Engine, code)
	if err != nil {
		t.Fatal(err)
	}
	instance, err := wasmtime.NewInstance(store, module, []wasmtime.AsExtern{wasmtime.WrapFunc(store, func() {})})
	if err != nil {
		t.Fatal(err)
	}
	call := func(name string, argument any) any {
		result, err := instance.GetFunc(store, name).Call(store, argument)
		if err != nil {
			t.Fatal(err)
		}
		return result
	}
	return func(function int, pc int32, seed int64) string {
		call("reset", seed)
		return fmt.Sprint(call(fmt.Sprint(function), pc), instance.GetExport(store, "path").Global().Get(store).I64())
	}
}

// No function's body, however damaged, makes the editing panic.
func FuzzStraighten(f *testing.F) {
	text, _ := randomGoFunction(rand.New(rand.NewPCG(1, 1)), "f")
	module, _ := wasmtime.Wat2Wasm(fmt.Sprintf(goModule, text))
	bodies, _, _ := Bodies(module)
	f.Add(bodies[len(bodies)-1])
	f.Fuzz(func(_ *testing.T, body []byte) {
		if function, ok := parseGoFunction(body); ok {
			function.straighten()
		}
	})
}
