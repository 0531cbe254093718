// Package runtime is the boundary between forktree and whatever runs a
// function. Nothing above it knows how a process is snapshotted or cloned.
package runtime

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/runtime/reads"
)

// A Runtime turns artifacts into snapshots, and starts instances from those: as
// replicas, which each start themselves, or as clones of one warm process.
type Runtime interface {
	// Package is Warm for a function that is not cloned. It tries one replica, and returns
	// contents that hold the artifact and no process. No two calls give the same contents.
	Package(ctx context.Context, fn manifest.Function, artifact Artifact, progress Progress) (snapshot.Contents, io.Closer, error)

	// Start is Clone for a replica. It takes a whole image, from Package or from Warm.
	Start(ctx context.Context, spec CloneSpec) (Instance, error)

	// Artifact returns what Package or Warm made a whole image from.
	Artifact(ctx context.Context, img *image.Image) (Artifact, error)

	// Warm cold-starts the function in a process of its own and captures it.
	// The contents stay readable until the closer is closed.
	Warm(ctx context.Context, fn manifest.Function, artifact Artifact, progress Progress) (snapshot.Contents, io.Closer, error)

	// Clone starts one process from an image, which may still be arriving. It
	// returns once the after-clone hook has run. When it returns an error, no
	// process is left behind.
	Clone(ctx context.Context, spec CloneSpec) (Instance, error)

	// Fit answers once, without blocking, whether this node can clone a snapshot.
	Fit(m snapshot.Manifest) <-chan Fit

	Close() error
}

// An Artifact is a function's code, which only its runtime can read: a WebAssembly module, or a server's files.
type Artifact []byte

// MaxArtifactBytes bounds what a client may send for a deploy.
const MaxArtifactBytes = 16 << 30

// A CloneSpec says what to clone and who the clone will be.
type CloneSpec struct {
	ID       string // unique across the fleet and across restarts
	Function manifest.Function
	Image    *image.Image
	// Trace asks for a clone that can serve as a Tracer, though its first touches cost more.
	Trace bool
	// Yield says that other instances are under load, so that a replica's start should take only idle cores.
	Yield bool
	// Grow asks the node to set aside more memory for the clone than it has so far.
	// If it is nil, there is no more.
	Grow func(bytes int64) bool
	// Hold, unless nil, is called once a clone has been restored, and before it has run. The clone stays frozen until
	// that returns, and is killed after an error. gone is closed if it dies. Only a runtime with costly forks calls it.
	Hold func(gone <-chan struct{}) error
	// MustDeclare says that a replica can take the clone's place, and lets it end with ErrUndeclaredCall.
	MustDeclare bool
	// History, unless nil, is told how a replica's start went.
	History *reads.History
	// Judged, unless nil, may be called once for a replica, before or after Start returns. lacks describes
	// the hosts that its start did without, and is empty if it did as well as the revision's first.
	Judged func(lacks string)
	// AskRunning, unless nil, sends a request to an instance that is in service. anyRuns is false if there is none, and the
	// response is nil if none answered.
	AskRunning func(ctx context.Context, request []byte) (response []byte, anyRuns bool)
}

// An Instance is one cloned process. It runs as many requests at a time as its
// function has lanes, and is killed as soon as its image is lost.
type Instance interface {
	// Invoke runs a request in package abi's format and appends the response
	// to dst. ctx ends when the client hangs up: the function is told, and Invoke
	// still waits until the instance is free for another request. It gives up
	// after the function's timeout. After any error but an Overdue or one that CostsOneRequest the
	// instance must not be given another request, and is to be stopped.
	Invoke(ctx context.Context, dst, request []byte) ([]byte, error)

	// Retiring is closed when the instance wants no further request, and is to be
	// stopped and replaced. It may be nil.
	Retiring() <-chan struct{}

	// Stop is for an instance that has no request, unless one is Overdue. It returns at once, and the
	// process ends when its work is done, or at the latest after the function's
	// grace. It may be called more than once.
	Stop()

	// Kill ends the process without waiting. It may be called at any time.
	Kill()

	// Gone is closed once the process has been reaped.
	Gone() <-chan struct{}

	// CutOff describes the unfinished work that the process had when it ended, and
	// is empty if it had none. It is valid once Gone is closed.
	CutOff() string

	PID() int
}

