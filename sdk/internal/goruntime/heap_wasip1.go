package goruntime

import _ "unsafe" // for go:linkname

// These mirror variables that forktree's build adds to package runtime. In a module that was built otherwise they
// are nil, and its clones collect as any Go program does, which is right but copies the shared heap.

//go:linkname collectForSnapshot runtime.forktreeCollectForSnapshot
var collectForSnapshot func()

//go:linkname freeze runtime.forktreeFreeze
var freeze func()

//go:linkname adopt runtime.forktreeAdopt
var adopt func()

//go:linkname collectIdly runtime.forktreeCollectIdly
var collectIdly func()

//go:linkname hasIdleWork runtime.forktreeHasIdleWork
var hasIdleWork func() bool

// CollectForSnapshot frees the garbage that would otherwise become part of a snapshot. Other goroutines run meanwhile.
func CollectForSnapshot() {
	EmptyPools()
	call(collectForSnapshot)
}

// FreezeHeap comes just before a snapshot, and makes all objects the old generation of its clones.
// The caller is at rest, and not pinned.
func FreezeHeap() { call(freeze) }

// AdoptHeap comes as a clone starts. From then on its collections leave the old generation alone.
// It does nothing unless the heap is frozen. The caller is not pinned.
func AdoptHeap() { call(adopt) }

func call(f func()) {
	if f != nil {
		f()
	}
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
