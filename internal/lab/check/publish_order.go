package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const linearizeTimeout = 30 * time.Second

// unnamed is the current snapshot after a deploy that failed to say what it
// published. The next read names it.
const unnamed = "?"

type registerOp struct {
	write    bool
	snapshot string
	stranger bool // of a read: no deploy returned this snapshot
}

// currentSnapshot is the model of one function: a register that deploys write.
var currentSnapshot = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		op := input.(registerOp)
		return op.write || state == op.snapshot || state == unnamed && op.stranger, op.snapshot
	},
}

// judgePublishOrder checks that deploys and reads could have happened one at a
// time, each between its call and its return.
func judgePublishOrder(h *History, v *Verdict) {
	for _, f := range h.Config.Functions {
		ops := registerHistory(h, f.Name)
		switch porcupine.CheckOperationsTimeout(currentSnapshot, ops, linearizeTimeout) {
		case porcupine.Illegal:
			v.add(PublishedTwice, 1, "the deploys and reads of %s fit no single order: %s", f.Name, describeOps(ops))
		case porcupine.Unknown:
			v.Unchecked = append(v.Unchecked, fmt.Sprintf("the order of %s's deploys: no result in %v", f.Name, linearizeTimeout))
		}
	}
	judgeCachedReads(h, v)
}

func registerHistory(h *History, function string) []porcupine.Operation {
	var ops []porcupine.Operation
	returned := map[string]bool{"": true}
	for _, d := range h.Deploys {
		if d.Function != function {
			continue
		}
		op := porcupine.Operation{Input: registerOp{write: true, snapshot: d.Snapshot}, Call: d.Began.UnixNano(), Return: d.Ended.UnixNano()}
		if d.Snapshot == "" {
			// It may take effect at any later time, the end meaning never.
			op.Input, op.Return = registerOp{write: true, snapshot: unnamed}, math.MaxInt64
		}
		returned[d.Snapshot] = true
		ops = append(ops, op)
	}
	// A cached read may have been made at any earlier time, so of those that
	// show one snapshot only the first says anything.
	cached := map[string]bool{}
	for _, r := range readsInOrder(h) {
		if r.Function != function || r.Cached && cached[r.Snapshot] {
			continue
		}
		op := porcupine.Operation{Input: registerOp{snapshot: r.Snapshot, stranger: !returned[r.Snapshot]}, Call: r.Began.UnixNano(), Return: r.Ended.UnixNano()}
		if r.Cached {
			op.Call, cached[r.Snapshot] = earliestCall(h, r), true
		}
		ops = append(ops, op)
	}
	return withoutIdleFailures(ops)
}

// earliestCall is the first moment at which a cached read could have been true.
// Starting no earlier keeps the search short.
func earliestCall(h *History, r Read) int64 {
	if r.Snapshot == "" {
		return 0
	}
	call := r.Began.UnixNano()
	for _, d := range h.deploysOf(r.Snapshot) {
		call = min(call, d.Began.UnixNano())
	}
	return call
}

// withoutIdleFailures keeps only as many failed deploys, the earliest, as there
// are snapshots for them to explain. The rest could never help, and each would
// double the search.
func withoutIdleFailures(ops []porcupine.Operation) []porcupine.Operation {
	strangers := map[string]bool{}
	for _, op := range ops {
		if in := op.Input.(registerOp); in.stranger {
			strangers[in.snapshot] = true
		}
	}
	slices.SortStableFunc(ops, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	failures := 0
	return slices.DeleteFunc(ops, func(op porcupine.Operation) bool {
		if op.Return != math.MaxInt64 {
			return false
		}
		failures++
		return failures > len(strangers)
	})
}

func readsInOrder(h *History) []Read {
	return slices.SortedStableFunc(slices.Values(h.Reads), func(a, b Read) int { return a.Ended.Compare(b.Ended) })
}

// judgeCachedReads checks that no node goes back to an older snapshot, as one
// would that answered from an old disk before catching up.
func judgeCachedReads(h *History, v *Verdict) {
	type view struct {
		Read
		since time.Time // what it showed took effect no earlier
	}
	last := map[[2]string]view{}
	for _, r := range readsInOrder(h) {
		key := [2]string{r.Node, r.Function}
		before := last[key]
		if before.Ended.After(r.Began) {
			before = view{} // the two may have happened in either order
		}
		since, possible := h.tookEffect(r, before.since)
		if !possible || r.Snapshot == "" && before.Snapshot != "" {
			v.add(PublishedTwice, 1, "%s showed snapshot %s of %s at %s, and the older %q at %s",
				r.Node, short(before.Snapshot), r.Function, clock(before.Ended), short(r.Snapshot), clock(r.Ended))
		}
		last[key] = view{r, since}
	}
}

// tookEffect returns the earliest moment, from floor on, at which the snapshot
// that a read showed can have become current. A rollback deploys a snapshot once
// more, and excuses only the reads that end after it began.
func (h *History) tookEffect(r Read, floor time.Time) (since time.Time, possible bool) {
	deploys := h.deploysOf(r.Snapshot)
	if r.Snapshot == "" || len(deploys) == 0 {
		return floor, true // judged elsewhere
	}
	slices.SortFunc(deploys, func(a, b Deploy) int { return a.Began.Compare(b.Began) })
	for i, d := range deploys {
		superseded := d.Snapshot != "" && d.Ended.Before(floor)
		if superseded || i > 0 && d.Began.After(r.Ended) {
			continue
		}
		if d.Began.After(floor) {
			return d.Began, true
		}
		return floor, true
	}
	return time.Time{}, false
}

// describeOps tells the history, leaving out reads that repeat the one before.
func describeOps(ops []porcupine.Operation) string {
	var steps []string
	for _, op := range slices.CompactFunc(slices.Clone(ops), func(a, b porcupine.Operation) bool { return a.Input == b.Input }) {
		switch in := op.Input.(registerOp); {
		case in.snapshot == unnamed:
			steps = append(steps, "a deploy that failed began at "+clock(time.Unix(0, op.Call)))
		case in.write:
			steps = append(steps, fmt.Sprintf("deployed %s by %s", short(in.snapshot), clock(time.Unix(0, op.Return))))
		default:
			steps = append(steps, fmt.Sprintf("read %q by %s", short(in.snapshot), clock(time.Unix(0, op.Return))))
		}
	}
	return strings.Join(steps, ", ")
}
