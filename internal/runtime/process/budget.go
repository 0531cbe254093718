package process

import (
	"encoding/json"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
)

// A trial clone is weighed after weighedRequests, or weighingLimit. That covers the first
// seconds of a spike. A clone that lives longer asks its node for more.
const weighedRequests, weighingLimit = 1000, 2 * time.Second

// weigh records in the snapshot's state what a clone needs and can do. It gives the
// clone no more samples than the parent had.
func (w *warmup) weigh(clone *instance) error {
	var p platform
	if err := json.Unmarshal(w.state, &p); err != nil {
		return err
	}
	if w.fn.DirtyBudgetBytes == manifest.DefaultDirtyBudgetBytes {
		if _, err := w.sendSamples(clone, w.fn.Lanes(), min(weighedRequests, w.answered-1), weighingLimit); err != nil {
			return err
		}
		p.CopyBytes = max(p.CopyBytes, clone.cell.PrivateBytes())
	}
	w.sources.allow(clone.polls)
	p.Concurrency, p.Sources, p.Seeds = w.concurrency, w.sources, w.seeds
	var err error
	w.state, err = json.Marshal(p)
	return err
}

// A budget decides when a clone has too much memory of its own. What the deploy
// measured, with the default dirty budget on top, is only what the node sets aside
// at first. A budget that the manifest chose is firm.
type budget struct {
	granted int64
	most    int64 // short of the limit at which the clone would be killed
	grow    func(bytes int64) bool
	wasOver bool
}

func newBudget(spec runtime.CloneSpec, measured int64) *budget {
	fn := spec.Function
	b := &budget{granted: measured + fn.DirtyBudgetBytes, most: fn.MemoryLimitBytes / 10 * 9}
	if fn.DirtyBudgetBytes == manifest.DefaultDirtyBudgetBytes {
		b.grow = spec.Grow
	}
	return b
}

// outgrown wants two readings in a row, since a child that is about to exec
// counts as a second copy of its parent.
func (b *budget) outgrown(used int64) bool {
	if used > b.granted && used <= b.most && b.grow != nil && b.grow(used-b.granted) {
		b.granted = used
	}
	over, wasOver := used > b.granted, b.wasOver
	b.wasOver = over
	return over && wasOver
}
