package criu

import (
	"cmp"
	"slices"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/mm"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/vma"
	"google.golang.org/protobuf/proto"

	"github.com/forktree/forktree/internal/memory/image/pager"
)

// A heap is seldom one run of pages: V8 leaves a hole wherever it has freed one of its own. Each run costs every clone a
// mapping, and its ends cannot be mapped 2 MiB at a time. So the snapshot holds zeros for small holes between long runs.
// journal/decisions/start-cost.md has the evidence.

const (
	widestHole = 256 << 10
	// The holes are at most one part in so many of the pages that they join.
	holesPart = 8
	// noPages is the offset of an extent that holds zeros.
	noPages = 1 << 62
)

// bridge returns the lazy extents with those of such holes. If a hole has no mapping, the areas on its two sides become
// one: to the program that is as if another part of it had been given those addresses.
func bridge(space *mm.MmEntry, lazy, eager, wiped pager.Extents, pinned []uint64) (all pager.Extents) {
	var areas []*vma.VmaEntry
	var last pager.Extent // the run before, if it is to be shared
	var pages, holes uint64
	for _, area := range space.Vmas {
		areas = append(areas, area)
		for _, run := range joined(lazy.Within(area.GetStart(), area.GetEnd())) {
			hole := pager.Extent{Start: last.End, End: run.Start, Offset: noPages}
			width, shared := hole.End-hole.Start, isShared(area, run, pinned)
			joins := shared && last.End > 0 && width <= widestHole && (holes+width)*holesPart <= pages+run.End-run.Start &&
				len(eager.Within(hole.Start, hole.End))+len(wiped.Within(hole.Start, hole.End)) == 0
			if newest := len(areas) - 1; joins && hole.Start <= areas[newest].GetStart() { // the last run lies in another area
				if before := areas[newest-1]; hole.Start <= before.GetEnd() && hole.Start > before.GetStart() && areAlike(before, area) {
					before.End, areas = new(area.GetEnd()), areas[:newest]
				} else {
					joins = false
				}
			}
			if !joins {
				pages, holes = 0, 0
			} else if holes += width; width > 0 {
				all = append(all, hole)
			}
			if pages, last = pages+run.End-run.Start, run; !shared {
				last = pager.Extent{}
			}
		}
	}
	space.Vmas = areas
	all = append(all, lazy...)
	slices.SortFunc(all, func(a, b pager.Extent) int { return cmp.Compare(a.Start, b.Start) })
	return all
}

// areAlike compares two anonymous areas in all but their addresses.
func areAlike(a, b *vma.VmaEntry) bool {
	moved := proto.CloneOf(b)
	moved.Start, moved.End, moved.Pgoff = a.Start, a.End, a.Pgoff
	return proto.Equal(a, moved)
}
