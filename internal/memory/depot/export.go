package depot

import (
	"context"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/cores"
)

// Export gives add every chunk of a snapshot, verified, from several goroutines and perhaps twice. The chunks come
// from the node's stored copy or image as far as those go, then from the given nodes, and then from any holder.
func (d *Depot) Export(ctx context.Context, m snapshot.Manifest, from []string, add func(snapshot.Chunk) error) error {
	defer cores.Hold()()
	sink := &tally{add: add, have: snapshot.NewBitmap(m.Chunks())}
	if c := d.copyOf(m.ID()); c != nil {
		d.exportCopy(ctx, c, sink)
	}
	if sink.Bitmap().Count() < m.Chunks() {
		if err := d.copyOwnImage(ctx, m, sink); err != nil {
			return err
		}
	}
	for { // a sink that stalls makes a fetch give up on sound parents
		had := sink.Bitmap().Count()
		if err := d.fetchRest(ctx, m, from, sink); err == nil || sink.Bitmap().Count() == had {
			return err
		}
	}
}

// exportCopy stops at the first error. The next source meets it again, if it is the sink's.
func (d *Depot) exportCopy(ctx context.Context, c *storedCopy, sink *tally) {
	file, err := d.openCopy(c)
	if err != nil {
		return
	}
	defer file.Close()
	file.Uncache()
	for _, i := range file.Order() {
		if err := file.WithChunk(i, sink.Add); err != nil || ctx.Err() != nil {
			d.condemn(c, err)
			return
		}
	}
}

// Import makes a stored copy of the sealed chunks that fill puts. If there is a good copy, fill is not called.
func (d *Depot) Import(ctx context.Context, m snapshot.Manifest, fill func(put func(sealed []byte) (whole bool, err error)) error) error {
	defer cores.Hold()()
	return d.write(ctx, m, nil, func(_ context.Context, w *snapshot.Writer) error {
		return fill(func(sealed []byte) (bool, error) {
			err := w.Put(sealed)
			return w.Whole(), err
		})
	})
}
