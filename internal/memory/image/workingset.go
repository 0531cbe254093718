package image

import (
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/poll"
)

// workingSetLasts is how long a whole image's set is believed if nobody adds to it.
// The next spike's children must not begin with the last one's chunks.
const workingSetLasts = 3 * time.Second

// closedBelow is the Reads.Outside up to which a set counts as known.
const closedBelow = 1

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
	core    snapshot.Bitmap // chunks as it was when requests stopped leaving it; nil if they have not
	reads   Reads
	version int
	heardAt time.Time // when it was last added to or confirmed; zero if not since it was forgotten
}

// WorkingSet returns the chunks that instances are believed to read now. They
// always include those that the deploy found hot. The version is never 0, and
// changes whenever the set or Reads does.
func (img *Image) WorkingSet() (chunks snapshot.Bitmap, version int) {
	w := img.lockWorkingSet()
	defer w.mu.Unlock()
	return slices.Clone(w.chunks), w.version
}

// OftenRead is the working set less the chunks that joined it after it was known.
// Those are read so seldom that Reads.Outside accounts for them.
func (img *Image) OftenRead() snapshot.Bitmap {
	w := img.lockWorkingSet()
	defer w.mu.Unlock()
	if w.core != nil {
		return slices.Clone(w.core)
	}
	return slices.Clone(w.chunks)
}

// AddToWorkingSet adds chunks to the set. Those past the image's end are ignored.
func (img *Image) AddToWorkingSet(chunks snapshot.Bitmap) {
	w := img.lockWorkingSet()
	defer w.mu.Unlock()
	if w.heardAt = time.Now(); w.chunks.Add(chunks, img.manifest.Chunks()) {
		w.version++
	}
}

// Reads returns the latest measure of how requests use the working set.
func (img *Image) Reads() Reads {
	w := img.lockWorkingSet()
	defer w.mu.Unlock()
	return w.reads
}

// SetReads replaces that measure, unless r is the zero value or makes no sense.
func (img *Image) SetReads(r Reads) {
	w := img.lockWorkingSet()
	defer w.mu.Unlock()
	if r.Inside >= 0 && r.Outside >= 0 && r != (Reads{}) && r != w.reads {
		w.reads, w.heardAt = r, time.Now()
		if r.Outside > closedBelow {
			w.core = nil
		} else if w.core == nil {
			w.core = slices.Clone(w.chunks)
		}
		w.version++
	}
}

// lockWorkingSet first forgets a belief that is out of date. One that came for an
// image that is still arriving is all that there is to go by.
func (img *Image) lockWorkingSet() *workingSet {
	w := &img.workingSet
	w.mu.Lock()
	if w.chunks == nil || !w.heardAt.IsZero() && time.Since(w.heardAt) > workingSetLasts && poll.Closed(img.whole) {
		w.chunks, w.core, w.reads, w.heardAt = snapshot.NewBitmap(img.manifest.Chunks()), nil, Reads{}, time.Time{}
		w.chunks.Add(img.manifest.Hot, img.manifest.Chunks())
		w.version++
	}
	return w
}
