package criu

import (
	"slices"
	"strings"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/mm"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/pagemap"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/vma"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forktree/forktree/internal/memory/image/pager"
)

// CRIU copies into each clone the pages that a process has changed in a private mapping of a file. A JVM changes nearly all
// of its class archives as it relocates them, which is 10 MB or more. Those pages are saved as if they had no file, and so are shared.
// That would be wrong for files at large, since a program may drop its changes with MADV_DONTNEED. A JVM never does.

// classArchives returns the writable private mappings of those.
func classArchives(smaps string) (areas pager.Extents) {
	for line := range strings.Lines(smaps) {
		if strings.HasSuffix(line, ".jsa\n") {
			if start, end, access, _, err := parseMapping(line); err == nil && access == "rw-p" {
				areas = append(areas, pager.Extent{Start: start, End: end})
			}
		}
	}
	return areas
}

// detach makes anonymous the long parts of a run of saved pages that lie in archives. It returns those, and the rest.
func detach(space *mm.MmEntry, run pager.Extent, archives pager.Extents) (detached, rest pager.Extents) {
	rest = pager.Extents{run}
	for _, archive := range archives {
		for _, part := range rest.Within(archive.Start, archive.End) {
			at := slices.IndexFunc(space.Vmas, func(a *vma.VmaEntry) bool { return a.GetStart() <= part.Start && part.End <= a.GetEnd() })
			if part.End-part.Start < minShared || at < 0 || space.Vmas[at].GetStatus() != privateFile {
				continue
			}
			area := space.Vmas[at]
			before, middle, after := proto.CloneOf(area), proto.CloneOf(area), proto.CloneOf(area)
			before.End, middle.Start, middle.End, after.Start = &part.Start, &part.Start, &part.End, &part.End
			middle.Status, middle.Flags = proto.Uint32(plainAnonymous), new(area.GetFlags()|unix.MAP_ANONYMOUS)
			middle.Shmid, middle.Pgoff, middle.Fdflags = proto.Uint64(0), proto.Uint64(0), nil
			after.Pgoff = new(area.GetPgoff() + part.End - area.GetStart())
			pieces := slices.DeleteFunc([]*vma.VmaEntry{before, middle, after}, func(a *vma.VmaEntry) bool { return a.GetStart() == a.GetEnd() })
			space.Vmas = slices.Replace(space.Vmas, at, at+1, pieces...)
			detached, rest = append(detached, part), rest.Without(part.Start, part.End)
		}
	}
	return detached, rest
}

// narrowed returns a page map's entry for a part of its pages.
func narrowed(entry *pagemap.PagemapEntry, part pager.Extent) *pagemap.PagemapEntry {
	entry = proto.CloneOf(entry)
	pages := (part.End - part.Start) / uint64(unix.Getpagesize())
	if entry.Vaddr = &part.Start; entry.NrPages != nil {
		entry.NrPages = &pages
	}
	if entry.GetCompatNrPages() != 0 {
		entry.CompatNrPages = new(uint32(pages))
	}
	return entry
}
