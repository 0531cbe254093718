package sim

import (
	"math/bits"
	"time"

	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/workset"
)

// The behaviour in this file mirrors dispatch's tracing and image's working set.
const (
	workingSetLasts = 3 * time.Second
	// traceRequests is how many requests are served between two looks at the traced clones.
	traceRequests = 16
)

// A belief is what a node has learnt or heard of how requests read an image.
type belief struct {
	workingSet source.Set // runs
	outside    float64    // see workset.Arrival; 0 if unmeasured
	heardAt    time.Duration

	learner *workset.Learner // nil unless the node finds out for itself
	touched source.Set       // chunks
	unseen  int              // requests
}

// drawChunk picks a chunk for a lookup: anywhere in the show that sells now.
func (n *node) drawChunk(s *snapshot) int {
	f, show := s.fn, 0
	for _, at := range f.Traffic.HotSetMovesAt {
		if n.now-n.zero >= at {
			show++
		}
	}
	size := max(1, int(f.ShowShare()*float64(s.chunks)))
	return s.chunks - 1 - show%(s.chunks/size)*size - n.random.IntN(size) // the code is at the other end
}

// believe returns the image's belief, having forgotten one that is out of date.
func (img *image) believe() *belief {
	b, s := &img.belief, img.snapshot
	if b.workingSet == nil || img.whole && b.outside > 0 && img.node.now > b.heardAt+workingSetLasts {
		*b = belief{workingSet: source.NewSet(s.runs)}
		for rank := range img.snapshot.fn.costs.HotChunks {
			b.workingSet.Add(s.hotRun(rank))
		}
	}
	return b
}

// hear takes in what a parent says of the working set.
func (img *image) hear(l landing, fromSource bool) {
	b := img.believe()
	for _, w := range l.workingSet {
		b.workingSet[w.Index] |= w.Bits
		img.version++
	}
	if l.outside > 0 && (fromSource || b.outside == 0) && l.outside != b.outside {
		b.outside, b.heardAt = l.outside, img.node.now
		img.version++
	}
	if img.steering != nil {
		img.steering.Prefer(l.workingSet)
	}
}

// learn follows a request that was served from a whole image which has children.
func (img *image) learn() {
	b, n, s := img.believe(), img.node, img.snapshot
	if b.learner == nil {
		if b.outside > 0 {
			return
		}
		hot := func(chunk int) bool { return b.workingSet.Has(chunk / runChunks) }
		b.learner, b.touched = workset.NewLearner(s.chunks, hot, hot), source.NewSet(s.chunks)
	}
	for range s.fn.Lookups {
		b.touched.Add(n.drawChunk(s))
	}
	if b.unseen++; b.unseen == traceRequests {
		b.learner.Observe(b.touched.Has, b.unseen, func(chunk int) { b.workingSet.Add(chunk / runChunks) })
		b.outside, b.heardAt, b.unseen = b.learner.Outside(), n.now, 0
		img.version++
	}
}

// arrival gathers what a lazy clone's speed depends on.
func (img *image) arrival() workset.Arrival {
	b, n, s := img.believe(), img.node, img.snapshot
	a := workset.Arrival{
		Outside: b.outside, Fault: img.faultTime, Eager: img.feed.Eager || img.fromDisk && n.stores(s), Elapsed: n.now - img.began,
		Chunks: s.runs, Missing: s.runs - img.count, SetChunks: b.workingSet.Count(), SharedCores: n.Costs.SharedCores,
	}
	for i, w := range b.workingSet {
		a.SetMissing += bits.OnesCount64(w &^ img.have[i])
	}
	if b.outside > 0 {
		a.Inside = float64(s.fn.costs.HotChunks + s.fn.Lookups)
	}
	if img.fromDisk {
		a.Fault = workset.DiskFault
	} else if img.steering != nil {
		parent := n.named[img.steering.LazyParent()]
		a.Far = parent != nil && parent.site != n.site
	}
	return a
}
