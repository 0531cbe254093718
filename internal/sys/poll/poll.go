// Package poll has the small parts of a loop that looks again and again: a look
// that does not wait, a wait that a context can cut short, and a call to look now.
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

// Nudge wakes whoever receives from c, which must have room for one value. It never
// blocks, and any number of nudges between two looks count as one.
func Nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
