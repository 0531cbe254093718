package standby

import "slices"

// A Declared is what a function's manifest and schedule say of its importance.
type Declared struct {
	Priority         int // with what its callers lend it
	Quota, Scheduled int
	Calls            []string
}

// A Weight is how much a function's image matters. A caller cannot answer without the functions
// that it calls, so each of these is at least that of any caller.
type Weight struct {
	// Rank places its priority evenly between 0, for the lowest in use, and 1. Only their order has a meaning.
	Rank             float64
	Quota, Scheduled int
}

// Weigh takes all functions, by name.
func Weigh(functions map[string]Declared) map[string]Weight {
	raised := make(map[string]Declared, len(functions))
	var raise func(name string, to Declared)
	raise = func(name string, to Declared) {
		own, deployed := functions[name]
		before, seen := raised[name]
		if !deployed || seen && before.Quota >= to.Quota && before.Scheduled >= to.Scheduled {
			return
		}
		if seen {
			own = before
		}
		own.Quota, own.Scheduled = max(own.Quota, to.Quota), max(own.Scheduled, to.Scheduled)
		raised[name] = own
		for _, callee := range own.Calls {
			raise(callee, own)
		}
	}
	for name, d := range functions {
		raise(name, d)
	}
	var priorities []int
	for _, d := range raised {
		priorities = append(priorities, d.Priority)
	}
	slices.Sort(priorities)
	priorities = slices.Compact(priorities)
	weights := make(map[string]Weight, len(raised))
	for name, d := range raised {
		place, _ := slices.BinarySearch(priorities, d.Priority)
		weights[name] = Weight{float64(place) / float64(max(1, len(priorities)-1)), d.Quota, d.Scheduled}
	}
	return weights
}
