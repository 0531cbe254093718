package goruntime

import "unsafe"

// watchOnce mirrors a variable that forktree's build adds to package sync. A Once
// calls it before its function, and calls the result afterwards.
//
//go:linkname watchOnce sync.watchOnce
var watchOnce func(address uintptr) (done func())

// A span holds the ids of two goroutines. Ids count up, so it tells which others began between them.
type span struct{ before, after uint64 }

// IsInherited reports whether an object is from the snapshot.
func IsInherited(address uintptr) bool {
	return address < heapStart() || address < 1<<32 && oldPages[address>>16]&(1<<(address>>13&7)) != 0
}

//go:linkname oldPages runtime.oldPages
var oldPages [1 << 16]uint8

//go:linkname endOfData runtime.end
var endOfData byte

func heapStart() uintptr { return uintptr(unsafe.Pointer(&endOfData)) }

const mostSpans = 256

var spans []*span

// WatchOnces is for a clone. It begins to note what StartedOnce reports.
func WatchOnces() {
	watchOnce = func(address uintptr) func() {
		Pin()
		defer Unpin()
		if !IsInherited(address) || len(spans) == mostSpans {
			return func() {}
		}
		s := new(span)
		spans = append(spans, s)
		ofRequest := MarkRequest(false)
		go func() { s.before = GoroutineID() }()
		return func() {
			go func() { s.after = GoroutineID() }()
			MarkRequest(ofRequest)
		}
	}
}

// StartedOnce reports whether a goroutine began while a sync.Once from the snapshot ran its function.
func StartedOnce(goroutine uint64) bool {
	for _, s := range spans {
		if s.before != 0 && s.before < goroutine && goroutine < s.after {
			return true
		}
	}
	return false
}
