package wasm

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"

	"github.com/forktree/forktree/internal/snapshot"
)

// noteTouched adds to w.hot the chunks that the clone has newly touched, read
// from its page table. The list only orders a transfer, so it may stay empty.
func (w *warmup) noteTouched(in *instance) {
	const entryBytes, present = 8, 1 << 63
	pageBytes := int64(os.Getpagesize())
	entries := make([]byte, w.state.MemoryBytes/pageBytes*entryBytes)
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", in.pid))
	if err == nil {
		defer pagemap.Close()
		_, err = pagemap.ReadAt(entries, int64(in.base)/pageBytes*entryBytes)
	}
	if err != nil {
		w.runtime.log.Warn("cannot see which memory is hot, so lazy clones will start more slowly", "function", w.fn.Name, "error", err)
		return
	}
	known := map[int64]bool{}
	for _, offset := range w.hot {
		known[offset] = true
	}
	var offset int64
	for entry := range slices.Chunk(entries, entryBytes) {
		chunk := offset - offset%snapshot.ChunkSize
		if binary.NativeEndian.Uint64(entry)&present != 0 && !known[chunk] {
			known[chunk] = true
			w.hot = append(w.hot, chunk)
		}
		offset += pageBytes
	}
}
