package goruntime

import (
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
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

// plugs are kept, or a life that collects its garbage would open the holes again.
type plugs struct {
	earlier *plugs
	count   int
	list    [8190]unsafe.Pointer // so many that it has pages of its own
}

var lastPlugs *plugs

func keep(plug unsafe.Pointer) uintptr {
	if lastPlugs == nil || lastPlugs.count == len(lastPlugs.list) {
		lastPlugs = &plugs{earlier: lastPlugs}
	}
	lastPlugs.list[lastPlugs.count] = plug
	lastPlugs.count++
	return uintptr(plug)
}

// top parts the snapshot's objects from those of a clone.
var top uintptr

const pageBytes = 8 << 10 // the allocator's page

// Whole pages are not kept, since filling one copies no more than it holds. So a clone's objects may land in those that vacant has a bit for.
var (
	freePage *[pageBytes]byte // forces them onto the heap
	vacant   [1 << 32 / pageBytes / 8]uint8
)

// IsInherited reports whether an object is from the snapshot, and so has this address in every life.
func IsInherited(address uintptr) bool {
	return address < top && vacant[address/pageBytes/8]&(1<<(address/pageBytes%8)) == 0
}

// PlugHoles uses up the free space inside the heap, so that a clone allocates
// in fresh memory above it. Otherwise every small object would land in some
// hole, and cost a copied page and perhaps a fetch from another node.
func PlugHoles() {
	const (
		wordBytes   = 8
		headerAbove = 512 // a larger object with pointers starts with a word of its own
	)
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	// The lowest free page is always taken first, so the last is above them all.
	for range stats.HeapIdle/pageBytes + 1 {
		freePage = new([pageBytes]byte)
		top = uintptr(unsafe.Pointer(freePage))
		vacant[top/pageBytes/8] |= 1 << (top / pageBytes % 8)
	}
	// Each size has spans of its own, with pointers and without. Once an object
	// lands above the top, those below it are full.
	for _, class := range stats.BySize[1:] {
		size := int(class.Size)
		for keep(unsafe.Pointer(&make([]byte, size)[0])) < top {
		}
		if size > headerAbove {
			size -= wordBytes
		}
		for keep(unsafe.Pointer(&make([]*byte, size/wordBytes)[0])) < top {
		}
	}
}

// HeapBytes counts all objects, and the parts of them that a collection may have to read.
func HeapBytes() (all, pointers uint64) {
	return metric("/memory/classes/heap/objects:bytes"), metric("/gc/scan/heap:bytes")
}

// BytesSinceCollection counts the objects that are newer than the last one, and the plugs.
func BytesSinceCollection() uint64 {
	all, _ := HeapBytes()
	return all - min(all, metric("/gc/heap/live:bytes"))
}

func metric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

//go:linkname memoryEnd runtime.bloc
var memoryEnd uintptr

// MemoryBytes is how much of linear memory the runtime has taken.
func MemoryBytes() uintptr { return memoryEnd }

var interval uint64 // 0 unless the collector has been started again

// CollectEvery starts the collector again, to run whenever so many bytes have been allocated.
func CollectEvery(bytes uint64) {
	interval = bytes
	pace(nil)
}

// EndCollecting undoes that, and leaves no collection open that would look like work.
func EndCollecting() {
	if interval > 0 {
		interval = 0
		if debug.SetGCPercent(-1); OthersRunnable() {
			runtime.GC() // which also waits for the sweep
		}
	}
}

// pace runs after each collection, which finds another base.
func pace(**byte) {
	const leastBase = 4 << 20 // Go takes the percentage of no less
	base := metric("/gc/heap/live:bytes") + metric("/gc/scan/stack:bytes") + metric("/gc/scan/globals:bytes")
	if interval > 0 {
		debug.SetGCPercent(int(max(100*interval/max(base, leastBase), 1)))
		runtime.SetFinalizer(new(*byte), pace)
	}
}
