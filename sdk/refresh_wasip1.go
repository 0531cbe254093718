package sdk

import "unsafe"

//go:wasmexport forktree_refresh
func refresh(size uint32) {
	reseed()
	if err := runRefreshHooks(takeInput(nil, size)); err != nil {
		why := []byte(err.Error())
		if len(why) == 0 {
			why = []byte("it failed")
		}
		respond(unsafe.Pointer(&why[0]), uint32(len(why)))
	}
}
