package worker

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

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
	list := &params
	for _, letter := range signature {
		switch letter {
		case ':':
			list = &results
		case 'i':
			*list = append(*list, wasmtime.NewValType(wasmtime.KindI32))
		case 'I':
			*list = append(*list, wasmtime.NewValType(wasmtime.KindI64))
		}
	}
	// Host functions never nest, so these are reused.
	args, returned := make([]uint64, len(params)), make([]wasmtime.Val, len(results))
	return w.linker.FuncNew(module, name, wasmtime.NewFuncType(params, results),
		func(_ *wasmtime.Caller, values []wasmtime.Val) ([]wasmtime.Val, *wasmtime.Trap) {
			for i, value := range values {
				if value.Kind() == wasmtime.KindI64 {
					args[i] = uint64(value.I64())
				} else {
					args[i] = uint64(uint32(value.I32()))
				}
			}
			result, err := f(args)
			if err != nil {
				return nil, wasmtime.NewTrap(err.Error())
			}
			if len(returned) > 0 {
				returned[0] = wasmtime.ValI32(result)
			}
			return returned, nil
		})
}

func (w *worker) defineHost() error {
	return errors.Join(
		w.define(hostModule, "take", "i", w.take),
		w.define(hostModule, "respond", "ii", w.respond),
		w.define(hostModule, "fetch", "iii:i", w.asker(wire.Fetch)),
		w.define(hostModule, "sql", "iii:i", w.asker(wire.SQL)),
		w.define(hostModule, "secret", "ii:i", w.asker(wire.Secret)),
	)
}

func (w *worker) take(args []uint64) (int32, error) {
	place, err := w.guest.bytes(args[0], uint64(len(w.input)))
	copy(place, w.input)
	w.input = nil
	return 0, err
}

func (w *worker) respond(args []uint64) (int32, error) {
	if args[1] > uint64(w.setup.MaxMessageBytes) {
		return 0, fmt.Errorf("a response of %d bytes is too long; raise max_body_kb in the manifest", args[1])
	}
	response, err := w.guest.bytes(args[0], args[1])
	w.response = append(w.response[:0], response...)
	return 0, err
}

func (w *worker) asker(question wire.Kind) hostFunc {
	return func(args []uint64) (int32, error) { return w.ask(question, args) }
}

// ask sends the node the bytes that args name, after the timeout if there is
// one. It returns the length of the answer, or minus the length of an error.
func (w *worker) ask(question wire.Kind, args []uint64) (int32, error) {
	if args[1] > uint64(w.setup.MaxMessageBytes) {
		w.input = []byte("the request is too long; raise max_body_kb in the manifest")
		return -int32(len(w.input)), nil
	}
	request, err := w.guest.bytes(args[0], args[1])
	if err != nil {
		return 0, err
	}
	var timeout []byte
	if len(args) > 2 {
		timeout = binary.LittleEndian.AppendUint32(nil, uint32(args[2]))
	}
	if err := w.conn.Send(question, append(timeout, request...)); err != nil {
		return 0, err
	}
	var kind wire.Kind
	if kind, w.input, err = w.conn.Receive(math.MaxInt32); kind != wire.Answer {
		return -int32(len(w.input)), err
	}
	return int32(len(w.input)), err
}
