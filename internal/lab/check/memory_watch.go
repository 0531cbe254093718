package check

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// A memory file may go from one snapshot to another, so its name cannot say whose bytes it
// holds. They are sampled instead, and compared with the stored copies when the run ends.
const (
	pieceEvery = 4 * snapshot.ChunkSize
	pieceBytes = 512
)

// A sample has the hash of each piece of a memory, by offset. It leaves out pieces of
// zeros, which is what a chunk that has not arrived looks like.
type sample map[int64]uint64

var pieceSeed = maphash.MakeSeed()

func (s sample) add(offset int64, piece []byte) {
	if len(bytes.TrimLeft(piece, "\x00")) > 0 {
		s[offset] = maphash.Bytes(pieceSeed, piece)
	}
}

// A sighting is what a memory file held while an instance had it mapped.
type sighting struct {
	Process
	sample sample
}

// sampleMemory looks into a memory file, once for each snapshot that takes it over.
func (w *processWatch) sampleMemory(m *member) {
	if w.sampled[m.memory] == m.Snapshot {
		return
	}
	file := openMemory(w.leaders[m.Node], m.memory)
	if file == nil {
		return
	}
	defer file.Close() // soon, as the node reuses no file that another has open
	s, piece := sample{}, make([]byte, pieceBytes)
	for at := int64(0); ; at += pieceEvery {
		if _, err := file.ReadAt(piece, at); err != nil { // unlike a mapping, this fills no hole
			break
		}
		s.add(at, piece)
	}
	// Once the instance has gone, the file may rightly be overwritten.
	if again, _ := readMap(m.PID); memoryIn(again) == m.memory {
		w.sampled[m.memory] = m.Snapshot
		w.sightings = append(w.sightings, sighting{m.Process, s})
	}
}

// openMemory returns the memory file with that inode among a node's descriptors, or nil.
func openMemory(node int, inode string) *os.File {
	dir := fmt.Sprintf("/proc/%d/fd/", node)
	isIt := func(info os.FileInfo, err error) bool {
		return err == nil && strconv.FormatUint(info.Sys().(*syscall.Stat_t).Ino, 10) == inode
	}
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		path := dir + entry.Name()
		if name, _ := os.Readlink(path); !strings.HasPrefix(name, "/"+memoryMark) || !isIt(os.Stat(path)) {
			continue
		}
		if file, err := os.Open(path); err == nil {
			if isIt(file.Stat()) { // the descriptor's number may have been used again
				return file
			}
			file.Close()
		}
	}
	return nil
}

// sampleStored returns the sample that a whole image of a stored copy would give.
func sampleStored(path string, key snapshot.Key) (sample, error) {
	file, err := snapshot.OpenFile(path, key)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	s, m := sample{}, file.Manifest()
	for at := int64(0); at < m.MemoryBytes; at += pieceEvery {
		chunk := make([]byte, snapshot.ChunkSize)
		if err := file.WithChunk(m.CodeChunks()+int(at/snapshot.ChunkSize), func(c snapshot.Chunk) error { return c.CopyTo(chunk) }); err != nil {
			return nil, err
		}
		s.add(at, chunk[:pieceBytes])
	}
	return s, nil
}

// judgeSightings looks for pieces that are not the instance's own snapshot's, and are
// another's. One that is nobody's proves nothing, since it may have been half written.
func judgeSightings(sightings []sighting, stored map[string]sample, found *Findings) {
	snapshots := slices.Sorted(maps.Keys(stored))
	for _, seen := range sightings {
		own, known := stored[seen.Snapshot]
		if !known {
			continue
		}
		maps.DeleteFunc(seen.sample, func(at int64, hash uint64) bool { return own[at] == hash })
		for _, other := range snapshots {
			if seen.sample.meets(stored[other]) {
				found.add(OneSnapshot, 1, "process %d on %s ran the code of snapshot %s on memory of %s at %s",
					seen.PID, seen.Node, short(seen.Snapshot), short(other), clock(seen.FirstSeen))
				break
			}
		}
	}
}

// meets reports whether two samples have a piece in common.
func (s sample) meets(other sample) bool {
	for at, hash := range s {
		if other[at] == hash {
			return true
		}
	}
	return false
}
