package worker

import (
	"cmp"
	"errors"
	"math"
	"strings"

	"github.com/bytecodealliance/wasmtime-go/v48"

	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// hostModule holds the functions that forktree adds to WASI.
const hostModule = "forktree"

// A hostFunc gets its arguments as unsigned numbers. An error is a trap.
type hostFunc func(args []uint64) (int32, error)

// define links f. A signature such as "iIi:i" lists the parameters, then the
// result if there is one, with i for i32 and I for i64.
func (w *worker) define(module, name, signature string, f hostFunc) error {
	var params, results []*wasmtime.ValType
	raw := rawImport{run: f}
	letters, _, hasResult := strings.Cut(signature, ":")
	for _, letter := range letters {
		kind, mask := wasmtime.KindI32, uint64(math.MaxUint32)
		if letter == 'I' {
			kind, mask = wasmtime.KindI64, math.MaxUint64
		}
		params, raw.masks = append(params, wasmtime.NewValType(kind)), append(raw.masks, mask)
	}
	if hasResult {
		results, raw.hasResult = append(results, wasmtime.NewValType(wasmtime.KindI32)), true
	}
	return defineRaw(w.linker, module, name, wasmtime.NewFuncType(params, results), raw)
}

func (w *worker) defineHost() error {
	return errors.Join(
		w.define(hostModule, "take", "i", w.take),
		w.define(hostModule, "respond", "ii", w.respond),
		w.define(hostModule, "answer", "iii", w.answer),
		w.define(hostModule, "lanes", ":i", func([]uint64) (int32, error) { return int32(len(w.lanes)), nil }),
		w.define(hostModule, "wait", "Ii", w.wait),
		w.define(hostModule, "call", "iiiii", w.startCall),
		w.define(hostModule, "cancel", "i", w.cancelCall),
		w.define(hostModule, "give_back", "i", w.giveBack),
		w.define(hostModule, "retire", "", func([]uint64) (int32, error) { return 0, w.retire("it asked for that") }),
		w.defineCollector(),
		w.define(hostModule, "release", "ii", w.release),
		w.define(hostModule, "replica", ":i", w.replica),
		w.define(hostModule, "go_preempt", "i", w.allowPreemption),
		w.define(hostModule, "fetch", "iii:i", w.blockingCall(wire.HTTP)),
		w.define(hostModule, "secret", "ii:i", w.blockingCall(wire.Secret)),
	)
}

// replica is an import that announces a replica's identity, which is empty in any other guest.
func (w *worker) replica([]uint64) (int32, error) {
	w.input = []byte(w.setup.Replica)
	return int32(len(w.input)), nil
}

func truth(is bool) int32 {
	if is {
		return 1
	}
	return 0
}

func (w *worker) take(args []uint64) (int32, error) {
	place, err := w.guest.bytes(args[0], uint64(len(w.input)))
	copy(place, w.input)
	w.input = nil
	return 0, err
}

// respond sends the first lane's answer at once if the guest has a scheduler,
// since that guest may go on working.
func (w *worker) respond(args []uint64) (int32, error) {
	if w.serving && w.open > 0 {
		return w.answer([]uint64{0, args[0], args[1]})
	}
	response, err := w.guest.bytes(args[0], args[1])
	if err = cmp.Or(err, w.checkLength(response)); err != nil {
		return 0, err
	}
	w.response = append(w.response[:0], response...)
	return 0, nil
}
