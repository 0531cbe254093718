package worker

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/bytecodealliance/wasmtime-go/v48"

	"github.com/forktree/forktree/internal/runtime/wasm/rewrite"
)

// What a guest exports; docs/guest-interface.md says what each is for.
const (
	memoryExport     = "memory"
	initializeExport = "_initialize"
	snapshotExport   = "forktree_snapshot"
	warnExport       = "forktree_warn"
	cloneExport      = "forktree_clone"
	handleExport     = "forktree_handle"

	// A guest with a scheduler of its own has these in place of handleExport.
	startExport  = "forktree_start"
	serveExport  = "forktree_serve"
	finishExport = "forktree_finish"
	restExport   = "forktree_rest"
	asideExport  = "forktree_sets_aside"
)

const (
	wasmPageBytes = 64 << 10

	// Tables lie outside linear memory. Together they may take one part in tableShare
	// of its limit again. Compilers emit one, with an element for each function.
	maxTables, tableShare = 4, 8
	maxTableElements      = 1 << 20
	tableElementBytes     = 8
)

// A guest is one wasmtime instance. Its linear memory never moves: wasmtime
// reserves all 4 GiB of addresses, and growing only changes their protection.
type guest struct {
	store     *wasmtime.Store
	instance  *wasmtime.Instance
	memory    *wasmtime.Memory
	handle    *wasmtime.Func
	serve     *wasmtime.Func
	view      []byte // the memory, at the size it had when last asked
	fullSize  int64  // the size of memory at which it asks to be replaced; 0 before it serves, and once it has asked
	shared    bool   // its memory is the file that will be the snapshot
	setsAside bool   // it has asideExport

	// faults is the userfaultfd of a lazy or traced clone. It must outlive the mapping:
	// once no process holds it, missing pages read as zeros.
	faults *os.File
}

func (w *worker) imports(name string) bool {
	return slices.ContainsFunc(w.module.Imports(), func(wanted *wasmtime.ImportType) bool {
		return wanted.Module() == hostModule && wanted.Name() != nil && *wanted.Name() == name
	})
}

func (w *worker) instantiate() (*guest, error) {
	store := wasmtime.NewStore(w.engine)
	store.Limiter(w.setup.MemoryLimitBytes, min(maxTableElements, w.setup.MemoryLimitBytes/tableShare/maxTables/tableElementBytes), 1, maxTables, 1)
	instance, err := w.linker.Instantiate(store, w.module)
	if err != nil && w.imports("sql") {
		return nil, errors.New("the module imports forktree.sql, as the SDK of 0.1 did, and nodes no longer have it; " +
			"run `forktree new --update-sdk FOLDER`, or update the SDK in go.mod, and deploy again")
	} else if err != nil {
		return nil, fmt.Errorf("the module does not fit memory_limit_mb or docs/guest-interface.md: %w", err)
	}
	g := &guest{
		store:     store,
		instance:  instance,
		memory:    instance.GetExport(store, memoryExport).Memory(),
		handle:    instance.GetFunc(store, handleExport),
		serve:     instance.GetFunc(store, serveExport),
		setsAside: instance.GetFunc(store, asideExport) != nil,
	}
	g.view = g.memory.UnsafeData(store)
	return g, nil
}

// growTo gives a new guest as much memory as its snapshot has. It touches none of it.
func (g *guest) growTo(size int64) error {
	if _, err := g.memory.Grow(g.store, uint64(size-int64(len(g.view)))/wasmPageBytes); err != nil {
		return fmt.Errorf("the snapshot does not fit memory_limit_mb: %w", err)
	}
	g.view = g.memory.UnsafeData(g.store)
	return nil
}

// call runs one of the guest's exports.
func (w *worker) call(f *wasmtime.Func, args ...any) error {
	_, err := w.callForResult(f, args...)
	return err
}

func (w *worker) callForResult(f *wasmtime.Func, args ...any) (any, error) {
	w.preempter.enter()
	result, err := f.Call(w.guest.store, args...)
	w.preempter.leave()
	if err != nil {
		// The cause comes last, after a backtrace of bare function numbers.
		text := strings.TrimSpace(strings.TrimRight(err.Error(), "\x00"))
		return nil, errors.New(strings.TrimSpace(text[strings.LastIndexByte(text, '\n')+1:]))
	}
	return result, nil
}

// callHook runs an export that the guest may lack. What the guest responds with
// meanwhile is the result.
func (w *worker) callHook(name string, args ...any) (result []byte, err error) {
	w.response = w.response[:0]
	if f := w.guest.instance.GetFunc(w.guest.store, name); f != nil {
		err = w.call(f, args...)
	}
	return w.response, err
}

// runHook is callHook for an export whose result, if any, is why it failed.
func (w *worker) runHook(name string, args ...any) error {
	why, err := w.callHook(name, args...)
	if err == nil && len(why) > 0 {
		err = errors.New(string(why))
	}
	return err
}

// bytes returns part of linear memory. It must never be passed to a system
// call, which would fail on a page that has not arrived instead of waiting.
func (g *guest) bytes(offset, size uint64) ([]byte, error) {
	if offset+size > uint64(len(g.view)) {
		if g.view = g.memory.UnsafeData(g.store); offset+size > uint64(len(g.view)) {
			return nil, errors.New("the function passed an address outside its memory")
		}
	}
	return g.view[offset : offset+size], nil
}

func (g *guest) mutableGlobals() []*wasmtime.Global {
	var globals []*wasmtime.Global
	for i := 0; ; i++ {
		exported := g.instance.GetExport(g.store, rewrite.GlobalExport(i))
		if exported == nil {
			return globals
		}
		if global := exported.Global(); global.Type(g.store).Mutable() {
			globals = append(globals, global)
		}
	}
}

func (g *guest) saveGlobals() ([]uint64, error) {
	var saved []uint64
	for _, global := range g.mutableGlobals() {
		switch value := global.Get(g.store); value.Kind() {
		case wasmtime.KindI32:
			saved = append(saved, uint64(value.I32()))
		case wasmtime.KindI64:
			saved = append(saved, uint64(value.I64()))
		case wasmtime.KindF32:
			saved = append(saved, uint64(math.Float32bits(value.F32())))
		case wasmtime.KindF64:
			saved = append(saved, math.Float64bits(value.F64()))
		default:
			return nil, errors.New("a mutable global is not a number, so no snapshot can hold it; keep such state in memory")
		}
	}
	return saved, nil
}

func (g *guest) restoreGlobals(saved []uint64) error {
	globals := g.mutableGlobals()
	if len(globals) != len(saved) {
		return fmt.Errorf("the snapshot has %d globals and its code %d", len(saved), len(globals))
	}
	for i, global := range globals {
		value := wasmtime.ValI64(int64(saved[i]))
		switch global.Get(g.store).Kind() {
		case wasmtime.KindI32:
			value = wasmtime.ValI32(int32(saved[i]))
		case wasmtime.KindF32:
			value = wasmtime.ValF32(math.Float32frombits(uint32(saved[i])))
		case wasmtime.KindF64:
			value = wasmtime.ValF64(math.Float64frombits(saved[i]))
		}
		if err := global.Set(g.store, value); err != nil {
			return err
		}
	}
	return nil
}
