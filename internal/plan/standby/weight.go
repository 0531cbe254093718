package standby

import (
	"maps"
	"slices"
)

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
	// Chain is the first by name of the functions that calls link it to, itself included. It is empty if there are no others.
	Chain string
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
	chains := chainsOf(functions)
	weights := make(map[string]Weight, len(raised))
	for name, d := range raised {
		place, _ := slices.BinarySearch(priorities, d.Priority)
		weights[name] = Weight{float64(place) / float64(max(1, len(priorities)-1)), d.Quota, d.Scheduled, chains[name]}
	}
	return weights
}

func chainsOf(functions map[string]Declared) map[string]string {
	linked := map[string][]string{}
	for name, d := range functions {
		for _, callee := range d.Calls {
			if _, deployed := functions[callee]; deployed && callee != name {
				linked[name], linked[callee] = append(linked[name], callee), append(linked[callee], name)
			}
		}
	}
	chains := map[string]string{}
	var join func(name, chain string)
	join = func(name, chain string) {
		if chains[name] == "" {
			chains[name] = chain
			for _, other := range linked[name] {
				join(other, chain)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(linked)) {
		join(name, name)
	}
	return chains
}
