package catalog

import (
	"maps"
	"slices"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// Owners returns the functions that have the snapshot in their history, by name. It is asked before each copy, and so hashes nothing.
func (v *View) Owners(id snapshot.ID) (owners []Function) {
	for _, name := range v.owners[id] {
		owners = append(owners, v.Functions[name])
	}
	return owners
}

// ViewOf returns a view that has only those functions.
func ViewOf(functions map[string]Function) *View {
	all := histories{}
	for name := range functions {
		all.note(name, functions)
	}
	return &View{Functions: functions, owners: all.owners()}
}

// histories holds the snapshots of each function that is deployed.
type histories map[string][]snapshot.ID

func (h histories) note(name string, functions map[string]Function) {
	delete(h, name)
	if fn, known := functions[name]; known && !fn.Deleted {
		for _, publication := range fn.History() {
			h[name] = append(h[name], publication.Snapshot)
		}
	}
}

func (h histories) owners() map[snapshot.ID][]string {
	owners := make(map[snapshot.ID][]string, len(h))
	for _, name := range slices.Sorted(maps.Keys(h)) {
		for _, id := range h[name] {
			owners[id] = slices.Compact(append(owners[id], name))
		}
	}
	return owners
}
