package process

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image/pager"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// A trial clone is weighed after weighedRequests, or weighingLimit. That covers the first
// seconds of a spike. A clone that lives longer asks its node for more.
const weighedRequests, weighingLimit = 1000, 2 * time.Second

// weigh records in the snapshot's state what a clone needs and can do. It gives the
// clone no more samples than the parent had.
func (w *warmup) weigh(clone *instance, parent parentEvidence) error {
	var p platform
	if err := json.Unmarshal(w.state, &p); err != nil {
		return err
	}
	if w.fn.DirtyBudgetBytes == manifest.DefaultDirtyBudgetBytes {
		if err := w.loadClone(clone, parent.workload); err != nil {
			return err
		}
	}
	var err error
	if p.Gathered, err = w.gather(clone); err != nil {
		return err
	}
	close(w.whole)
	if err := clone.pages.Finish(); err != nil {
		return err
	}
	used, err := clone.cell.Measure(w.runtime.ctx)
	if err != nil {
		return err
	}
	if clone.runsNode() { // the floor is forktree's choice, so it is not taken from the manifest's budget
		p.CopyBytes += reseed.YoungBytes(w.fn.MemoryLimitBytes)
	}
	if w.fn.DirtyBudgetBytes == manifest.DefaultDirtyBudgetBytes {
		p.CopyBytes = max(p.CopyBytes, used.Anonymous)
	}
	p.CopyBytes, p.FilesWeighed = p.CopyBytes+used.Files, true
	p.Lanes, p.Concurrency = parent.lanes, parent.concurrency
	p.Reconnects, p.Echoes = parent.reopened, clone.kept.serverEchoes() && w.fn.Env[reseed.Switch] != "off"
	w.state, err = json.Marshal(p)
	return err
}

// gather keeps copies of the lone pages that a trial clone has touched since its first sample. They go at the memory's end.
func (w *warmup) gather(clone *instance) (g pager.Gathered, err error) {
	hot := map[int]bool{}
	for _, offset := range w.hot { // which no longer changes
		hot[int(offset/snapshot.ChunkSize)] = true
	}
	if w.gathered, g.Pages, err = clone.pages.Gather(w.memory, func(chunk int) bool { return hot[chunk] }); err != nil || g.Pages == 0 {
		return g, err
	}
	memory, err := w.pagesAndFiles()
	g.At = uint64(nextChunk(memory.Size()))
	return g, err
}

// loadClone sends a trial clone samples. If its parent was rehearsed, it reports how much the clone still had to compile.
func (w *warmup) loadClone(clone *instance, parent workload) error {
	load := workload{rehearses: parent.rehearses}
	_, err := load.send(clone, parent.lanes, min(weighedRequests, parent.answered-1), weighingLimit)
	if err == nil && parent.rehearses {
		w.progress.Step(fmt.Sprintf("the warm-up's %d requests left %d KB of compiled code; a trial clone's first %d added %d KB",
			parent.answered, parent.compiled>>10, load.answered, max(clone.cell.CompiledBytes()-parent.compiled, 0)>>10))
	}
	return err
}

// A budget decides when a clone has too much memory of its own. What the deploy
// measured, with the default dirty budget on top, is only what the node sets aside
// at first. A budget that the manifest chose is firm.
type budget struct {
	granted int64
	most    int64 // short of the limit at which the clone would be killed
	grow    func(bytes int64) bool
	// files says that the grant covers the clone's files. An older snapshot was weighed
	// without them, and a firm budget would be outgrown at birth.
	files   bool
	wasOver bool
}

func newBudget(spec runtime.CloneSpec, p platform) *budget {
	fn := spec.Function
	b := &budget{granted: p.CopyBytes + fn.DirtyBudgetBytes, most: fn.MemoryLimitBytes / 10 * 9, files: p.FilesWeighed}
	if fn.DirtyBudgetBytes == manifest.DefaultDirtyBudgetBytes {
		b.grow = spec.Grow
	}
	// A clone that is born near its limit has half the way there.
	b.most = max(b.most, (p.CopyBytes+fn.MemoryLimitBytes)/2)
	return b
}

// share is how much of the way to outgrown the clone has come, as far as that can be foreseen.
func (b *budget) share(usage warden.Usage) float64 {
	most := b.most
	if b.grow == nil {
		most = min(most, b.granted)
	}
	return float64(usage.Bytes()) / float64(most)
}

// outgrown wants two readings in a row, since a request may soon free what it has taken.
// Near the limit there is no time for that.
func (b *budget) outgrown(usage warden.Usage) bool {
	if usage.Bytes() > b.most {
		return true
	}
	used := usage.Anonymous
	if b.files {
		used = usage.Bytes()
	}
	if used > b.granted && b.grow != nil && b.grow(used-b.granted) {
		b.granted = used
	}
	over, wasOver := used > b.granted, b.wasOver
	b.wasOver = over
	return over && wasOver
}

// nodeOptions go before the manifest's own, which win. Node.js sizes its heap by its cgroup, or else
// by the machine, and would collect its garbage only far beyond the limit.
func nodeOptions(memoryLimit int64) string {
	return fmt.Sprint("--max-old-space-size=", memoryLimit>>20)
}
