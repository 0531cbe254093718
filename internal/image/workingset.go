package image

import (
	"slices"
	"sync"

	"github.com/forktree/forktree/internal/snapshot"
)

// Reads says how many different chunks a request touches, on average. The zero
// value means that nobody has measured it.
type Reads struct {
	Inside  float32 // of the working set
	Outside float32 // of the others
}

// workingSet is a belief about which chunks instances read. It only orders
// transfers and decides when lazy clones start, so a wrong one costs only time.
type workingSet struct {
	mu      sync.Mutex // guards the fields below
	chunks  snapshot.Bitmap
	reads   Reads
	version int
}

// WorkingSet returns the chunks that instances are believed to read now. They
// always include those that the deploy found hot. The version is never 0, and
// changes whenever the set or Reads does.
func (img *Image) WorkingSet() (chunks snapshot.Bitmap, version int) {
	w := &img.workingSet
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.chunks), w.version
}

// AddToWorkingSet adds chunks to the set. Those past the image's end are ignored.
func (img *Image) AddToWorkingSet(chunks snapshot.Bitmap) {
	w := &img.workingSet
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.chunks.Add(chunks, img.manifest.Chunks()) {
		w.version++
	}
}

// Reads returns the latest measure of how requests use the working set.
func (img *Image) Reads() Reads {
	w := &img.workingSet
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.reads
}

// SetReads replaces that measure, unless r is the zero value or makes no sense.
func (img *Image) SetReads(r Reads) {
	w := &img.workingSet
	w.mu.Lock()
	defer w.mu.Unlock()
	if r.Inside >= 0 && r.Outside >= 0 && r != (Reads{}) && r != w.reads {
		w.reads = r
		w.version++
	}
}

// ResetWorkingSet forgets all but what the deploy found hot.
func (img *Image) ResetWorkingSet() {
	w := &img.workingSet
	w.mu.Lock()
	defer w.mu.Unlock()
	w.chunks, w.reads = snapshot.NewBitmap(img.manifest.Chunks()), Reads{}
	w.chunks.Add(img.manifest.Hot, img.manifest.Chunks())
	w.version++
}
