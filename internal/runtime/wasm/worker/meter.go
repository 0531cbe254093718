package worker

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/wasm/wire"
	"github.com/forktree/forktree/internal/sys/statm"
)

// A meter says how much private memory an instance has. It asks the kernel, so
// garbage and copied pages both count, in any guest language.
type meter struct {
	gauge    statm.Gauge // opened before the sandbox closes
	baseline int64       // bytes that are not the guest's doing
	reserved int64       // what the node has been asked to set aside

	readAt   time.Duration // by the guest's clock
	readSize int64         // of linear memory then
}

func newMeter() (*meter, error) {
	gauge, err := statm.Open("self")
	return &meter{gauge: gauge}, err
}

// begin comes before there is a guest.
func (m *meter) begin(reserved int64) {
	const workerHeapBytes = 4 << 20 // the worker's own heap grows to this before Go collects it
	m.baseline, m.reserved = m.gauge.PrivateBytes()+workerHeapBytes, reserved
}

// watchMemory is for a guest that is about to serve. One that reaches its limit crashes, so it is to end in good order a little before.
func (w *worker) watchMemory() {
	g, limit := w.guest, w.setup.MemoryLimitBytes
	if w.setup.ReservedBytes == 0 {
		return
	}
	size := int64(g.memory.DataSize(g.store))
	if w.isLegacy() {
		g.fullSize = w.legacyFullSize(size)
	} else {
		g.fullSize = max(limit/10*9, (size+limit)/2)
	}
}

// reportMemory tells the node of a guest that has outgrown what is set aside for it, or is nearly at its limit.
func (w *worker) reportMemory() error {
	const leastStep = 4 << 20
	const period = 5 * time.Millisecond // in which a guest can copy about that much
	g, m := w.guest, w.meter
	if g.fullSize == 0 {
		return nil
	}
	size, now := int64(g.memory.DataSize(g.store)), w.clock.monotonic()
	if size > g.fullSize {
		if w.isLegacy() {
			return w.retire("its revision's SDK leaves garbage uncollected; deploy the function again")
		}
		return w.retire("its memory is nearly at memory_limit_mb")
	}
	if size == m.readSize && now-m.readAt < period {
		return nil
	}
	m.readSize, m.readAt = size, now
	used := m.gauge.PrivateBytes() - m.baseline
	if used <= m.reserved {
		return nil
	}
	m.reserved = used + max(used/8, leastStep)
	return w.traffic.SendNumbered(wire.Grown, uint64(m.reserved))
}

// retire asks the node, once, to replace an instance that serves.
func (w *worker) retire(why string) error {
	if w.guest.fullSize == 0 {
		return nil
	}
	w.guest.fullSize = 0
	return w.traffic.Send(wire.Retire, []byte(why))
}

// release is an import that takes the address and size of memory whose content no longer matters.
// It will read as zeros, or as in the snapshot.
func (w *worker) release(args []uint64) (int32, error) {
	g, page := w.guest, uint64(os.Getpagesize())
	if _, err := g.bytes(args[0], args[1]); err != nil || g.shared {
		return 0, err
	}
	from, to := (args[0]+page-1)/page*page, (args[0]+args[1])/page*page
	if from < to {
		_ = unix.Madvise(g.view[from:to], unix.MADV_DONTNEED) // or else the meter goes on counting it
	}
	return 0, nil
}
