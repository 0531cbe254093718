package worker

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"github.com/bytecodealliance/wasmtime-go/v48"
	"golang.org/x/sys/unix"
)

// This is the part of WASI preview 1 that keeps no state outside the guest:
// clocks, sleep, randomness, the environment and a log. wasmtime's own WASI
// hands guest memory to system calls, and restarts the clock in every clone.
const wasiModule = "wasi_snapshot_preview1"

// WASI's numbers.
const (
	errnoBadFile      = 8
	errnoInvalid      = 28
	errnoNotSupported = 52

	clockWall       = 0
	characterDevice = 2

	iovecBytes        = 8
	fdstatBytes       = 24
	subscriptionBytes = 48
	eventBytes        = 32
)

var littleEndian = binary.LittleEndian

type wasiFunc struct {
	signature string
	run       hostFunc
}

func (w *worker) wasiFuncs() map[string]wasiFunc {
	returning := func(errno int32) hostFunc { return func([]uint64) (int32, error) { return errno, nil } }
	args := func() []string { return []string{w.setup.Name} }
	return map[string]wasiFunc{
		"args_sizes_get":    {"ii:i", w.stringSizes(args)},
		"args_get":          {"ii:i", w.stringList(args)},
		"environ_sizes_get": {"ii:i", w.stringSizes(w.environ)},
		"environ_get":       {"ii:i", w.stringList(w.environ)},
		"clock_time_get":    {"iIi:i", w.clockTime},
		"clock_res_get":     {"ii:i", func(args []uint64) (int32, error) { return 0, w.put64(args[1], 1) }},
		"poll_oneoff":       {"iiii:i", w.poll},
		"random_get":        {"ii:i", w.random},
		"fd_write":          {"iiii:i", w.write},
		"fd_fdstat_get":     {"ii:i", w.fdstat},
		"fd_prestat_get":    {"ii:i", returning(errnoBadFile)}, // no folders are open
		"sched_yield":       {":i", returning(0)},
		"proc_exit": {"i", func(args []uint64) (int32, error) {
			return 0, fmt.Errorf("the function exited with status %d", args[0])
		}},
	}
}

func (w *worker) defineWASI() error {
	for name, f := range w.wasiFuncs() {
		if err := w.define(wasiModule, name, f.signature, f.run); err != nil {
			return err
		}
	}
	return nil
}

// refuseOtherWASI links the module's other WASI imports to "not supported".
func (w *worker) refuseOtherWASI() error {
	defined := w.wasiFuncs()
	for _, imported := range w.module.Imports() {
		name := *imported.Name()
		if _, ok := defined[name]; ok || imported.Module() != wasiModule {
			continue
		}
		defined[name] = wasiFunc{} // a module may import a name twice
		err := w.linker.FuncNew(wasiModule, name, imported.Type().FuncType(),
			func(*wasmtime.Caller, []wasmtime.Val) ([]wasmtime.Val, *wasmtime.Trap) {
				return []wasmtime.Val{wasmtime.ValI32(errnoNotSupported)}, nil
			})
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) put(offset uint64, data []byte) error {
	place, err := w.guest.bytes(offset, uint64(len(data)))
	copy(place, data)
	return err
}

func (w *worker) put32(offset, value uint64) error {
	return w.put(offset, littleEndian.AppendUint32(make([]byte, 0, 4), uint32(value)))
}

func (w *worker) put64(offset, value uint64) error {
	return w.put(offset, littleEndian.AppendUint64(make([]byte, 0, 8), value))
}

func (w *worker) environ() []string {
	var list []string
	for _, name := range slices.Sorted(maps.Keys(w.setup.Env)) {
		list = append(list, name+"="+w.setup.Env[name])
	}
	return list
}

func (w *worker) stringSizes(list func() []string) hostFunc {
	return func(args []uint64) (int32, error) {
		var count, size uint64
		for _, s := range list() {
			count, size = count+1, size+uint64(len(s))+1
		}
		return 0, errors.Join(w.put32(args[0], count), w.put32(args[1], size))
	}
}

func (w *worker) stringList(list func() []string) hostFunc {
	return func(args []uint64) (int32, error) {
		pointer, text := args[0], args[1]
		for _, s := range list() {
			if err := errors.Join(w.put32(pointer, text), w.put(text, append([]byte(s), 0))); err != nil {
				return 0, err
			}
			pointer, text = pointer+4, text+uint64(len(s))+1
		}
		return 0, nil
	}
}

func (w *worker) now(clockID uint64) time.Duration {
	if clockID == clockWall {
		return w.clock.wall()
	}
	return w.clock.monotonic()
}

func (w *worker) clockTime(args []uint64) (int32, error) {
	return 0, w.put64(args[2], uint64(w.now(args[0])))
}

// poll sleeps until the earliest of the subscriptions, which must all be clocks.
func (w *worker) poll(args []uint64) (int32, error) {
	subscriptions, err := w.guest.bytes(args[0], args[2]*subscriptionBytes)
	if err != nil || len(subscriptions) == 0 {
		return errnoInvalid, err
	}
	var event [eventBytes]byte // the subscription's own eight bytes, then zeros: a clock, no error
	shortest := time.Duration(math.MaxInt64)
	for s := range slices.Chunk(subscriptions, subscriptionBytes) {
		isClock, clockID, absolute := s[8] == 0, littleEndian.Uint32(s[16:]), s[40]&1 != 0
		if !isClock {
			return errnoNotSupported, nil
		}
		wait := time.Duration(min(littleEndian.Uint64(s[24:]), math.MaxInt64))
		if absolute {
			wait -= w.now(uint64(clockID))
		}
		if wait <= shortest {
			shortest = wait
			copy(event[:8], s)
		}
	}
	// time.Sleep would round to a millisecond and change threads.
	for left := unix.NsecToTimespec(int64(shortest)); shortest > 0 && unix.Nanosleep(&left, &left) == unix.EINTR; {
	}
	return 0, errors.Join(w.put(args[1], event[:]), w.put32(args[3], 1))
}

func (w *worker) random(args []uint64) (int32, error) {
	place, err := w.guest.bytes(args[0], args[1])
	var fresh [256]byte
	for part := range slices.Chunk(place, len(fresh)) {
		// So few bytes always come whole. Importing crypto/rand would delay every worker's start.
		if _, err := unix.Getrandom(fresh[:len(part)], 0); err != nil {
			return 0, err
		}
		copy(part, fresh[:])
	}
	return 0, err
}

// write passes standard output and standard error to the node's log.
func (w *worker) write(args []uint64) (int32, error) {
	const maxWrite = 64 << 10 // the guest repeats a short write
	if fd := args[0]; fd != 1 && fd != 2 {
		return errnoBadFile, nil
	}
	vectors, err := w.guest.bytes(args[1], args[2]*iovecBytes)
	if err != nil {
		return 0, err
	}
	var text []byte
	for vector := range slices.Chunk(vectors, iovecBytes) {
		part, err := w.guest.bytes(uint64(littleEndian.Uint32(vector)), uint64(littleEndian.Uint32(vector[4:])))
		if err != nil {
			return 0, err
		}
		text = append(text, part[:min(len(part), maxWrite-len(text))]...)
	}
	_, _ = os.Stderr.Write(text) // a lost log line must not fail a request
	return 0, w.put32(args[3], uint64(len(text)))
}

func (w *worker) fdstat(args []uint64) (int32, error) {
	if args[0] > 2 {
		return errnoBadFile, nil
	}
	return 0, w.put(args[1], (&[fdstatBytes]byte{characterDevice})[:])
}
