package node

import (
	"cmp"
	"slices"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/standby"
)

// lists tracks those that the agent and the depot are given, and that cover every function. Each is made again only when
// some function's entry in it has changed.
type lists struct {
	stale   listSet
	ranking []*Function // the deployed ones, as the depot was last told to prefer them
}

type listSet uint8

const (
	plannedList listSet = 1 << iota
	preferredList
	cachedList
	expectedList
	allLists = plannedList | preferredList | cachedList | expectedList
)

// entries are a function's, in those lists.
type entries struct {
	rank        int // in ranking
	preferences []Preference
	cache       cacheEntry
	expected    bool
}

func (n *Node) takeStale(list listSet) bool {
	stale := n.stale&list != 0
	n.stale &^= list
	return stale
}

func (n *Node) eachDeployed(yield func(*Function) bool) {
	for _, f := range n.functions {
		if f.Deployed() && !yield(f) {
			return
		}
	}
}

// syncPlanned tells the agent what to plan for.
func (n *Node) syncPlanned() {
	if !n.takeStale(plannedList) {
		return
	}
	planned := make([]*plan.Function, 0, len(n.functions))
	n.bySnapshot = make(map[string][]*Function, len(n.functions))
	for _, f := range n.functions {
		for _, fn := range f.planned {
			planned, n.bySnapshot[fn.Snapshot] = append(planned, fn), append(n.bySnapshot[fn.Snapshot], f)
		}
	}
	n.Agent.SetFunctions(planned)
}

func (n *Node) syncDepot() {
	n.syncCached()
	n.syncPreferences()
}

// syncCached tells the depot what it may go on caching.
func (n *Node) syncCached() {
	if !n.takeStale(cachedList) {
		return
	}
	var wanted, spare []string
	for f := range n.eachDeployed {
		if f.cache.wanted != "" {
			wanted = append(wanted, f.cache.wanted)
		}
		if f.cache.spare != "" {
			spare = append(spare, f.cache.spare)
		}
	}
	n.Depot.KeepCached(wanted, spare)
}

// syncExpected tells the depot which images a spike could bring.
func (n *Node) syncExpected() {
	for _, f := range n.awake {
		lacks := f.Deployed() && f.main.copy == plan.None && !f.main.filling() && !f.outdated()
		if expected := lacks && n.Room > 0 && f.main.fit.Fits(); expected != f.expected {
			f.expected = expected
			n.stale |= expectedList
		}
	}
	if !n.takeStale(expectedList) {
		return
	}
	var lacking []*Revision
	for f := range n.eachDeployed {
		if f.expected {
			lacking = append(lacking, f.record.Main)
		}
	}
	n.Depot.Expect(lacking)
}

// syncPreferences tells the depot which images to give up first.
func (n *Node) syncPreferences() {
	for _, f := range n.awake {
		if !f.Deployed() {
			continue
		}
		var room [4]Preference
		if now := f.appendPreferences(room[:0]); !slices.Equal(now, f.preferences) {
			f.preferences = append(f.preferences[:0], now...)
			n.stale |= preferredList
		} else if n.stale&preferredList == 0 && !n.inOrderAround(f.rank) {
			n.stale |= preferredList
		}
	}
	if !n.takeStale(preferredList) {
		return
	}
	n.ranking = slices.SortedFunc(n.eachDeployed, n.compareWant)
	ranked := make([]Preference, 0, len(n.ranking))
	for rank, f := range n.ranking {
		f.rank, ranked = rank, append(ranked, f.preferences...)
	}
	n.Depot.Prefer(ranked)
}

func (n *Node) inOrderAround(rank int) bool {
	return slices.IsSortedFunc(n.ranking[max(rank-1, 0):min(rank+2, len(n.ranking))], n.compareWant)
}

func (n *Node) compareWant(a, b *Function) int {
	return cmp.Or(standby.Compare(n.now, &a.use, &b.use), compareNames(a, b))
}
