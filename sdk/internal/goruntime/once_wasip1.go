package goruntime

import _ "unsafe" // for go:linkname

// watchOnce mirrors a variable that forktree's build adds to package sync. A Once
// calls it before its function, and calls the result afterwards.
//
//go:linkname watchOnce sync.watchOnce
var watchOnce func(address uintptr) (done func())

// A span holds the ids of two goroutines. Ids count up, so it tells which others began between them.
type span struct{ before, after uint64 }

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
