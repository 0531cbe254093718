package catalog

import (
	"fmt"
	"slices"

	"github.com/forktree/forktree/internal/manifest"
)

// CheckConcurrency refuses a deploy that would give a server several requests at once, where its silence has so far meant one.
func (f Function) CheckConcurrency(next manifest.Function) error {
	tookOneUnasked := func(r Revision) bool {
		return f.InUse(r.Number) && r.Spec.Runtime == manifest.RuntimeProcess && r.Spec.Concurrency == 0
	}
	if f.Deleted || next.Runtime != manifest.RuntimeProcess || next.Concurrency != 0 || !slices.ContainsFunc(f.Revisions(), tookOneUnasked) {
		return nil
	}
	return fmt.Errorf(`nothing was published, because %s has taken one request at a time, and its manifest does not say whether it relies on that. Add one of these to %s, or pass --concurrency:
    concurrency: auto   # as many as it can overlap, up to %d, which is now the default and loses far less of a sale
    concurrency: 1      # as before`, next.Name, manifest.FileName, manifest.MostAutoLanes)
}
