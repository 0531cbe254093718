package worker

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// reclaim lets a worn life go on if most of what wore it out was garbage.
func (w *worker) reclaim() error {
	g, report := w.guest, wire.DoneAndWorn
	if !w.worn && !w.saidWorn { // a request has come between the notice and this order, and seen to it
		report = wire.Done
	} else if f := g.instance.GetFunc(g.store, reclaimExport); f != nil && !g.retired && !g.isOutgrown() {
		tried, err := w.callForResult(f)
		if err != nil {
			return err
		}
		if tried == int32(1) && !w.isWorn() && w.meter.hasRoom() {
			report, w.worn, w.saidWorn = wire.Done, false, false
		}
	}
	return w.conn.Send(report, nil)
}

// release is an import that takes the address and size of memory whose content no longer matters.
// It will read as zeros, or as in the snapshot. Only a clone that has been born gives any back.
func (w *worker) release(args []uint64) (int32, error) {
	g, page := w.guest, uint64(os.Getpagesize())
	if _, err := g.bytes(args[0], args[1]); err != nil || g.wornSize == 0 {
		return 0, err
	}
	from, to := (args[0]+page-1)/page*page, (args[0]+args[1])/page*page
	if from < to {
		_ = unix.Madvise(g.view[from:to], unix.MADV_DONTNEED) // or else the meter goes on counting it
	}
	return 0, nil
}
