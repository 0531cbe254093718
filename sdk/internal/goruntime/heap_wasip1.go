package goruntime

import (
	"math"
	"runtime"
	"runtime/debug"
	"unsafe"
)

// StopCollecting collects garbage for the last time. A collection in a clone
// would read nearly all of the shared image, and copy much of it.
func StopCollecting() {
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(math.MaxInt64)
	EmptyPools()
	runtime.GC()
}

//go:linkname poolCleanup sync.poolCleanup
func poolCleanup()

// EmptyPools drops the content of every sync.Pool, as two collections would. Pools
// hold generators and buffered random bytes, which all clones would otherwise share.
func EmptyPools() {
	Pin()
	defer Unpin()
	poolCleanup() // this only moves the content to the victim caches
	poolCleanup()
}

// plug forces allocations onto the heap.
var plug unsafe.Pointer

// top parts the snapshot's objects from those of a clone.
var top uintptr

// PlugHoles uses up the free space inside the heap, so that a clone allocates
// in fresh memory above it. Otherwise every small object would land in some
// hole, and cost a copied page and perhaps a fetch from another node.
func PlugHoles() {
	const (
		pageBytes   = 8 << 10 // the allocator's page
		wordBytes   = 8
		headerAbove = 512 // a larger object with pointers starts with a word of its own
	)
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	// The lowest free page is always taken first, so the last is above them all.
	for range stats.HeapIdle/pageBytes + 1 {
		plug = unsafe.Pointer(new([pageBytes]byte))
	}
	top = uintptr(plug)
	// Each size has spans of its own, with pointers and without. Once an object
	// lands above the top, those below it are full.
	for _, class := range stats.BySize[1:] {
		size := int(class.Size)
		for plug = nil; uintptr(plug) < top; {
			plug = unsafe.Pointer(&make([]byte, size)[0])
		}
		if size > headerAbove {
			size -= wordBytes
		}
		for plug = nil; uintptr(plug) < top; {
			plug = unsafe.Pointer(&make([]*byte, size/wordBytes)[0])
		}
	}
}
