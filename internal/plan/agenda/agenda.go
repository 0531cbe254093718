// Package agenda chooses the functions that a step of planning attends to, so that idle ones cost next to nothing.
//
// A function that is awake is in every step. An idle one is in the next step after it has changed, and then at
// doubling gaps, which let the planners' waits run out and take in what has drifted, such as the nodes' free room.
// journal/decisions/idle-functions.md has the evidence.
package agenda

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// An Agenda belongs to one role of one node. Its zero value has no functions.
type Agenda struct {
	items       []item
	byName      map[string]*item
	woken       []int // the items that may be awake, in order
	pausedUntil time.Duration
}

type item struct {
	index            int
	fn               *plan.Function
	awakeUntil       time.Duration
	next, gap        time.Duration
	changed, visited bool
}

// SetFunctions replaces the functions. Those that are new or differ count as changed.
func (a *Agenda) SetFunctions(functions []*plan.Function) {
	if !slices.EqualFunc(a.items, functions, func(it item, fn *plan.Function) bool { return it.fn.Name == fn.Name }) {
		before := a.byName
		a.woken = nil
		a.items, a.byName = make([]item, len(functions)), make(map[string]*item, len(functions))
		for i, fn := range functions {
			if known := before[fn.Name]; known != nil {
				a.items[i] = *known
			}
			a.items[i].index, a.byName[fn.Name] = i, &a.items[i]
			if a.items[i].awakeUntil > 0 {
				a.woken = append(a.woken, i)
			}
		}
	}
	for i, fn := range functions {
		it := &a.items[i]
		it.changed = it.changed || it.fn != fn && !reflect.DeepEqual(it.fn, fn)
		it.fn = fn
	}
}

// Wake puts a function in every step for a while, with its canary and with those that it may call.
func (a *Agenda) Wake(now time.Duration, name string) {
	it := a.byName[name]
	if it == nil || it.awakeUntil > now+tuning.StaysAwake-tuning.FleetPeriod {
		return
	}
	it.awakeUntil = now + tuning.StaysAwake
	if at, listed := slices.BinarySearch(a.woken, it.index); !listed {
		a.woken = slices.Insert(a.woken, at, it.index)
	}
	a.Wake(now, plan.CompanionOf(name))
	for _, callee := range it.fn.Calls {
		a.Wake(now, callee)
	}
}

// IsAwake reports whether the function was woken lately.
func (a *Agenda) IsAwake(now time.Duration, name string) bool {
	it := a.byName[name]
	return it != nil && now < it.awakeUntil
}

// Changed puts a function in one of the next steps.
func (a *Agenda) Changed(name string) {
	if it := a.byName[name]; it != nil {
		it.changed = true
	}
}

// AllChanged is Changed for every function.
func (a *Agenda) AllChanged() {
	for i := range a.items {
		a.items[i].changed = true
	}
}

// Pause has the idle functions wait a little, unless they just have. It is for when a node or a site has gone silent.
// That is mostly late, or between planners, and all of its idle instances would be started anew for nothing.
func (a *Agenda) Pause(now time.Duration) {
	if a.pausedUntil == 0 || now > a.pausedUntil+tuning.IdlePause {
		a.pausedUntil = now + tuning.IdlePause
	}
}

// Backlog reports whether some function that has changed is still waiting for a step.
func (a *Agenda) Backlog(now time.Duration) bool {
	return now >= a.pausedUntil && slices.ContainsFunc(a.items, func(it item) bool { return it.changed && now >= it.awakeUntil })
}

// Unvisited reports whether some function has never been in a step.
func (a *Agenda) Unvisited() bool {
	return slices.ContainsFunc(a.items, func(it item) bool { return !it.visited })
}

// Round is the gap between the turns of a function that has long been idle.
func (a *Agenda) Round() time.Duration {
	return max(tuning.IdlePeriod, time.Duration(len(a.items))*tuning.IdleTurn)
}

// Crowded reports whether the functions are too many for each to have a turn in every idle period.
func (a *Agenda) Crowded() bool { return a.Round() > tuning.IdlePeriod }

// Urgent returns the functions that are in every step, in their order.
func (a *Agenda) Urgent(now time.Duration) []*plan.Function { return a.functions(a.urgent(now)) }

// Load is how many those are.
func (a *Agenda) Load(now time.Duration) int { return len(a.urgent(now)) }

func (a *Agenda) urgent(now time.Duration) (indexes []int) {
	a.woken = slices.DeleteFunc(a.woken, func(i int) bool { return now >= a.items[i].awakeUntil })
	indexes = slices.Clone(a.woken)
	if len(a.items)-len(indexes) <= tuning.FewIdle {
		indexes = indexes[:0]
		for i := range a.items {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// Take returns those of Urgent, and the idle functions whose turn has come.
func (a *Agenda) Take(now time.Duration) []*plan.Function {
	chosen := a.urgent(now)
	if len(chosen) < len(a.items) && now >= a.pausedUntil {
		chosen = append(chosen, a.turns(now)...)
		slices.Sort(chosen)
	}
	for _, i := range chosen {
		it := &a.items[i]
		it.gap = min(2*it.gap, a.Round())
		if it.changed || now < it.awakeUntil {
			it.gap = tuning.IdlePeriod
		}
		it.next, it.visited = now+it.gap, true
		it.changed = now < it.awakeUntil // so that it is visited as soon as it is idle
	}
	return a.functions(chosen)
}

// turns puts those that have changed first, and then those that have waited longest.
func (a *Agenda) turns(now time.Duration) []int {
	var changed, due []int
	for i := range a.items {
		switch it := &a.items[i]; {
		case now < it.awakeUntil:
		case it.changed:
			changed = append(changed, i)
		case now >= it.next:
			due = append(due, i)
		}
	}
	first := func(count int, indexes []int, since func(*item) time.Duration) []int {
		slices.SortStableFunc(indexes, func(i, j int) int { return cmp.Compare(since(&a.items[i]), since(&a.items[j])) })
		return indexes[:min(count, len(indexes))]
	}
	changed = first(tuning.IdlePerStep-1, changed, func(it *item) time.Duration { return it.next - it.gap })
	return append(changed, first(tuning.IdlePerStep-len(changed), due, func(it *item) time.Duration { return it.next })...)
}

func (a *Agenda) functions(indexes []int) []*plan.Function {
	functions := make([]*plan.Function, len(indexes))
	for i, at := range indexes {
		functions[i] = a.items[at].fn
	}
	return functions
}
