package depot

import (
	"context"
	"slices"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// StoredCode returns the code of a snapshot on this node's disk that is wanted, or nil if none can be read.
func (d *Depot) StoredCode(ctx context.Context, wanted func(snapshot.Manifest) bool) []byte {
	for _, id := range slices.Concat(d.Verifying(), d.Stored()) {
		stored := d.copyOf(id)
		if stored == nil || ctx.Err() != nil {
			continue
		}
		var code []byte
		err := d.readCopy(ctx, stored, func(_ context.Context, file *watchedFile) (err error) {
			if wanted(file.Manifest()) {
				code, err = readCode(file)
			}
			return err
		})
		d.condemn(stored, err)
		if err == nil && code != nil {
			return code
		}
	}
	return nil
}

func readCode(file *watchedFile) ([]byte, error) {
	m := file.Manifest()
	code := make([]byte, m.CodeBytes)
	for i := range m.CodeChunks() {
		_, offset, _ := m.Extent(i)
		if err := file.WithChunk(i, func(c snapshot.Chunk) error { return c.CopyTo(code[offset:]) }); err != nil {
			return nil, err
		}
	}
	return code, nil
}
