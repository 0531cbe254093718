package pager

import (
	"testing"

	"pgregory.net/rapid"
)

// Extents are compared with a table that has an entry for each page.
func TestExtentsFollowTheAddressSpace(t *testing.T) {
	const pages = 100
	rapid.Check(t, func(t *rapid.T) {
		list, table := Extents{{End: pages * pageSize, Offset: 3 * pageSize}}, map[uint64]uint64{}
		for n := range uint64(pages) {
			table[n] = n + 3
		}
		for range rapid.IntRange(0, 10).Draw(t, "changes") {
			from, offset := rapid.Uint64Range(0, pages).Draw(t, "from"), rapid.Uint64Range(0, pages).Draw(t, "offset")
			count := rapid.Uint64Range(0, 20).Draw(t, "count")
			adds := rapid.Bool().Draw(t, "adds") && count > 0
			if adds {
				list = list.with(Extents{{Start: from * pageSize, End: (from + count) * pageSize, Offset: offset * pageSize}})
			} else {
				list = list.Without(from*pageSize, (from+count)*pageSize)
			}
			for n := range count {
				if delete(table, from+n); adds {
					table[from+n] = offset + n
				}
			}
		}
		for n := range uint64(2 * pages) {
			run, gap := list.around(n*pageSize, chunkSize)
			if run.Start > n*pageSize || run.End <= n*pageSize || !gap && run.Offset%chunkSize+run.End-run.Start > chunkSize {
				t.Fatalf("page %d is filled with %+v", n, run)
			}
			for at := run.Start; at < run.End; at += pageSize {
				if offset, ok := table[at/pageSize]; ok == gap || ok && offset*pageSize != run.Offset+at-run.Start {
					t.Fatalf("page %d is filled with %+v, gap %v", at/pageSize, run, gap)
				}
			}
		}
	})
}