// A Mortal is an Instance that can say why its process ended unasked.
type Mortal interface {
	// Fate is not nil once Gone is closed.
	Fate() error
}

// A Hurrier is an Instance that can stop without waiting for its requests.
type Hurrier interface {
	// Hurry is Stop, but the grace begins once the answers' bodies are closed, if not before. Other open requests may fail.
	Hurry()
}

// A Streamer is an Instance whose messages need not be whole.
type Streamer interface {
	// Exchange is Invoke, but returns as soon as the answer's head is there. The timeout bounds the wait for that, from
	// the last piece of the request's body. ctx counts only until then. The request is open until the answer's Body,
	// if it has one, has been closed. Errors from that wrap ErrCrashed, ErrBadResponse or ErrIdle, or follow its Close.
	Exchange(ctx context.Context, dst []byte, request exchange.Request) (exchange.Answer, error)
}

// A HandledBody is an answer's Body that knows when its handler has returned.
type HandledBody interface {
	// Over is as in Overdue, once the body has been closed.
	Over() <-chan struct{}
}

// A Prober is a Streamer whose open streams may leave it free for requests.
type Prober interface {
	// Probe asks whether the instance is ready, whatever its lanes hold. It reports whether any answer came by the deadline.
	// threads is how many it has that a stream could occupy.
	Probe(deadline time.Time) (threads int, answered bool)
}

// A Caller is an Instance for whose open calls the node holds memory.
type Caller interface {
	HeldBytes() int64
}

// A Grower is an Instance that knows how near its memory has brought it to Retiring.
type Grower interface {
	// Grown is 1 at that point.
	Grown() float64
}

// An Overdue is an ErrTimeout from an instance that still waits for the handler. Its lane stays taken meanwhile.
type Overdue struct {
	// Over is closed when that wait is. If the handler has not returned, the instance is Retiring by then.
	Over <-chan struct{}
}

func (*Overdue) Error() string { return ErrTimeout.Error() }
func (*Overdue) Unwrap() error { return ErrTimeout }

// A Settler is an Instance whose sample may leave work behind that requests rely on,
// such as the refresh of a cache.
type Settler interface {
	// Settle waits for that work, once, between the sample and the first request.
	// After an error the instance must not serve.
	Settle(ctx context.Context) error
}

// A Pipeliner is an Instance that can be given its next requests while all its lanes
// are taken. It then goes on without waiting for the node, whose threads may be
// kept from a core for longer than a request takes.
type Pipeliner interface {
	// InvokePipelined is Invoke for pool.MostFollowers more callers than lanes, and also says how long the
	// request had the instance. If it has not begun within patience, it returns
	// ErrOccupied. The answer need not be whole, as with a Streamer.
	InvokePipelined(ctx context.Context, dst, request []byte, patience time.Duration) (_ exchange.Answer, took time.Duration, _ error)
}

// ErrBreaksContract matches an error from Warm that says the program was seen to break the rules for clones.
var ErrBreaksContract = errors.New("the function does not meet the rules of `clone:`")

// ErrOccupied means that the function never saw the request, and that the
// instance is still in use.
var ErrOccupied = errors.New("the instance is still busy with the request before")

// Errors from Invoke wrap one of these. Only ErrNotStarted promises that the
// function never saw the request.
var (
	ErrNotStarted = errors.New("the instance was gone before it got the request")
	ErrTimeout    = errors.New("the function ran past its timeout")
	ErrCrashed    = errors.New("the instance died while it had the request")
	// ErrBadResponse costs one request: the instance has shown that it still serves.
	ErrBadResponse = errors.New("the function gave no response that can be passed on")
)

var (
	// ErrCancelled is an ErrTimeout from an instance that was told to drop the request, and has shown that it still serves.
	ErrCancelled = fmt.Errorf("%w, and the request was cancelled", ErrTimeout)
	// ErrIdle is an ErrTimeout that says nothing against the instance.
	ErrIdle = fmt.Errorf("%w: nothing was sent either way for its idle_timeout", ErrTimeout)
)

// CostsOneRequest reports whether an instance may go on serving after an error.
func CostsOneRequest(err error) bool {
	return errors.Is(err, ErrBadResponse) || errors.Is(err, ErrCancelled) || errors.Is(err, ErrIdle) || errors.Is(err, exchange.ErrClosed)
}
