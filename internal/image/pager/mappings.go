package pager

import (
	"errors"
	"fmt"
	"os"
	"strings"
)

// fileMappings returns a thread's private mappings of files in memory, which include
// all its shared extents wherever they lie now, with their offsets into those files.
func fileMappings(thread uint32) (mappings Extents, err error) {
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", thread))
	for line := range strings.Lines(string(maps)) {
		if !strings.Contains(line, " /memfd:") {
			continue
		}
		var m Extent
		var access string
		if fmt.Sscanf(line, "%x-%x %s %x", &m.Start, &m.End, &access, &m.Offset); strings.HasSuffix(access, "p") {
			mappings = append(mappings, m)
		}
	}
	return mappings, err
}

// outgrowsFile reports whether a shared mapping of that length would reach past the
// end of the snapshot's memory, where a touch gives SIGBUS and no fault.
func outgrowsFile(thread uint32, start, length uint64) bool {
	mappings, _ := fileMappings(thread) // none if the thread is gone
	i := mappings.after(start)
	if i == len(mappings) || mappings[i].Start > start {
		return false
	}
	m := mappings[i]
	file, err := os.Stat(fmt.Sprintf("/proc/%d/map_files/%x-%x", thread, m.Start, m.End))
	return err != nil || m.Offset+start-m.Start+length > uint64(file.Size())
}

// unshare gives a waiting thread's process its own copy of shared pages, by
// writing back what they hold. The kernel may unmap a page that is only mapped,
// and after a move nobody would know what belongs there.
func unshare(thread uint32, shared Extents) error {
	mappings, mapsErr := fileMappings(thread)
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", thread), os.O_RDWR, 0)
	if err := errors.Join(mapsErr, err); err != nil {
		return err
	}
	defer memory.Close()
	buffer := make([]byte, chunkSize)
	for _, m := range mappings {
		for _, e := range shared.Within(m.Start, m.End) {
			for at := e.Start; at < e.End; {
				// Reading stops at a missing page, which is one that this process has removed.
				n, _ := memory.ReadAt(buffer[:min(chunkSize, e.End-at)], int64(at))
				if _, err := memory.WriteAt(buffer[:n], int64(at)); err != nil {
					return fmt.Errorf("copying shared memory that is about to move: %w", err)
				}
				at += max(uint64(n), pageSize)
			}
		}
	}
	return nil
}
