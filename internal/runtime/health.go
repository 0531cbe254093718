package runtime

import (
	"fmt"
	"time"
)

// ErrLeftRunning is an ErrCancelled whose handler may well go on, and keep a worker or a lock. The instance should get a successor.
var ErrLeftRunning = fmt.Errorf("%w", ErrCancelled)

// A Patient is an Instance that can be asked why its requests fail.
type Patient interface {
	// FailsReady reports whether its ready path gives a server's error by the deadline, whatever its lanes hold.
	FailsReady(deadline time.Time) bool
	// AwaitsPermit is how long it has waited for a connection to a host to which it has none, or 0.
	AwaitsPermit() time.Duration
}
