package link

import "github.com/forktree/forktree/internal/memory/snapshot"

// A ChunkLender is Stock.WithChunk for a snapshot of which it has every chunk.
type ChunkLender func(i int, use func(seal, payload []byte) error) error

// FromLender serves a whole snapshot that is neither an image nor a file yet.
func FromLender(m snapshot.Manifest, lend ChunkLender) Stock {
	return lentStock{manifest: m, lend: lend}
}

type lentStock struct {
	fileStock // for what is true of any whole snapshot
	manifest  snapshot.Manifest
	lend      ChunkLender
}

func (s lentStock) Manifest() snapshot.Manifest { return s.manifest }

func (s lentStock) WithChunk(i int, use func(seal, payload []byte) error) error {
	return s.lend(i, use)
}

func (s lentStock) Bitmap() snapshot.Bitmap {
	all := snapshot.NewBitmap(s.manifest.Chunks())
	for i := range s.manifest.Chunks() {
		all.Set(i)
	}
	return all
}
