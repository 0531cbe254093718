package worker

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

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
