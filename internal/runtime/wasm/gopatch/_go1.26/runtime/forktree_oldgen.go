// The snapshot's heap as an old generation.
//
// All clones of a snapshot share its pages, and a lazy clone may not have them yet. So the spans that are in use at
// the snapshot are frozen: a clone allocates nothing in them, and they are neither marked nor swept. An old object can
// point to a young one only if its page was written, which the host knows since that made a private copy.
// Those pages are roots.
//
// Only a clone has that knowledge, so anywhere else a collection thaws the heap first. A clone thaws too once its
// own live data rivals the snapshot's, since dead old objects take room and can keep young ones alive.
//
// WebAssembly has one thread, so code on the system stack has the runtime to itself.

package runtime

import (
	"internal/goarch"
	"internal/goexperiment"
	"unsafe"
)

const (
	linearMemoryBytes = 1 << 32
	linearArenas      = linearMemoryBytes / heapArenaBytes

	writtenPageBytes = 4 << 10 // the unit of hostWritten
	oldRootBytes     = 1 << 20 // the addresses that one root job covers
)

// A pageSet has a bit for each of the allocator's pages.
type pageSet [linearMemoryBytes / pageSize / 8]uint8

//go:nosplit
func (set *pageSet) has(p uintptr) bool { return set[uint32(p)/pageSize/8]&(1<<(p/pageSize%8)) != 0 }

func (set *pageSet) add(s *mspan) {
	for page := s.base() / pageSize; page < s.base()/pageSize+s.npages; page++ {
		set[page/8] |= 1 << (page % 8)
	}
}

func (set *pageSet) remove(s *mspan) {
	for page := s.base() / pageSize; page < s.base()/pageSize+s.npages; page++ {
		set[page/8] &^= 1 << (page % 8)
	}
}

var oldPages, oldPointerPages pageSet

var bitsLists = [...]**gcBitsArena{&gcBitsArenas.next, &gcBitsArenas.current, &gcBitsArenas.previous}

var oldGen struct {
	end   uintptr // above all old spans; 0 unless the heap is frozen
	pages uintptr // in old spans

	// adopted is set in a clone, until it thaws. The pacer then counts only the young heap, and its figures for the old one are here.
	adopted              bool
	liveBytes, scanBytes uint64

	bits [len(bitsLists)]*gcBitsArena // hold the old spans' bitmaps, so a clone's cycles must not recycle them

	// roomy lists the old spans that are worth allocating in. Without it, each refresh would leave one more of each size nearly empty.
	roomy [numSpanClasses]*mspan

	// Arenas with only old spans are left out of mheap_.heapArenas, or each cycle would write to their headers.
	dormant [linearArenas]bool
	arenas  [linearArenas]arenaIdx // backs mheap_.heapArenas, which so never has to grow
}

//go:nosplit
func isOld(p uintptr) bool { return p < oldGen.end && oldPages.has(p) }

// freezeHeap makes all present objects old. It waits for a collection that has begun.
func freezeHeap() { freezeThen(func() {}) }

// adoptHeap is for a clone of a frozen heap. What the snapshot allocated after it froze becomes old too, since old
// objects may point to it from pages that this clone has not written.
func adoptHeap() {
	if oldGen.end == 0 || oldGen.adopted {
		return
	}
	freezeThen(func() {
		pacing.isClone, pacing.clonedAt = true, nanotime()
		if !wasWritten(uintptr(unsafe.Pointer(&pacing.isClone)), 1) { // the mapping is not private
			return
		}
		c := &gcController
		oldGen.adopted, oldGen.liveBytes, oldGen.scanBytes = true, c.heapLive.Load(), c.heapScan.Load()
		for i, list := range bitsLists {
			oldGen.bits[i], *list = *list, nil
		}
		c.heapLive.Store(0)
		c.heapScan.Store(0)
		c.heapMarked, c.lastHeapScan = 0, 0
		pacing.allocatedAtTidy = c.totalAlloc.Load()
	})
}

func freezeThen(f func()) {
	if goexperiment.Arenas || goexperiment.RuntimeFreegc { // these free objects without the collector
		return
	}
	stw := stopTheWorldGC(stwUnknown)
	systemstack(func() {
		freezeSpans()
		f()
		gcControllerCommit()
	})
	startTheWorldGC(stw)
}

