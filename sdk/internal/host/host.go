// Package host is a function's end of docs/guest-interface.md: the loop that runs
// Go's scheduler between the node's events, and calls that park only their caller.
package host

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/forktree/forktree/internal/abi/hostcall"
)

// A Service is what a call is for.
type Service = hostcall.Service

// The services.
const (
	HTTP     = hostcall.ServiceHTTP
	Database = hostcall.ServiceDatabase
)

// RehearsalIdentity is what a rehearsal has for the identity that other starts lack.
const RehearsalIdentity = "rehearsal/0"

// Call sends the node a payload and waits for its answer. It sends nothing if ctx
// has ended or its deadline has passed. When ctx ends it cancels the call, and
// returns ctx's error at once. Calls that may all stall together have the same to.
func Call(ctx context.Context, service Service, to string, payload []byte) ([]byte, error) {
	if hold := HoldBack; hold != nil && hold(service, payload) {
		return nil, errors.New("the call was held back, since the instance is ending")
	}
	answer, err := call(ctx, service, to, payload)
	if err != nil && err != context.Canceled {
		NoteFailure()
	}
	if observe := ObserveAnswer; observe != nil {
		observe(service, payload, answer)
	}
	return answer, err
}

// Announce comes before a call that the program asks for, in the goroutine that asks.
func Announce(service Service, payload []byte) {
	if observe := Observe; observe != nil {
		observe(service, payload)
	}
}

// Observe, if set, hears of each call in its caller's goroutine.
var Observe func(service Service, payload []byte)

// HoldBack, if set, says which calls fail without being sent.
var HoldBack func(service Service, payload []byte) bool

// ObserveAnswer, if set, hears how each call ended.
var ObserveAnswer func(service Service, payload, answer []byte)

var failures atomic.Uint32

// NoteFailure counts a call whose answer says that it may succeed later.
func NoteFailure() { failures.Add(1) }

// Failures counts those, and the calls that had no answer. It wraps around.
func Failures() uint32 { return failures.Load() }
