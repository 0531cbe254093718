package worker

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/internal/memory/image/private"
	"github.com/forktree/forktree/internal/runtime/wasm/rewrite"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// boot is a cold start. Before a snapshot, linear memory is a shared mapping of the
// memory file, so the capture is in the node's hands without being copied.
func (w *worker) boot(module []byte) (schedules []byte, err error) {
	if w.guest, err = w.instantiate(); err != nil {
		return nil, err
	}
	g := w.guest
	if w.memory != nil {
		if err := w.shareMemory(); err != nil {
			return nil, err
		}
	}
	var misplaced error
	err = rewrite.EachSegment(module, func(segment rewrite.Segment) {
		place, err := g.bytes(uint64(segment.Offset), uint64(len(segment.Bytes)))
		if copy(place, segment.Bytes); err != nil {
			misplaced = errors.New("a data segment lies outside the module's memory")
		}
	})
	if err := cmp.Or(err, misplaced); err != nil {
		return nil, err
	}
	discard(module)
	for _, name := range []string{rewrite.StartExport, initializeExport} {
		if _, err := w.callHook(name); err != nil {
			return nil, err
		}
	}
	w.serving = g.serve != nil
	return []byte{byte(truth(w.serving))}, w.runHook(startExport, millis(w.setup.RestLimit))
}

// discard gives the kernel back the whole pages of bytes that are no longer needed.
func discard(bytes []byte) {
	page := os.Getpagesize()
	skip := int(-uintptr(unsafe.Pointer(unsafe.SliceData(bytes))) % uintptr(page))
	if pages := (len(bytes) - skip) / page; pages > 0 {
		_ = unix.Madvise(bytes[skip:skip+pages*page], unix.MADV_DONTNEED) // they only take memory otherwise
	}
}

func millis(d time.Duration) int32 { return int32(min(d.Milliseconds(), math.MaxInt32)) }

// finish gives the guest its grace to end its work, and reports what was left.
func (w *worker) finish() (cutOff []byte, err error) {
	if err := w.conn.Send(wire.Finishing, nil); err != nil {
		return nil, err
	}
	const isLast = 1
	w.serving = false
	return w.callHook(finishExport, millis(w.setup.Grace), int32(isLast))
}

// shareMemory makes the memory file the guest's linear memory.
func (w *worker) shareMemory() error {
	g := w.guest
	g.shared = true
	// What lies past the current size stays out of bounds until the guest grows.
	_, err := unix.MmapPtr(int(w.memory.Fd()), 0, g.memory.Data(g.store), uintptr(w.setup.MemoryLimitBytes), unix.PROT_NONE, unix.MAP_SHARED|unix.MAP_FIXED)
	if err == nil {
		err = unix.Mprotect(g.view, unix.PROT_READ|unix.PROT_WRITE)
	}
	if err != nil {
		return fmt.Errorf("mapping linear memory: %w", err)
	}
	return nil
}

// capture happens between calls, when no guest state is on the native stack.
func (w *worker) capture() ([]byte, error) {
	g := w.guest
	w.serving = false
	if !w.refreshed {
		// Work that the sample left would otherwise be done by every clone.
		const isLast = 0
		if err := w.runHook(finishExport, millis(max(w.setup.Grace, hostcall.CatchUpLimit)), int32(isLast)); err != nil {
			return nil, err
		}
		if err := w.runHook(snapshotExport); err != nil {
			return nil, err
		}
	}
	warning, err := w.callHook(warnExport)
	if err != nil {
		return nil, err
	}
	globals, err := g.saveGlobals()
	if err != nil {
		return nil, err
	}
	return json.Marshal(wire.State{
		MemoryBytes: int64(g.memory.DataSize(g.store)),
		Globals:     globals,
		Monotonic:   w.clock.monotonic(),
		Wall:        w.clock.wall(),
		Schedules:   g.serve != nil,
		Warning:     string(warning),
	})
}

// restore starts a clone.
func (w *worker) restore(order []byte) (base []byte, err error) {
	var birth wire.Birth
	if err := json.Unmarshal(order, &birth); err != nil {
		return nil, err
	}
	g, err := w.instantiate()
	if err != nil {
		return nil, err
	}
	state := w.setup.State
	if err := g.growTo(state.MemoryBytes); err != nil {
		return nil, err
	}
	address := uintptr(g.memory.Data(g.store))
	if g.faults, err = private.Map(w.memory, address, state.MemoryBytes, birth.Guard); err != nil {
		return nil, err
	}
	base = binary.LittleEndian.AppendUint64(nil, uint64(address))
	if g.faults != nil {
		if err := w.conn.Send(wire.Faults, base, g.faults); err != nil {
			return nil, err
		}
	} else if birth.Trace {
		g.faults = private.MapPageByPage(address, state.MemoryBytes)
	}
	if err := g.restoreGlobals(state.Globals); err != nil {
		return nil, err
	}
	w.guest = g
	if err := w.prepareLegacy(); err != nil {
		return nil, err
	}
	if birth.NoHook {
		return base, nil
	}
	return base, w.beginServing(birth.Identity)
}

// runHooks takes a replica through the hooks of a snapshot and a clone.
func (w *worker) runHooks() error {
	if err := w.runHook(snapshotExport); err != nil {
		return err
	}
	return w.beginServing(w.setup.Replica)
}

func (w *worker) beginServing(identity string) error {
	w.input = []byte(identity)
	if _, err := w.callHook(cloneExport, int32(len(w.input))); err != nil {
		return err
	}
	w.serving = w.guest.serve != nil
	w.watchMemory()
	return nil
}
