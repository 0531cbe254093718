package sdk

import (
	"runtime"
	"slices"
	"unsafe"
)

//go:wasmimport forktree take
func take(place unsafe.Pointer)

//go:wasmimport forktree respond
func respond(response unsafe.Pointer, size uint32)

// takeInput reads what the host has ready, into buffer if it fits.
func takeInput(buffer []byte, size uint32) []byte {
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	take(unsafe.Pointer(unsafe.SliceData(buffer)))
	return buffer
}

var (
	requestBuffer []byte
	responses     recorder
)

//go:wasmexport forktree_handle
func handle(size uint32) {
	if function.handler == nil {
		panic("the function has no handler; call sdk.Handle from an init function, since main never runs")
	}
	requestBuffer = takeInput(requestBuffer, size)
	response := responses.serve(function.handler, requestBuffer)
	respond(unsafe.Pointer(&response[0]), uint32(len(response)))
	// Nothing else runs the scheduler between calls. Without this, goroutines
	// starve, and so does a collection if the function has turned them back on.
	runtime.Gosched()
}

//go:wasmexport forktree_snapshot
func beforeSnapshot() {
	for _, hook := range function.beforeSnapshot {
		hook()
	}
	freezeHeap()
}

//go:wasmexport forktree_clone
func afterClone(size uint32) {
	reseed()
	function.identity = string(takeInput(nil, size))
	for _, hook := range function.afterClone {
		hook()
	}
}
