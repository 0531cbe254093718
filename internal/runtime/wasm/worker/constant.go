package worker

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/runtime/wasm/rewrite"
)

// isConstant is the import go_constant. It reports whether a generator's seed is written
// in the program or its environment, so that every replica would draw the same numbers.
// A seed of 8 bytes is a number.
func (w *worker) isConstant(args []uint64) (int32, error) {
	seed, err := w.guest.bytes(args[0], args[1])
	if err != nil || !w.holdsSeed(bytes.Clone(seed)) {
		return 0, err
	}
	return 1, nil
}

func (w *worker) holdsSeed(seed []byte) bool {
	const (
		small        = 1 << 16
		mostSearches = 256 // each reads the whole module
	)
	var code []byte
	text := string(bytes.TrimRight(seed, "\x00"))
	if len(seed) == 8 {
		number := int64(littleEndian.Uint64(seed))
		if -small < number && number < small {
			return true
		}
		code, text = rewrite.Load(number), strconv.FormatInt(number, 10)
	} else if len(text) <= 2 {
		return true
	}
	if w.searches++; w.searches > mostSearches {
		return false
	}
	return code != nil && bytes.Contains(w.source, code) || bytes.Contains(w.source, []byte(text)) && len(text) > 8 ||
		slices.ContainsFunc(w.environ(), func(variable string) bool { return strings.HasSuffix(variable, "="+text) })
}

// isCommon is the import go_common. A cold start notes the digest of each seed that is not
// written in the program. A clone learns whether a second start had that seed too.
func (w *worker) isCommon(args []uint64) (int32, error) {
	const mostSeeds = 256
	digest := uint32(args[0])
	if w.source == nil {
		if slices.Contains(w.setup.State.Seeds, digest) {
			return 1, nil
		}
		return 0, nil
	}
	if len(w.seeds) < mostSeeds {
		w.seeds = append(w.seeds, digest)
	}
	if w.rehearses && len(w.seeds) >= len(w.setup.State.Seeds) {
		return 0, errRehearsed
	}
	return 0, nil
}

var errRehearsed = errors.New("the rehearsal is over")

// rehearse begins a second cold start, and returns the digests of its seeds. It has no effects:
// it ends at its first call, or when it has as many seeds as the first start had.
func (w *worker) rehearse(module []byte) ([]byte, error) {
	// A seed that comes from any part of the date or the time will differ.
	w.rehearses, w.clock.skipped = true, 402*24*time.Hour+7*time.Hour+13*time.Minute+17*time.Second
	_ = w.boot(module) // however it ends, the seeds until then count
	return json.Marshal(w.seeds)
}
