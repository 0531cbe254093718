// Package preflight examines a snapshot and its trial clones before it is published, and refuses
// a deploy that is seen to break the contract of clone. It reports what it saw, and infers nothing.
package preflight

import (
	"context"

	"github.com/forktree/forktree/internal/runtime"
)

// A Starter starts a trial clone of the snapshot under examination. The caller
// ends the clone, and waits until it is gone.
type Starter func(ctx context.Context, trial Trial) (runtime.Instance, error)

// A Trial says how a trial clone differs from one that serves.
type Trial struct {
	// TimersDue moves the clone's monotonic clock far ahead, and holds its calls
	// back: they are observed, and never reach their host. The Starter then returns
	// once the clone has come to rest, or has had time enough to.
	TimersDue bool
	// Observe hears of every call that the clone makes, from any goroutine.
	Observe func(Call)
}

// A Call is something that a trial clone sent, or tried to.
type Call struct {
	// To is "host:port", or the name of a database in the manifest's databases.
	To       string
	Database bool
	// HTTP is the request in package abi's format, if the runtime can see it as
	// one. Otherwise Bytes is what was sent, which may be encrypted or empty.
	HTTP, Bytes []byte
	// Idle means that the call only opened or checked a connection.
	Idle bool
}
