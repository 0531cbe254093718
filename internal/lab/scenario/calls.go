package scenario

import (
	"slices"
	"strconv"
	"strings"
	"time"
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

// A Call is one of those that a request leads to.
type Call struct {
	Function int // its place in Functions
	Name     string
	Path     string // see CallPath
}

// CallPath names the nth call, from 0, of the request at a path. A buyer's own has the empty path, so "/1/0" is
// the first call of its second call.
func CallPath(path string, n int) string { return path + "/" + strconv.Itoa(n) }

// CallTree lists the calls that a request to a function leads to, at all depths, in the order that they begin.
func (s *Scenario) CallTree(function int) []Call {
	var tree []Call
	for n, callee := range s.Callees(function) {
		path := CallPath("", n)
		tree = append(tree, Call{callee, s.Functions[callee].Name, path})
		for _, deeper := range s.CallTree(callee) {
			deeper.Path = path + deeper.Path
			tree = append(tree, deeper)
		}
	}
	return tree
}

// Runs is how many times a request to entry runs a function, which may be entry itself.
func (s *Scenario) Runs(entry, function int) (runs int) {
	if entry == function {
		return 1
	}
	for _, callee := range s.Callees(entry) {
		runs += s.Runs(callee, function)
	}
	return runs
}

// OpenTime is how long a request to a function stays open on average, with its payment and its calls, if none of them waits or travels.
func (s *Scenario) OpenTime(function int) time.Duration {
	open := s.Functions[function].Service + s.Functions[function].Payment
	for _, callee := range s.Callees(function) {
		open += s.OpenTime(callee)
	}
	return open
}

// PeakRates is the most requests a second that reach a function in each site, if its own buyers and its callers' peak together.
func (s *Scenario) PeakRates(function int) []float64 {
	rates := make([]float64, len(s.Fleet.Sites))
	for entry, f := range s.Functions {
		if runs := s.Runs(entry, function); runs > 0 {
			for site, share := range s.SiteShares(entry) {
				rates[site] += share * f.Traffic.PeakRate() * float64(runs)
			}
		}
	}
	return rates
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
