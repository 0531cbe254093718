package scenario

import (
	"slices"
	"strings"
)

// maxCalls bounds the calls that one buyer's request leads to, at all depths.
const maxCalls = 256

// HasBuyers reports whether the function has traffic of its own. If not, it is only called, and scored through its callers.
func (f Function) HasBuyers() bool { return len(f.Traffic.RPS) > 0 }

// Callees returns the places in Functions of those that a function calls, in turn.
func (s *Scenario) Callees(function int) []int {
	var callees []int
	for _, name := range s.Functions[function].Calls {
		callees = append(callees, s.FunctionIndex(name))
	}
	return callees
}

// checkCalls refuses calls to nobody, cycles, and functions that nothing reaches.
func checkCalls(items []value, s *Scenario) {
	called := map[string]bool{}
	for i, f := range s.Functions {
		for _, name := range f.Calls {
			if s.FunctionIndex(name) < 0 {
				items[i].key("calls").failf("%s calls %q, and no function is named so", f.Name, name)
				return
			}
			called[name] = true
		}
	}
	for i, f := range s.Functions {
		if !f.HasBuyers() && !called[f.Name] {
			items[i].failf("%s needs traffic, or another function that calls it", f.Name)
		}
		paths := [][]string{{f.Name}}
		for next := 0; next < len(paths); next++ {
			path := paths[next]
			for _, name := range s.Functions[s.FunctionIndex(path[len(path)-1])].Calls {
				longer := append(slices.Clone(path), name)
				if first := slices.Index(path, name); first >= 0 {
					items[s.FunctionIndex(name)].key("calls").failf("calls must not form a cycle, as in %s", strings.Join(longer[first:], " -> "))
					return
				}
				paths = append(paths, longer)
			}
			if len(paths)-1 > maxCalls {
				items[i].key("calls").failf("a request to %s leads to over %d calls", f.Name, maxCalls)
				return
			}
		}
	}
}
