package goruntime

import _ "unsafe" // for go:linkname

//go:linkname interrupt runtime.forktreeInterrupt
var interrupt func(goroutine uint64)

// Interrupt makes a goroutine panic, if it sleeps or waits for channels, a Mutex or a WaitGroup.
// It does nothing in a module that lacks forktree's patches. The caller is pinned.
func Interrupt(goroutine uint64) {
	if interrupt != nil {
		interrupt(goroutine)
	}
}
