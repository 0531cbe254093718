package wasm

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// eachTouched reads the clone's page table, and calls visit with the offset of each
// chunk of the memory at base in which it has a page.
func (in *instance) eachTouched(base uintptr, visit func(offset int64)) error {
	const entryBytes, present = 8, 1 << 63
	const step = 512 * snapshot.ChunkSize // the clone's own faults may wait for one read
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", in.pid))
	if err != nil {
		return err
	}
	defer pagemap.Close()
	pageBytes := int64(os.Getpagesize())
	buffer := make([]byte, step/pageBytes*entryBytes)
	for from := int64(0); from < in.state.MemoryBytes; from += step {
		entries := buffer[:min(step, in.state.MemoryBytes-from)/pageBytes*entryBytes]
		if _, err := pagemap.ReadAt(entries, (int64(base)+from)/pageBytes*entryBytes); err != nil {
			return err
		}
		offset := from
		for chunk := range slices.Chunk(entries, int(snapshot.ChunkSize/pageBytes*entryBytes)) {
			for at := 0; at < len(chunk); at += entryBytes {
				if binary.NativeEndian.Uint64(chunk[at:])&present != 0 {
					visit(offset)
					break
				}
			}
			offset += snapshot.ChunkSize
		}
	}
	return nil
}

// noteTouched adds to w.hot the chunks that the clone has newly touched. The list
// only orders a transfer, so it may stay empty.
func (w *warmup) noteTouched(in *instance) {
	err := in.eachTouched(in.base.Load(), func(offset int64) {
		if !slices.Contains(w.hot, offset) {
			w.hot = append(w.hot, offset)
		}
	})
	if err != nil {
		w.runtime.log.Warn("cannot see which memory is hot, so lazy clones will start more slowly", "function", w.fn.Name, "error", err)
	}
}

// Touched implements runtime.Tracer.
func (in *instance) Touched() snapshot.Bitmap {
	m, base := in.image.Manifest(), in.base.Load()
	touched := snapshot.NewBitmap(m.Chunks())
	note := func(offset int64) { touched.Set(m.CodeChunks() + int(offset/snapshot.ChunkSize)) }
	if !in.traced || in.eachTouched(base, note) != nil {
		return nil
	}
	return touched
}
