package image

import (
	"context"
	"errors"
	"io"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/poll"
)

// Unpacked lends all the bytes of a whole image. They stay mapped until release is called.
func (img *Image) Unpacked() (_ *snapshot.Unpacked, release func(), _ error) {
	if !poll.Closed(img.whole) {
		return nil, nil, errors.New("the image is not whole")
	}
	if err := img.hold(); err != nil {
		return nil, nil, err
	}
	m := img.manifest
	return &snapshot.Unpacked{
		Manifest: m, Code: img.code.mem[:m.CodeBytes], Memory: img.memory.mem[:m.MemoryBytes], Seals: img.seals,
	}, img.release, nil
}

// Readers returns readers of the code and of the memory, which wait for chunks that have not come.
func (img *Image) Readers(ctx context.Context) (code, memory *io.SectionReader) {
	m := img.manifest
	return io.NewSectionReader(reader{ctx, img, 0}, 0, m.CodeBytes), io.NewSectionReader(reader{ctx, img, m.CodeChunks()}, 0, m.MemoryBytes)
}

type reader struct {
	ctx   context.Context
	img   *Image
	first int // the chunk at offset 0
}

func (r reader) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		at := offset + int64(n)
		i := r.first + int(at/snapshot.ChunkSize)
		if err := r.img.await(r.ctx, i); err != nil {
			return n, err
		}
		if err := r.img.hold(); err != nil {
			return n, err
		}
		region, start, size := r.img.locate(i)
		n += copy(p[n:], region.mem[at:start+int64(size)])
		r.img.release()
	}
	return n, nil
}
