package plan

import (
	"slices"

	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/plan/demand"
)

// Calls are the rates at which a function's instances on one node answer requests, and call each other function for them.
type Calls struct {
	Answered demand.Trend
	Made     map[string]demand.Trend
}

// CallCounts are the totals behind Calls, since the node started.
type CallCounts struct {
	Answered uint64
	Made     map[string]uint64
}

// CallGraph has those of the functions that call any.
func CallGraph(functions []*Function) chain.Graph {
	graph := chain.Graph{}
	for _, fn := range functions {
		if len(fn.Calls) > 0 {
			graph[fn.Name] = fn.Calls
		}
	}
	return graph
}

// LendPriorities returns the functions with the priorities that their callers give them. It changes none of those that it is given.
func LendPriorities(functions []*Function) []*Function {
	own := make(map[string]int, len(functions))
	for _, fn := range functions {
		own[fn.Name] = fn.Priority
	}
	raised := CallGraph(functions).Priorities(func(function string) int { return own[function] })
	functions = slices.Clone(functions)
	for i, fn := range functions {
		if priority, lent := raised[fn.Name]; lent {
			functions[i] = new(*fn)
			functions[i].Priority = priority
		}
	}
	return functions
}
