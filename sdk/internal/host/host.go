// Package host is a function's end of docs/guest-interface.md: the loop that runs
// Go's scheduler between the node's events, and calls that park only their caller.
package host

import (
	"context"

	"github.com/forktree/forktree/internal/abi/hostcall"
)

// A Service is what a call is for.
type Service = hostcall.Service

// The services.
const (
	HTTP     = hostcall.ServiceHTTP
	Database = hostcall.ServiceDatabase
	Part     = hostcall.ServicePart
)

// Call sends the node a payload and waits for its answer. It sends nothing if ctx
// has ended or its deadline has passed. When ctx ends it cancels the call, and
// returns ctx's error at once. Calls that may all stall together have the same to.
func Call(ctx context.Context, service Service, to string, payload []byte) ([]byte, error) {
	return call(ctx, service, to, payload)
}
