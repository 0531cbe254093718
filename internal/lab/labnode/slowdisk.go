package labnode

import (
	"context"
	"io"

	"golang.org/x/time/rate"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// diskBurst is how far reads may get ahead of their rate, in seconds. It makes up for sleeps that end late.
const diskBurst = 0.005

// holdReads returns a hook that holds all the reads that it wraps to one rate together, as a disk of the node's own would.
func holdReads(bytesPerSecond float64) func(io.ReaderAt) io.ReaderAt {
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), max(int(bytesPerSecond*diskBurst), 2*snapshot.ChunkSize))
	return func(file io.ReaderAt) io.ReaderAt { return heldFile{file, limiter} }
}

type heldFile struct {
	file    io.ReaderAt
	limiter *rate.Limiter
}

func (h heldFile) ReadAt(p []byte, offset int64) (int, error) {
	if err := h.limiter.WaitN(context.Background(), len(p)); err != nil {
		return 0, err
	}
	return h.file.ReadAt(p, offset)
}
