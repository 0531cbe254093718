package process

import (
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// arrivalsPeriod is how often a lazy clone is given what has come of the working set.
const arrivalsPeriod = 25 * time.Millisecond

// followArrivals spares a lazy clone a fault for each chunk that is already here. On busy cores one takes
// two waits for a core, where filling it unasked takes microseconds. It returns once the image is whole, and the pager fills the rest.
func (in *instance) followArrivals(img *image.Image) {
	m := img.Manifest()
	given, first := snapshot.NewBitmap(m.Chunks()), m.CodeChunks()
	for ticks := time.Tick(arrivalsPeriod); ; {
		due, _ := img.WorkingSet()
		for i, have := range img.Bitmap() {
			due[i] &= have &^ given[i]
		}
		if given.Add(due, m.Chunks()) {
			if err := in.pages.Fill(func(chunk int) bool { return due.Has(first + chunk) }); err != nil {
				in.cell.Kill(fmt.Errorf("its pages cannot be had: %w", err))
				return
			}
		}
		select {
		case <-ticks:
		case <-img.Whole():
			return
		case <-in.gone:
			return
		}
	}
}
