package wasm

import (
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/internal/runtime/wasm/rewrite"
)

// findKeepers returns a Go module's functions that receive from a channel, and whose code can make no call
// to the outside and start no goroutine. One that keeps a total is such, and a batcher is not.
func findKeepers(module []byte) map[hostcall.Place]hostcall.Role {
	_, segments, _ := rewrite.Module(module)
	bodies, first, _ := rewrite.Bodies(module)
	names := goFunctions(laidOut(segments))
	keepers := map[hostcall.Place]hostcall.Role{}
	if len(names) > len(bodies) {
		return keepers
	}
	callers := make([][]int, len(names))
	var unbounded, receiving []int
	for i, name := range names {
		switch {
		case hasPrefix(name, "runtime.newproc", "runtime.defer"): // each call to the outside may start a goroutine
			unbounded = append(unbounded, i)
		case hasPrefix(name, "runtime.chanrecv", "runtime.selectgo"):
			receiving = append(receiving, i)
		case !hasPrefix(name, "runtime.", "internal/runtime/", "time.tellOf", "sync/atomic.tellOf"): // the last two only take notes for the SDK
			callees, indirect := rewrite.GoCallees(bodies[i])
			if indirect {
				unbounded = append(unbounded, i)
			}
			for _, callee := range callees {
				if callee -= first; 0 <= callee && callee < len(names) {
					callers[callee] = append(callers[callee], i)
				}
			}
		}
	}
	mayCall := withCallers(unbounded, callers)
	for i := range withCallers(receiving, callers) {
		if !mayCall[i] && !hasPrefix(names[i], "runtime.") {
			keepers[hostcall.PlaceOfFunction(names[i])] = hostcall.Keeper
		}
	}
	return keepers
}

func hasPrefix(name string, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// withCallers returns the functions, and all that lead to one of them.
func withCallers(functions []int, callers [][]int) map[int]bool {
	found := map[int]bool{}
	for ; len(functions) > 0; functions = functions[1:] {
		if next := functions[0]; !found[next] {
			found[next], functions = true, append(functions, callers[next]...)
		}
	}
	return found
}
