package goruntime

import _ "unsafe" // for go:linkname

// math/rand, math/rand/v2, hash/maphash and new maps all draw on a generator
// inside the Go runtime, which has no public way to be seeded again. These
// declarations mirror runtime/rand.go. If a later Go changes it, the link fails
// or the trial clone of a deploy crashes; numbers never repeat silently.

//go:linkname globalRand runtime.globalRand
var globalRand struct {
	lock  uintptr
	seed  [32]byte
	state [38]uint64
	init  bool
}

//go:linkname randinit runtime.randinit
func randinit()

//go:linkname mrandinit runtime.mrandinit
func mrandinit(*thread)

//go:linkname getm runtime.getm
func getm() *thread

// These mirror a variable that forktree's build adds to math/rand and math/rand/v2.
// A generator of the program's own that was seeded in an earlier generation renews itself.

//go:linkname generation math/rand.generation
var generation uint32

//go:linkname generationV2 math/rand/v2.generation
var generationV2 uint32

// Reseed repeats the runtime's own start-up, which asks the host for a seed. The caller
// is a clone, or will become another snapshot.
func Reseed() {
	generation++
	generationV2++
	globalRand.init = false
	randinit()
	mrandinit(getm()) // WebAssembly has one thread
}
