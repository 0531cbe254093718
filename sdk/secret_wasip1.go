package sdk

import (
	"errors"
	"unsafe"
)

//go:wasmimport forktree secret
func askSecret(name string) int32

func secret(name string) (string, error) {
	size := askSecret(name)
	if size < 0 {
		return "", errors.New(string(takeInput(nil, uint32(-size))))
	}
	value := takeInput(nil, uint32(size))
	return unsafe.String(unsafe.SliceData(value), len(value)), nil
}
