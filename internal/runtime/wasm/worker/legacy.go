package worker

import (
	"errors"
	"slices"
	"strings"
)

// A legacy guest has the Go SDK of release 0.2, and is in a revision that was published then. Most such
// guests collect no garbage, so each is replaced after a few dirty budgets.

const (
	loopsExport   = "forktree_loops"
	budgetExport  = "forktree_budget"
	legacyBudgets = 4
)

func (w *worker) isLegacy() bool { return w.guest.instance.GetFunc(w.guest.store, loopsExport) != nil }

// legacyFullSize leaves half of the room for the last request's garbage.
func (w *worker) legacyFullSize(size int64) int64 {
	return size + min(legacyBudgets*w.setup.DirtyBudgetBytes, (w.setup.MemoryLimitBytes-size)/2)
}

// prepareLegacy comes before a clone's hook, and does nothing to any other guest.
func (w *worker) prepareLegacy() error {
	w.input = w.setup.State.Loops
	if len(w.input) > 0 {
		if _, err := w.callHook(loopsExport, int32(len(w.input))); err != nil {
			return err
		}
	}
	room := min(w.setup.DirtyBudgetBytes, (w.setup.MemoryLimitBytes-w.setup.State.MemoryBytes)/2)
	_, err := w.callHook(budgetExport, int32(room>>10))
	return err
}

func (w *worker) defineLegacy() error {
	no := func([]uint64) (int32, error) { return 0, nil }
	keepsSeed := func(args []uint64) (int32, error) {
		return truth(slices.Contains(w.setup.State.Seeds, uint32(args[0]))), nil
	}
	return errors.Join(
		w.define(hostModule, "idempotent", ":i", func([]uint64) (int32, error) { return truth(w.setup.Idempotent), nil }),
		w.define(hostModule, "may_be_stale", "ii:i", w.isListed(&w.setup.StaleHosts)),
		w.define(hostModule, "may_repeat", "ii:i", w.isListed(&w.setup.RepeatingJobs)),
		w.define(hostModule, "go_common", "i:i", keepsSeed),
		w.define(hostModule, "go_constant", "ii:i", no),
		w.define(hostModule, "go_seed", "i:i", no),
		w.define(hostModule, "go_rehearsal", ":i", no),
	)
}

// isListed returns an import that takes a database, or a host as a URL has it.
func (w *worker) isListed(list *[]string) hostFunc {
	bare := func(host string) string { return strings.TrimSuffix(strings.TrimSuffix(host, ":80"), ":443") }
	return func(args []uint64) (int32, error) {
		name, err := w.guest.bytes(args[0], args[1])
		return truth(slices.ContainsFunc(*list, func(host string) bool { return strings.EqualFold(bare(host), bare(string(name))) })), err
	}
}
