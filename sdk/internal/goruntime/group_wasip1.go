package goruntime

import "unsafe"

// A goroutine inherits its profiler labels, and nothing else, from the one that starts it. So a group is an empty set of labels.

//go:linkname setLabels runtime/pprof.runtime_setProfLabel
func setLabels(labels unsafe.Pointer)

//go:linkname labels runtime/pprof.runtime_getProfLabel
func labels() unsafe.Pointer

// groups is never written. From each of its bytes on it reads as an empty set, which is a slice.
var groups [mostGroups + unsafe.Sizeof([]byte{})]byte

const mostGroups = 1 << 16

// SetGroup puts the caller, and the goroutines that it starts from now on, in a group from 1 to mostGroups.
func SetGroup(group int) { setLabels(unsafe.Pointer(&groups[group])) }

// Group returns the caller's, or 0 if it has none or has set labels of its own.
func Group() int {
	if group := (uintptr(labels()) - uintptr(unsafe.Pointer(&groups))) / unsafe.Sizeof(groups[0]); group <= mostGroups {
		return int(group)
	}
	return 0
}
