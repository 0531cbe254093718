package image

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/memfile"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// memoryName labels every image's memory file. A name cannot be changed and the
// file may go to another snapshot, so only the code's file is named for that.
const memoryName = "forktree-memory"

// exitPatience is how long other holders of a file are waited for. A process that
// the node is starting has copies of all its descriptors until it calls exec.
const exitPatience = 50 * time.Millisecond

// capacityFor returns the length of the file for an image's memory. A sealed
// file cannot grow, so it ends in a hole that leaves room for a larger successor.
func capacityFor(memory int64) int64 { return roundUp(max(2*memory, 1), hugePageSize) }

// A slot is the place of one chunk in a memory file.
type slot struct {
	mu    sync.Mutex // held while the bytes are written
	holds content
}

type content uint8

const (
	zeros   content = iota
	own             // a chunk of the present image
	foreign         // bytes of an earlier image
)

// suits reports whether memory of the given size may reuse the region. Pages of a
// sealed file cannot be freed, so the image would hold those past its end for
// nothing. They may come to maxSurplus, and never to more than the image itself.
func (r *region) suits(memory, maxSurplus int64) bool {
	return memory <= int64(len(r.mem)) && r.extent-memory <= min(maxSurplus, memory)
}

// Suits reports whether Recycle would give a blank that Suits these arguments.
func (img *Image) Suits(memory, maxSurplus int64) bool {
	return denseSupported() == nil && !img.served.Load() && img.memory.suits(memory, maxSurplus)
}

// Surplus returns what the image holds beyond its Footprint, as it took over the
// memory of a larger one.
func (img *Image) Surplus() int64 { return img.memory.extent - img.manifest.MemoryBytes }

// Recycle closes the image and turns its memory into a blank, without freeing a
// page. It waits for chunks that are being filled or lent. It returns nil if the
// image was already lost, if a server has had the memory, or if some process still has it open or mapped.
func (img *Image) Recycle() *Blank {
	if denseSupported() != nil || img.hold() != nil {
		img.Close()
		return nil
	}
	img.Close()
	img.mu.Lock()
	for img.holds > 1 {
		img.released.Wait()
	}
	img.mu.Unlock()
	defer func() { go img.release() }() // freeing the code and the payloads is slow

	old := img.memory
	file, err := memfile.Reopen(old.file)
	if err != nil {
		return nil
	}
	old.file.Close()
	if img.served.Load() || img.exposed.Load() && sharedWithOthers(file) || old.closeFiller() != nil {
		file.Close()
		return nil
	}
	r := &region{file: file, mem: old.mem, slots: old.slots, huge: old.huge, extent: old.extent}
	old.mem = nil
	for i := range r.slots {
		if r.slots[i].holds == own {
			r.slots[i].holds = foreign
		}
	}
	return &Blank{size: Size{Memory: r.extent}, region: r} // it may have holes, so it is not finished
}

// sharedWithOthers asks the kernel, which grants a write lease only on a file that
// nobody else has open or mapped. Where leases are turned off, the caller's own
// count of clones has to do.
func sharedWithOthers(file *os.File) bool {
	for began := time.Now(); time.Since(began) < exitPatience; time.Sleep(time.Millisecond) {
		if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != unix.EAGAIN {
			_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // fails if none was granted
			return false
		}
	}
	return true
}

// clearForeign zeroes what an earlier image left at or after an offset, in slots
// that begin there. Chunks may arrive meanwhile. It fails if the image is lost.
func (img *Image) clearForeign(from int64) error {
	r := img.memory
	for at := roundUp(from, snapshot.ChunkSize); at < r.extent; at += snapshot.ChunkSize {
		if err := img.hold(); err != nil {
			return err
		}
		s := &r.slots[at/snapshot.ChunkSize]
		s.mu.Lock()
		if s.holds == foreign {
			clear(r.mem[at:][:snapshot.ChunkSize])
			s.holds = zeros
		}
		s.mu.Unlock()
		img.release()
	}
	return nil
}

// ExpectLazyClone starts on the clearing that MemoryFile would have to wait for.
func (img *Image) ExpectLazyClone() { go img.clearForeign(0) }
