// Package hostcall holds the numbers that a guest with a scheduler and its host
// agree on. It is apart from package abi because workers must not link net/http,
// whose initialisers would run at the start of each.
package hostcall

import "time"

// A Service is what a guest's asynchronous call is for.
type Service uint32

// The services. The payload of an HTTP call is a request, and its answer a response.
const (
	ServiceHTTP Service = iota + 1
	ServiceDatabase
	ServicePart // a uint32 lane, and then the next part of its answer
)

// MaxOpenCalls bounds the calls of one guest that have not had their reply.
func MaxOpenCalls(lanes int) int { return max(128, 8*lanes) }

// An EventKind says why the import "wait" returned.
type EventKind uint32

// The events. Those with a size come with that many bytes for the import "take".
const (
	EventNone    EventKind = iota // the time is up
	EventRequest                  // lane, size
	EventHangUp                   // lane: the client of its request has gone. With a size, its grace is over too
	EventAnswer                   // call, size
	EventFailure                  // call, size: why the call has no answer, as text
	EventReturn                   // forktree_serve is to return
)

// CatchUpLimit is how long a new clone may take to run its overdue timers and come to rest.
const CatchUpLimit = 5 * time.Second
