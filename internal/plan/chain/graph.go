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
