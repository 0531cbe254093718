package goruntime

import (
	"slices"
	"unsafe"
)

// A family is a goroutine or a time.AfterFunc, and all that it starts from then on. The
// runtime hands profiler labels down in just that way, so each family has an empty set of its own.
type family struct {
	_    []struct{} // the labels
	name uint64
}

var families = map[unsafe.Pointer]*family{}

//go:linkname setLabels runtime/pprof.runtime_setProfLabel
func setLabels(labels unsafe.Pointer)

//go:linkname ownLabels runtime/pprof.runtime_getProfLabel
func ownLabels() unsafe.Pointer

// timerLabels mirrors a variable that forktree's build adds to package runtime.
//
//go:linkname timerLabels runtime.timerLabels
var timerLabels func(*Timer) *unsafe.Pointer

// labelsAt is which word of the runtime's g holds the labels.
var labelsAt int

func findLabels() bool {
	const mostWords = 64
	probe := new(family)
	families[unsafe.Pointer(probe)] = probe // which keeps it off the stack
	defer setLabels(ownLabels())
	setLabels(unsafe.Pointer(probe))
	labelsAt = slices.Index(unsafe.Slice((*uintptr)(unsafe.Pointer(getm().running)), mostWords), uintptr(unsafe.Pointer(probe)))
	return labelsAt >= 0
}

func (t *Timer) labels() *unsafe.Pointer {
	if waiter := t.waiter(); waiter != nil {
		return (*unsafe.Pointer)(unsafe.Add(unsafe.Pointer(waiter), uintptr(labelsAt)*unsafe.Sizeof(uintptr(0))))
	}
	if timerLabels != nil {
		return timerLabels(t)
	}
	return new(unsafe.Pointer)
}

func nameOf(labels unsafe.Pointer) uint64 {
	if f := families[labels]; f != nil {
		return f.name
	}
	return 0
}

// Found begins a family with what waits for the timer. The caller is pinned.
func (t *Timer) Found(name uint64) {
	f := &family{name: name}
	families[unsafe.Pointer(f)], *t.labels() = f, unsafe.Pointer(f)
}

// Family names that of what waits for the timer, or is 0. The caller is pinned.
func (t *Timer) Family() uint64 { return nameOf(*t.labels()) }

// Family names the caller's, or is 0.
func Family() uint64 {
	Pin()
	defer Unpin()
	return nameOf(ownLabels())
}
