package api

import (
	"maps"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/plan/chain"
)

// A census is the fleet at one moment, as far as it answered.
type census struct {
	view   *catalog.View
	status *apiv1.StatusResponse
	now    time.Time
	// discreet keeps what is said of one function from naming others.
	discreet bool

	names       []string            // the functions that the nodes were asked about, sorted
	live, ready map[string]int      // instances, by function
	supplied    map[string]bool     // the snapshots that some node can supply
	holders     map[string][]string // by snapshot, the nodes that store it or are still reading it
	claims      map[time.Time]*claims
	yields      map[yieldKey]yield
	lent        map[string]int // the priorities that callers give to functions
}

// newCensus takes the one function that the nodes were asked about, or "" for all.
func newCensus(view *catalog.View, status *apiv1.StatusResponse, now time.Time, function string) census {
	c := census{
		view: view, status: status, now: now, live: map[string]int{}, ready: map[string]int{},
		supplied: map[string]bool{}, holders: map[string][]string{}, claims: map[time.Time]*claims{}, yields: map[yieldKey]yield{},
	}
	if _, deployed := view.Functions[function]; deployed {
		c.names = []string{function}
	} else if function == "" {
		c.names = slices.Sorted(maps.Keys(view.Functions))
	}
	graph := chain.Graph{}
	for name, fn := range view.Functions {
		if calls := fn.Serving(now).Calls; len(calls) > 0 {
			graph[name] = calls
		}
	}
	c.lent = graph.Priorities(func(name string) int { return view.Functions[name].Spec.Priority })
	for _, node := range status.Nodes {
		for _, instance := range node.Instances {
			c.live[instance.Function]++
			if instance.Ready {
				c.ready[instance.Function]++
			}
		}
		for _, image := range node.Images {
			c.supplied[image.Snapshot] = c.supplied[image.Snapshot] || image.Whole
		}
		for _, id := range node.Stored {
			c.supplied[id] = true
		}
		for _, id := range slices.Concat(node.Stored, node.Unverified) {
			if !slices.Contains(c.holders[id], node.Name) {
				c.holders[id] = append(c.holders[id], node.Name)
			}
		}
	}
	return c
}

func (c census) priority(fn catalog.Function) int {
	if priority, lent := c.lent[fn.Spec.Name]; lent {
		return priority
	}
	return fn.Spec.Priority
}

// claims are the room that functions have, or will need for their minimums.
type claims struct {
	names []string // of those with any, sorted
	each  map[string]int
	total int
}

func (c census) claimsAt(at time.Time) *claims {
	if c.claims[at] == nil {
		all := &claims{each: map[string]int{}}
		for name, fn := range c.view.Functions {
			if n := max(c.live[name], min(minimum(fn, at), fn.Spec.Quota)); n > 0 {
				all.each[name] = n
				all.total += n
			}
		}
		all.names = slices.Sorted(maps.Keys(all.each))
		c.claims[at] = all
	}
	return c.claims[at]
}

// A yield is the room that other functions would give up for a minimum.
type yield struct {
	byNode map[string]int
	total  int
}

type yieldKey struct {
	function string
	at       time.Time
}

// yieldedTo leaves each function its minimum. All but lower priorities keep their holds too.
func (c census) yieldedTo(fn catalog.Function, at time.Time) yield {
	key := yieldKey{fn.Spec.Name, at}
	if y, known := c.yields[key]; known {
		return y
	}
	y, kept := yield{byNode: map[string]int{}}, map[string]int{}
	for _, node := range c.status.Nodes {
		for _, instance := range node.Instances {
			name := instance.Function
			if _, known := kept[name]; !known {
				kept[name] = c.keptFrom(fn, c.view.Functions[name], at)
			}
			if kept[name] > 0 {
				kept[name]--
				continue
			}
			y.byNode[node.Name]++
			y.total++
		}
	}
	c.yields[key] = y
	return y
}

// keptFrom is the instances that another function would not give up for fn's minimum.
func (c census) keptFrom(fn, other catalog.Function, at time.Time) int {
	name, least := other.Spec.Name, minimum(other, at)
	if c.priority(other) < c.priority(fn) {
		return least
	}
	held, known := c.held(name)
	if name == fn.Spec.Name || !known && !at.After(c.now) {
		return c.live[name]
	}
	return max(least, held)
}

// fallsShort reports whether a function's minimum seems not to fit now.
func (c census) fallsShort(fn catalog.Function) bool {
	most, _ := c.capacity(fn, c.now)
	return most < minimum(fn, c.now)
}
