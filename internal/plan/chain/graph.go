package chain

import "slices"

// A Graph holds each function's calls, as its manifest lists them.
type Graph map[string][]string

// Upstream returns the functions that can reach the given one, and that it cannot reach in turn. They should end first,
// since they may need it to finish their work.
func (g Graph) Upstream(function string) (callers []string) {
	reversed := Graph{}
	for caller, callees := range g {
		for _, callee := range callees {
			reversed[callee] = append(reversed[callee], caller)
		}
	}
	reached := g.reach(function)
	for caller := range reversed.reach(function) {
		if !reached[caller] {
			callers = append(callers, caller)
		}
	}
	slices.Sort(callers)
	return callers
}

// Downstream returns the functions of which the given one is Upstream.
func (g Graph) Downstream(function string) (callees []string) {
	for callee := range g.reach(function) {
		if !g.reach(callee)[function] {
			callees = append(callees, callee)
		}
	}
	slices.Sort(callees)
	return callees
}

func (g Graph) reach(function string) map[string]bool {
	reached := map[string]bool{function: true}
	for queue := []string{function}; len(queue) > 0; queue = queue[1:] {
		for _, callee := range g[queue[0]] {
			if !reached[callee] {
				reached[callee], queue = true, append(queue, callee)
			}
		}
	}
	return reached
}

// Priorities returns, for each function that needs more than its own, the highest priority of those that can reach it.
// Otherwise a checkout could take the room of the pricing that it waits for.
func (g Graph) Priorities(own func(function string) int) map[string]int {
	raised := map[string]int{}
	var lend func(caller string, priority int)
	lend = func(caller string, priority int) {
		for _, callee := range g[caller] {
			if has, lent := raised[callee]; priority > own(callee) && (!lent || priority > has) {
				raised[callee] = priority
				lend(callee, priority)
			}
		}
	}
	for caller := range g {
		lend(caller, own(caller))
	}
	return raised
}
