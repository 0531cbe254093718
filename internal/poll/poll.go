// Package poll has the two halves of a loop that looks again and again: a look
// that does not wait, and a wait that a context can cut short.
package poll

import (
	"context"
	"time"
)

// Closed reports whether c has been closed. Nothing may ever be sent on c.
func Closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// Sleep reports whether d passed before ctx ended. Once ctx has ended it is
// false however short d is, so a loop that is behind its schedule stops too.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
