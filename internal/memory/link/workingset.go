package link

import (
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/workset"
)

// shareFaults adds to a measured working set what clones here have waited for. Peers and children then fetch
// that before their own clones need it. A holder's few traced clones find the set's rare chunks far more slowly.
func (f *Fetch) shareFaults(faulted []int) {
	if len(faulted) == 0 || f.image.Reads() == (image.Reads{}) {
		return
	}
	chunks := snapshot.NewBitmap(f.manifest.Chunks())
	for _, i := range faulted {
		chunks.Set(i)
	}
	f.image.AddToWorkingSet(chunks)
}

// wantStragglers has the lazy link bring the last chunks of a measured working set, if those are late. It is for Run's goroutine.
func (f *Fetch) wantStragglers(have snapshot.Bitmap) {
	if f.status.LazyParent == "" || f.image.Reads() == (image.Reads{}) {
		return
	}
	set, chunks := f.image.OftenRead(), f.manifest.Chunks()
	a := workset.Arrival{Missing: chunks - have.Count(), SetChunks: set.Count(), Elapsed: time.Since(f.began)}
	set.Add(have, chunks)
	if a.SetMissing = set.Count() - have.Count(); !f.stragglers.AreLate(a) {
		return
	}
	for i, left := 0, workset.AtOnce; i < chunks && left > 0; i++ {
		if set.Has(i) && !have.Has(i) {
			f.image.Want(i)
			left--
		}
	}
}
