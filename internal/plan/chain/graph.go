package chain

import "slices"

// A Graph holds each function's calls, as its manifest lists them.
type Graph map[string][]string

// Upstream returns the functions that call the given one, and that it cannot reach in turn. They should end first,
// since they may need it to finish their work.
func (g Graph) Upstream(function string) (callers []string) {
	reached := map[string]bool{function: true}
	for queue := []string{function}; len(queue) > 0; queue = queue[1:] {
		for _, callee := range g[queue[0]] {
			if !reached[callee] {
				reached[callee], queue = true, append(queue, callee)
			}
		}
	}
	for caller, callees := range g {
		if !reached[caller] && slices.Contains(callees, function) {
			callers = append(callers, caller)
		}
	}
	slices.Sort(callers)
	return callers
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
