//go:build !wasip1

package host

import (
	"context"
	"errors"
)

func call(context.Context, Service, string, []byte) ([]byte, error) {
	return nil, errors.New("this works only inside forktree")
}

// Initialising is never true outside forktree.
func Initialising() bool { return false }

// Borrower is always 0 outside forktree.
func Borrower() (request uint32, goroutine uint64) { return 0, 0 }

// GiveBack does nothing outside forktree.
func GiveBack(uint32) {}
