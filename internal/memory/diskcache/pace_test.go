package diskcache

import (
	"testing"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

func TestACopyIsPacedByWhatCrossesTheLink(t *testing.T) {
	const unpacked = flushChunks * snapshot.ChunkSize
	for packed, want := range map[int]int{unpacked: 100, unpacked * 5 / 8: 160, unpacked / 100: 200} {
		if got := int(unpacked/flushTime(packed).Seconds()/1e6 + 0.5); got != want {
			t.Errorf("chunks that pack to %d of %d bytes are cached at %d MB/s, want %d", packed, unpacked, got, want)
		}
	}
}
