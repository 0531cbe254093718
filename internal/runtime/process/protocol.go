package process

import (
	"context"
	"errors"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
)

// mismatchPeriod is how long a new server may accept connections and answer none, before it is asked in the other protocol.
const mismatchPeriod = time.Second

var (
	errSpeaksH2C = errors.New("it speaks only HTTP/2, as gRPC servers do; add `protocol: " + manifest.ProtocolH2C +
		"` to the manifest, and for gRPC also `ready: " + manifest.GRPCHealthCheck + "`")
	errWantsGRPC = errors.New("it answers the ready path with 415, as gRPC servers do; say `ready: " + manifest.GRPCHealthCheck +
		"` in the manifest, even if it has no health service")
	errSpeaksHTTP1 = errors.New("it speaks HTTP/1.1, and not HTTP/2 in the clear; say `protocol: " + manifest.ProtocolHTTP1 +
		"` in the manifest, or turn h2c on in the server")
)

// wrongProtocol returns the cure for a server that answers in the other protocol, and then still not in the manifest's.
func (in *instance) wrongProtocol() error {
	other := in.client
	other.h2c = !other.h2c
	ask := func(c client) error {
		_, _, err := c.do(context.Background(), nil, in.fn.ReadyRequest(), time.Now().Add(mismatchPeriod))
		return err
	}
	if ask(other) != nil {
		return nil
	}
	switch _, refused := errors.AsType[unanswered](ask(in.client)); {
	case !refused:
		return nil
	case other.h2c:
		return errSpeaksH2C
	}
	return errSpeaksHTTP1
}

// askReady returns the server's answer at the manifest's ready path, whose status is 0 for none. connected says that the server listens.
func (in *instance) askReady() (answer abi.Response, connected bool) {
	response, _, err := in.client.do(context.Background(), nil, in.fn.ReadyRequest(), time.Time{})
	answer, _ = abi.ParseResponse(response)
	return answer, !errors.Is(err, runtime.ErrNotStarted)
}
