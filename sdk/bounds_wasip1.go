package sdk

import (
	"context"
	"net/http"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/sdk/internal/goruntime"
	"github.com/forktree/forktree/sdk/internal/host"
)

// A route is what MaxConnsPerHost bounds. The node cannot keep that bound, since
// it gives one set of connections to all transports with the same settings.
type route struct {
	transport    *http.Transport
	scheme, host string
}

type bound struct {
	open  chan struct{} // holds one for each open call
	calls int           // open or waiting
}

// bounds has the routes with a call. It is changed only while pinned.
var bounds = map[route]*bound{}

// awaitConnection waits as long as r would for one of t's MaxConnsPerHost. Where the host
// may choose HTTP/2 it does not, since one connection would then carry many calls (J820).
func awaitConnection(ctx context.Context, t *http.Transport, r *http.Request) (release func(), err error) {
	if t.MaxConnsPerHost <= 0 {
		return func() {}, nil
	}
	if p := protocolsOf(t); p&abi.HTTP1 == 0 || r.URL.Scheme == "https" && p&abi.HTTP2 != 0 {
		return func() {}, nil
	}
	key := route{t, r.URL.Scheme, r.URL.Host}
	goruntime.Pin()
	b := bounds[key]
	if b == nil {
		b = &bound{open: make(chan struct{}, t.MaxConnsPerHost)}
		bounds[key] = b
	}
	b.calls++
	goruntime.Unpin()
	leave := func() {
		goruntime.Pin()
		defer goruntime.Unpin()
		if b.calls--; b.calls == 0 {
			delete(bounds, key)
		}
	}
	select {
	case b.open <- struct{}{}:
		return func() {
			<-b.open
			leave()
		}, nil
	case <-ctx.Done():
		leave()
		return nil, context.Cause(ctx)
	}
}

// waitingCalls counts those that have not been sent, since others hold their bound or their slots.
func waitingCalls() int {
	goruntime.Pin()
	defer goruntime.Unpin()
	calls := host.WaitingCalls()
	for _, b := range bounds {
		calls += b.calls - len(b.open)
	}
	return calls
}
