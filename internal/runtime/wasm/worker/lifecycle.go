package worker

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/internal/image"
	"github.com/forktree/forktree/internal/runtime/wasm/rewrite"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// boot is a cold start. Linear memory is a shared mapping of the memory file,
// so the capture is in the node's hands without being copied.
func (w *worker) boot(module []byte) (err error) {
	_, data, err := rewrite.Module(module)
	if err != nil {
		return err
	}
	if w.guest, err = w.instantiate(); err != nil {
		return err
	}
	g := w.guest
	if err := w.shareMemory(); err != nil {
		return err
	}
	for _, segment := range data {
		place, err := g.bytes(uint64(segment.Offset), uint64(len(segment.Bytes)))
		if err != nil {
			return errors.New("a data segment lies outside the module's memory")
		}
		copy(place, segment.Bytes)
	}
	for _, name := range []string{rewrite.StartExport, initializeExport} {
		if _, err := w.callHook(name); err != nil {
			return err
		}
	}
	w.serving = g.serve != nil
	return w.runHook(startExport, millis(w.setup.RestLimit))
}

func millis(d time.Duration) int32 { return int32(min(d.Milliseconds(), math.MaxInt32)) }

// finish gives the guest its grace to end its work, and reports what was left.
func (w *worker) finish() (cutOff []byte, err error) {
	isLast := 1
	if w.isOutOfRoom() {
		isLast = hostcall.WornOut
	}
	w.serving, w.requestOpen, w.unannounced = false, false, true
	w.graceEnds, w.quickWaits = w.clock.monotonic()+w.setup.Grace, 0
	defer func() { w.graceEnds, w.clock.hurried = 0, 0 }()
	return w.callHook(finishExport, millis(w.setup.Grace), int32(isLast))
}

// sayWhatIsKept takes the export's result, since to respond would answer the open request.
func (w *worker) sayWhatIsKept() error {
	report := wire.KeepsNothing
	if f := w.guest.instance.GetFunc(w.guest.store, keepsExport); f != nil {
		if keeps, err := w.callForResult(f); err != nil {
			return err
		} else if keeps == int32(1) {
			report = wire.KeepsWork
		}
	}
	return w.conn.Send(report, nil)
}

// shareMemory makes the memory file the guest's linear memory.
func (w *worker) shareMemory() error {
	g := w.guest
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
	if w.serving = false; !w.refreshed {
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

// restore starts a life. A rebirth makes a new instance rather than rewinding
// the old one, because linear memory cannot shrink.
func (w *worker) restore(order []byte) (base []byte, err error) {
	var life wire.Life
	if err := json.Unmarshal(order, &life); err != nil {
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
	if g.faults, err = image.MapPrivate(w.memory, address, state.MemoryBytes, life.Guard); err != nil {
		return nil, err
	}
	base = binary.LittleEndian.AppendUint64(nil, uint64(address))
	if g.faults != nil {
		if err := w.conn.Send(wire.Faults, base, g.faults); err != nil {
			return nil, err
		}
	} else if life.Trace {
		g.faults = image.MapPageByPage(address, state.MemoryBytes)
	}
	if err := g.restoreGlobals(state.Globals); err != nil {
		return nil, err
	}
	old := w.guest
	w.guest, w.skip, w.clock.skipped = g, life.Skip, life.Skip
	w.clock.dateStands = life.DateStands
	w.preempter.disallow()
	w.serving, w.unannounced, w.saidWorn = false, false, false
	before := w.meter.beforeBirth()
	if err := w.tellOfLoops(); err != nil {
		return nil, err
	}
	room := min(w.setup.DirtyBudgetBytes, (w.setup.MemoryLimitBytes-state.MemoryBytes)/2)
	if _, err := w.callHook(budgetExport, int32(room>>10)); err != nil {
		return nil, err
	}
	w.input = []byte(life.Identity)
	if _, err := w.callHook(cloneExport, int32(len(w.input))); err != nil {
		return nil, err
	}
	// The other half is for the last request, and for the work that the life then finishes.
	g.wornSize = (int64(g.memory.DataSize(g.store)) + w.setup.MemoryLimitBytes) / 2
	w.meter.afterBirth(before, w.setup.DirtyBudgetBytes)
	if w.serving = g.serve != nil; old != nil {
		w.meter.suspendDuring(old.discard)
	}
	return base, nil
}

// tellOfLoops has a trial clone survey its loops, and tells any other life what that found.
func (w *worker) tellOfLoops() (err error) {
	if w.input = w.setup.State.Loops; w.skip > 0 {
		_, err = w.callHook(surveyExport)
	} else if len(w.input) > 0 {
		_, err = w.callHook(loopsExport, int32(len(w.input)))
	}
	return err
}

// skipAgain is for a trial clone, whose calls are held back. The odd part shows which
// timers follow the time of day.
func (w *worker) skipAgain(step []byte) error {
	if len(step) == 8 {
		w.clock.skipped += time.Duration(littleEndian.Uint64(step))
	} else {
		w.clock.skipped += w.skip + rand.N(24*time.Hour)
	}
	w.serving, w.input = false, nil
	_, err := w.callHook(cloneExport, int32(0))
	return err
}
