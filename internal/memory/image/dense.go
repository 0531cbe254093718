package image

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/memfile"
	"github.com/forktree/forktree/internal/memory/image/uffd"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// runChunks bounds how much one fault on a dense image maps. It is a huge
// page's worth, which the kernel maps in some tens of microseconds.
const runChunks = hugePageSize / snapshot.ChunkSize

// reveal maps present chunk i of a dense image into the clone, with the present
// chunks around it, and wakes the clone. In a dense image a page's existence
// proves nothing, so the kernel maps none by itself, and a clone can reach only
// what the node has revealed.
func (w *watch) reveal(i int) {
	first, end := w.claimRun(i)
	_, from, _ := w.img.manifest.Extent(first)
	_, last, size := w.img.manifest.Extent(end - 1)
	start, stop := w.base+uint64(from), w.base+uint64(memfile.RoundToPages(last+int64(size)))
	// These calls fail for good only when the clone is gone.
	_ = w.raw.Control(func(fd uintptr) {
		for at := start; at < stop; {
			mapped, err := uffd.FD(fd).MapExisting(at, stop-at, uffd.DontWake)
			if errors.Is(err, unix.EEXIST) {
				mapped = uint64(unix.Getpagesize())
			} else if err != nil && mapped == 0 {
				break
			}
			at += mapped
		}
		_ = uffd.FD(fd).Wake(start, stop-start)
	})
}

// claimRun returns chunk i and its neighbours that are present and not yet
// revealed. i itself may have been, as the kernel can unmap a page at any time.
func (w *watch) claimRun(i int) (first, end int) {
	img := w.img
	low := i - (i-img.manifest.CodeChunks())%runChunks
	high := min(low+runChunks, img.manifest.Chunks())
	img.mu.Lock()
	defer img.mu.Unlock()
	fresh := func(j int) bool { return img.present.Has(j) && !w.revealed.Has(j) }
	for first = i; first > low && fresh(first-1); first-- {
	}
	for end = i + 1; end < high && fresh(end); end++ {
	}
	for j := first; j < end; j++ {
		w.revealed.Set(j)
	}
	return first, end
}

// liftOnceWhole leaves a dense image's mapping to the kernel once every page
// can be trusted.
func (w *watch) liftOnceWhole(stopped <-chan struct{}) {
	select {
	case <-w.img.whole:
		_ = w.raw.Control(func(fd uintptr) {
			size := uint64(memfile.RoundToPages(w.img.manifest.MemoryBytes))
			// If these fail, faults go on being served.
			_ = uffd.FD(fd).Unregister(w.base, size)
			_ = uffd.FD(fd).Wake(w.base, size)
		})
	case <-stopped:
	}
}
