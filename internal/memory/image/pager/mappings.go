package pager

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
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

// mapsFile reports whether one of those lies in a range, or may.
func mapsFile(thread uint32, start, end uint64) bool {
	mappings, err := fileMappings(thread)
	return err != nil || len(mappings.Within(start, end)) > 0
}

// outgrowsFile reports whether a shared mapping of that length would reach past the
// end of the snapshot's memory, where a touch gives SIGBUS and no fault.
func outgrowsFile(thread uint32, mappings Extents, start, length uint64) bool {
	i := mappings.after(start)
	if i == len(mappings) || mappings[i].Start > start {
		return false
	}
	m := mappings[i]
	file, err := os.Stat(fmt.Sprintf("/proc/%d/map_files/%x-%x", thread, m.Start, m.End))
	return err != nil || m.Offset+start-m.Start+length > uint64(file.Size())
}

// unshare gives a waiting thread's process its own copy of shared pages. The kernel may
// unmap a page that is only mapped, and after a move nobody would know what belongs there.
func unshare(thread uint32, shared Extents) error {
	mappings, mapsErr := fileMappings(thread)
	memory, memoryErr := os.OpenFile(fmt.Sprintf("/proc/%d/mem", thread), os.O_RDWR, 0)
	defer memory.Close()
	table, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", thread))
	defer table.Close()
	if err := errors.Join(mapsErr, memoryErr, err); err != nil {
		return err
	}
	for _, m := range mappings {
		for _, e := range shared.Within(m.Start, m.End) {
			// The call may fail, and other threads may write meanwhile. So the kernel is made to copy the pages. Only
			// where it does not, since they cannot be written, are their bytes written back.
			err := eachMapped(table, e, func(start, end uint64) error { copyOnWrite(thread, start, end); return nil })
			if err == nil {
				err = eachMapped(table, e, func(start, end uint64) error { return writeBack(memory, start, end) })
			}
			if err != nil {
				return fmt.Errorf("copying shared memory that is about to move: %w", err)
			}
		}
	}
	return nil
}

// isOwn reports whether a thread's process has a page that is no file's.
func isOwn(thread uint32, page uint64) bool {
	table, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", thread))
	if err != nil {
		return false
	}
	defer table.Close()
	return isOwnIn(table, page)
}

func isOwnIn(table *os.File, page uint64) bool {
	return flagsOf(table, page)&(pagePresent|pageOfFile) == pagePresent
}

// flagsOf returns the last byte of a page's entry in a page table.
func flagsOf(table *os.File, page uint64) byte {
	var entry [entryBytes]byte
	_, _ = table.ReadAt(entry[:], int64(page/pageSize*entryBytes)) // zeros say that it is absent
	return entry[entryBytes-1]
}

// innerPID returns the number of a thread's process in its own namespace, or 0.
func innerPID(thread uint32) (pid int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
	_, rest, _ := strings.Cut(string(status), "\nNStgid:")
	numbers, _, _ := strings.Cut(rest, "\n")
	pid, _ = strconv.Atoi(numbers[strings.LastIndexByte(numbers, '\t')+1:])
	return pid
}

// eachMapped visits the runs of a process's pages that are a file's, in pieces of at most a chunk.
func eachMapped(table *os.File, e Extent, visit func(start, end uint64) error) error {
	buffer := make([]byte, chunkSize/pageSize*entryBytes)
	for at := e.Start; at < e.End; at += chunkSize {
		entries := buffer[:min(chunkSize, e.End-at)/pageSize*entryBytes]
		if _, err := table.ReadAt(entries, int64(at/pageSize*entryBytes)); err != nil {
			return err
		}
		start, end := at, at
		for entry := range slices.Chunk(entries, entryBytes) {
			if end += pageSize; entry[entryBytes-1]&pageOfFile != 0 {
				continue
			}
			if err := visit(start, end-pageSize); err != nil {
				return err
			}
			start = end
		}
		if err := visit(start, end); err != nil {
			return err
		}
	}
	return nil
}

// copyOnWrite begins a write from nowhere. The kernel makes the pages the process's own before it finds that out.
func copyOnWrite(thread uint32, start, end uint64) {
	if start < end {
		_, _ = unix.ProcessVMWritev(int(thread), []unix.Iovec{{Len: end - start}}, []unix.RemoteIovec{{Base: uintptr(start), Len: int(end - start)}}, 0)
	}
}

func writeBack(memory *os.File, start, end uint64) error {
	for buffer := make([]byte, end-start); start < end; {
		// Reading stops at a missing page, which is one that this process has removed.
		n, _ := memory.ReadAt(buffer[:end-start], int64(start))
		if _, err := memory.WriteAt(buffer[:n], int64(start)); err != nil {
			return err
		}
		start += max(uint64(n), pageSize)
	}
	return nil
}
