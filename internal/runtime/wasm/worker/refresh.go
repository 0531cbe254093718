package worker

import (
	"errors"
)

const refreshExport = "forktree_refresh"

// refresh resumes a snapshot in a memory file that it may write to, and runs
// the guest's hook. What the guest responds with, if anything, is why it failed.
func (w *worker) refresh(input []byte) (err error) {
	if w.guest, err = w.instantiate(); err != nil {
		return err
	}
	g, state := w.guest, w.setup.State
	if g.instance.GetFunc(g.store, refreshExport) == nil {
		return errors.New("the function does not export " + refreshExport + "; see docs/releasing.md")
	}
	if err := g.growTo(state.MemoryBytes); err != nil {
		return err
	}
	if err := w.shareMemory(); err != nil {
		return err
	}
	if err := g.restoreGlobals(state.Globals); err != nil {
		return err
	}
	w.input, w.refreshed = input, true
	return w.runHook(refreshExport, int32(len(input)))
}