func freezeSpans() {
	for _, pp := range allp {
		pp.mcache.releaseAll()
	}
	for sweepone() != ^uintptr(0) {
	}
	for i := range mheap_.central {
		c := &mheap_.central[i].mcentral
		for _, set := range [...]*spanSet{c.partialSwept(mheap_.sweepgen), c.fullSwept(mheap_.sweepgen)} {
			for s := set.pop(); s != nil; s = set.pop() {
				freezeSpan(s)
			}
		}
	}

	awake := oldGen.arenas[:0]
	for _, ai := range mheap_.heapArenas {
		if isAllOld(ai) {
			oldGen.dormant[ai] = true
		} else {
			awake = awake[:len(awake)+1]
			awake[len(awake)-1] = ai
		}
	}
	mheap_.heapArenas = awake
}

func freezeSpan(s *mspan) {
	oldPages.add(s)
	if !s.spanclass.noscan() {
		oldPointerPages.add(s)
	}
	oldGen.end = max(oldGen.end, s.base()+s.npages*pageSize)
	oldGen.pages += s.npages
	mheap_.pagesInUse.Add(-s.npages)

	// The page reclaimer would sweep a span that is in use and has no marks. And its specials point only to old objects.
	arena, i, bit := pageIndexOf(s.base())
	arena.pageInUse[i] &^= bit
	arena.pageSpecials[i] &^= bit

	if s.nelems-s.allocCount > s.nelems/8 {
		s.next, oldGen.roomy[s.spanclass] = oldGen.roomy[s.spanclass], s
	}
}

// reopenSpan comes before the allocator looks for a span. Outside a clone nothing is shared, so an old one will do.
func reopenSpan(class spanClass) {
	s := oldGen.roomy[class]
	if s == nil || oldGen.adopted {
		return
	}
	oldGen.roomy[class] = s.next
	oldPages.remove(s)
	oldPointerPages.remove(s)
	oldGen.pages -= s.npages
	wakeArena(arenaIndex(s.base()))
	thawSpan(s)
}

// isAllOld reports whether a collection has nothing to do in an arena.
func isAllOld(ai arenaIdx) bool {
	specials := &mheap_.arenas[ai.l1()][ai.l2()].pageSpecials
	for i, pages := range oldPages[arenaBase(ai)/pageSize/8:][:pagesPerArena/8] {
		if pages != 0xff || specials[i] != 0 {
			return false
		}
	}
	return true
}

// wakeArena is for an arena that a collection must visit again, as when an old object gets a finalizer.
func wakeArena(ai arenaIdx) {
	if oldGen.dormant[ai] {
		oldGen.dormant[ai] = false
		list := (*notInHeapSlice)(unsafe.Pointer(&mheap_.heapArenas))
		oldGen.arenas[list.len] = ai
		list.len++
	}
}

func moveBitsArenas(to, from **gcBitsArena) {
	for *from != nil {
		arena := *from
		*from, arena.next = arena.next, *to
		*to = arena
	}
}

// thawIfDue is called before each cycle resets the marks.
func thawIfDue() {
	if oldGen.end != 0 && (!oldGen.adopted || isFullCollectionDue() || work.goroutineLeak.pending.Load()) {
		systemstack(thaw)
	}
}

// thaw makes the old spans ordinary ones that have been swept. Their mark bits are still clear.
func thaw() {
	for sweepone() != ^uintptr(0) {
	}
	for _, s := range mheap_.allspans {
		if s.state.get() == mSpanInUse && isOld(s.base()) {
			thawSpan(s)
		}
	}
	for ai := range oldGen.dormant {
		wakeArena(arenaIdx(ai))
	}
	for i := range oldGen.bits {
		moveBitsArenas(&gcBitsArenas.next, &oldGen.bits[i])
	}
	clear(oldGen.roomy[:])
	clear(oldPages[:])
	clear(oldPointerPages[:])

	c := &gcController
	c.heapLive.Add(int64(oldGen.liveBytes))
	c.heapScan.Add(int64(oldGen.scanBytes))
	c.heapMarked += oldGen.liveBytes
	c.lastHeapScan += oldGen.scanBytes
	oldGen.end, oldGen.pages, oldGen.adopted, oldGen.liveBytes, oldGen.scanBytes = 0, 0, false, 0, 0
	lock(&mheap_.lock)
	gcControllerCommit()
	unlock(&mheap_.lock)
}

