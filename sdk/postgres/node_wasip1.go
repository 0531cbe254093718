package postgres

import (
	"errors"
	"unsafe"
)

//go:wasmimport forktree sql
func askSQL(call unsafe.Pointer, size, timeoutMillis uint32) int32

//go:wasmimport forktree take
func take(place unsafe.Pointer)

func askNode(call []byte, timeoutMillis uint32) ([]byte, error) {
	size := askSQL(unsafe.Pointer(&call[0]), uint32(len(call)), timeoutMillis)
	answer := make([]byte, max(size, -size))
	take(unsafe.Pointer(unsafe.SliceData(answer)))
	if size < 0 {
		return nil, errors.New(string(answer))
	}
	return answer, nil
}
