package worker

import (
	"bytes"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// rehearsalSkip makes a seed differ that comes from any part of the date or the time.
const rehearsalSkip = 402*24*time.Hour + 7*time.Hour + 13*time.Minute + 17*time.Second

// noteSeed is the import go_seed. It passes on the digest of a seed from before a snapshot, whose
// lowest bit is cleared if the seed is small. It returns 0 if there have been too many.
func (w *worker) noteSeed(args []uint64) (int32, error) {
	if w.seeds++; w.seeds > wire.MostSeeds {
		return 0, nil
	}
	if err := w.sendPayload(wire.Seed, wire.Blocking, littleEndian.AppendUint32(nil, uint32(args[0])), 0); err != nil {
		return 0, err
	}
	_, err := w.awaitBlocking()
	return 1, err
}

// isConstant is the import go_constant. A seed that fits in two bytes is taken to be the same
// on every replica, if no other start can tell.
func (w *worker) isConstant(args []uint64) (int32, error) {
	seed, err := w.guest.bytes(args[0], args[1])
	return truth(len(bytes.TrimRight(seed, "\x00")) <= 2), err
}

// isCommon is the import go_common. It reports whether other starts had a seed too.
func (w *worker) isCommon(args []uint64) (int32, error) {
	return truth(slices.Contains(w.setup.State.Seeds, uint32(args[0]))), nil
}

// isRehearsal is the import go_rehearsal.
func (w *worker) isRehearsal([]uint64) (int32, error) { return truth(w.setup.Rehearsal), nil }

func truth(is bool) int32 {
	if is {
		return 1
	}
	return 0
}