func thawSpan(s *mspan) {
	arena, i, bit := pageIndexOf(s.base())
	arena.pageInUse[i] |= bit
	if s.specials != nil {
		arena.pageSpecials[i] |= bit
	}
	mheap_.pagesInUse.Add(s.npages)
	s.sweepgen, s.next = mheap_.sweepgen, nil
	if c := &mheap_.central[s.spanclass].mcentral; s.allocCount < s.nelems {
		c.partialSwept(s.sweepgen).push(s)
	} else {
		c.fullSwept(s.sweepgen).push(s)
	}
}

// hostWritten sets a byte for each page from an address on: 1 if this clone may have written to the page, or else 0.
//
//go:wasmimport forktree go_written
//go:noescape
func hostWritten(address, pages uint32, answer unsafe.Pointer)

var writtenPages [oldRootBytes / writtenPageBytes]byte

// askWritten returns a byte for each page that a range touches. The result is valid until the next call.
func askWritten(p, size uintptr) []byte {
	first := alignDown(p, writtenPageBytes)
	answer := writtenPages[:divRoundUp(p+size-first, writtenPageBytes)]
	hostWritten(uint32(first), uint32(len(answer)), unsafe.Pointer(&answer[0]))
	return answer
}

func wasWritten(p, size uintptr) bool {
	for _, written := range askWritten(p, size) {
		if written != 0 {
			return true
		}
	}
	return false
}

// isUnwrittenRoot reports whether a block of global variables can point only to old objects.
func isUnwrittenRoot(p, size uintptr) bool { return oldGen.adopted && !wasWritten(p, size) }

func oldRootCount() uint32 { return uint32(divRoundUp(oldGen.end, oldRootBytes)) }

// markrootOld scans one part of the old generation, and returns the work done. A page that is written later
// in the cycle is the write barrier's concern, as any object is that has been scanned.
func markrootOld(gcw *gcWork, shard uint32) (workDone int64) {
	base := uintptr(shard) * oldRootBytes
	var any uint8
	for _, pages := range oldPointerPages[base/pageSize/8:][:oldRootBytes/pageSize/8] {
		any |= pages
	}
	if any == 0 {
		return 0
	}
	for i, written := range askWritten(base, oldRootBytes) {
		if page := base + uintptr(i)*writtenPageBytes; written != 0 && oldPointerPages.has(page) {
			if mayPointToYoung(page) {
				scanOldPage(page, gcw)
			}
			workDone += writtenPageBytes
		}
	}
	return workDone + writtenPageBytes // about what it costs to ask
}

// mayPointToYoung needs no types, and so is much quicker than scanOldPage. Most pages were written for a counter or a lock.
func mayPointToYoung(page uintptr) bool {
	heapStart := firstmoduledata.end
	heapBytes := bloc - heapStart
	for _, word := range (*[writtenPageBytes / goarch.PtrSize]uintptr)(unsafe.Pointer(page)) {
		if word-heapStart < heapBytes && !oldPages.has(word) {
			return true
		}
	}
	return false
}

func scanOldPage(page uintptr, gcw *gcWork) {
	s := spanOfUnchecked(page)
	end := min(page+writtenPageBytes, s.limit)
	for i := s.objIndex(page); s.base()+i*s.elemsize < end; i++ {
		if s.isFree(i) {
			continue
		}
		object := s.base() + i*s.elemsize
		limit := min(object+s.elemsize, end)
		pointers := s.typePointersOfUnchecked(object)
		if pointers.addr == 0 { // a large object that is still being allocated
			continue
		}
		pointers = pointers.fastForward(max(page, pointers.addr)-pointers.addr, limit)
		for {
			var at uintptr
			if pointers, at = pointers.next(limit); at == 0 {
				break
			}
			// The object may be dead, and then point to what was once a stack. So its pointers are checked as guesses are.
			if p := *(*uintptr)(unsafe.Pointer(at)); p != 0 && !isOld(p) {
				scanConservative(at, goarch.PtrSize, nil, gcw, nil)
			}
		}
	}
}
