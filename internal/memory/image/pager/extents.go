package pager

import (
	"slices"
	"sort"
)

// An Extent says that the addresses from Start up to End hold the snapshot's
// memory from Offset on. All three are whole pages.
type Extent struct {
	Start, End, Offset uint64
	// Shared says that the process has a private mapping of that memory there,
	// so that its pages need only be let in, not copied.
	Shared bool `json:",omitempty"`

	unsure   bool // the addresses may hold zeros instead
	unmapped bool // so an event has said, which the kernel also sends for some calls that fail
}

// Extents are sorted and do not overlap. Their methods return new lists, so a
// list can be shared between clones, and between a process and its child.
type Extents []Extent

// after returns the index of the first extent that ends above addr.
func (list Extents) after(addr uint64) int {
	return sort.Search(len(list), func(i int) bool { return list[i].End > addr })
}

func (e Extent) clip(start, end uint64) Extent {
	start, end = max(start, e.Start), min(end, e.End)
	return Extent{start, end, e.Offset + start - e.Start, e.Shared, e.unsure, e.unmapped}
}

// Within returns the parts that lie between start and end.
func (list Extents) Within(start, end uint64) (inside Extents) {
	for i := list.after(start); start < end && i < len(list) && list[i].Start < end; i++ {
		inside = append(inside, list[i].clip(start, end))
	}
	return inside
}

// inChunks returns the parts that lie in some of the snapshot's chunks.
func (list Extents) inChunks(wanted func(chunk int) bool) (inside Extents) {
	for _, e := range list {
		for at := e.Start; at < e.End; {
			run, _ := Extents{e}.around(at, chunkSize)
			if at = run.End; wanted(int(run.Offset / chunkSize)) {
				inside = append(inside, run)
			}
		}
	}
	return inside
}

// Without returns the parts that do not.
func (list Extents) Without(start, end uint64) Extents {
	first := list.after(start)
	last := first + len(list.Within(start, end))
	if first == last {
		return list
	}
	edges := list[first:last]
	return slices.Concat(list[:first], edges.Within(0, start), edges.Within(end, ^uint64(0)), list[last:])
}

// with returns both lists' extents. Where they overlap, those of others win.
func (list Extents) with(others Extents) Extents {
	for _, e := range others {
		list = list.Without(e.Start, e.End)
		i := list.after(e.Start)
		list = slices.Concat(list[:i], Extents{e}, list[i:])
	}
	return list
}

func (list Extents) asUnsure(unsure bool) Extents {
	list = slices.Clone(list)
	for i := range list {
		list[i].unsure = unsure
	}
	return list
}

// around returns the run of pages that is best filled together with the one at
// addr: what lies next to it in the same window of the snapshot's memory, or
// else in the same gap.
func (list Extents) around(addr, window uint64) (run Extent, gap bool) {
	i := list.after(addr)
	if i < len(list) && list[i].Start <= addr {
		into := (list[i].Offset + addr - list[i].Start) % window
		return list[i].clip(addr-min(addr, into), addr+window-into), false
	}
	run.Start = addr - addr%chunkSize
	run.End = run.Start + chunkSize
	if i > 0 {
		run.Start = max(run.Start, list[i-1].End)
	}
	if i < len(list) {
		run.End = min(run.End, list[i].Start)
	}
	return run, true
}
