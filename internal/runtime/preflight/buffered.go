package preflight

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/manifest"
)

// leastIDLength is more than a date, or a time in nanoseconds, has.
const leastIDLength = 20

// bodyIDs returns what looks like ids in the bodies of plain HTTP calls. Headers and
// URLs are left out, since credentials repeat there.
func bodyIDs(fn manifest.Function, calls []Call) (ids []word) {
	for _, call := range calls {
		for _, w := range (exchange{calls: []Call{call}}).words() {
			if (w.kind == "field" || w.kind == "" && w.name == "body") && !excused(fn, w.field) &&
				len(w.text) >= leastIDLength && strings.ContainsAny(w.text, "0123456789") && randomBits([]string{w.text}) >= leastBits {
				ids = append(ids, w)
			}
		}
	}
	return ids
}

// CheckBuffered refuses a snapshot whose clones each send an id that it had buffered.
// first is what a clone sent with no request open, and again gives the same for another.
// A constant is a value that the function came with, such as a key.
func CheckBuffered(fn manifest.Function, first []Call, again func() []Call, constant func(string) bool) error {
	const mostCompared = 64 // each costs a search of the function's files
	ids := bodyIDs(fn, first)
	if len(ids) == 0 {
		return nil
	}
	others := map[word]bool{}
	for _, w := range bodyIDs(fn, again()) {
		others[w] = true
	}
	ids = slices.DeleteFunc(ids, func(w word) bool { return !others[w] })
	for _, w := range ids[:min(len(ids), mostCompared)] {
		if !constant(w.text) {
			return errors.New(strings.Join([]string{
				fmt.Sprintf("with no request open, two trial clones sent the same id, in %s. The calls were held back.", w.field),
				"It is in the snapshot, so every clone would send it again. Buffer nothing at start-up or for requests with the header Forktree-Sample, or empty the buffer while the file $FORKTREE_WARMUP exists.",
				"If the value may repeat, put this line in " + manifest.FileName + ":",
				manifestLine("repeating_ids", fn.RepeatingIDs, []string{w.name}),
			}, "\n"))
		}
	}
	return nil
}
