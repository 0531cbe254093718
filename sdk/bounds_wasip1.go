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

	// One HTTP/2 connection carries any number of calls. Where the host may choose that, the first call that has to wait asks the node.
	multiplexed chan struct{} // closed if it has
	stopAsking  func()        // nil until a call has asked
}

// bounds has the routes with a call. It is changed only while pinned.
var bounds = map[route]*bound{}

// awaitConnection waits as long as r would for one of t's MaxConnsPerHost.
func awaitConnection(ctx context.Context, t *http.Transport, r *http.Request) (release func(), err error) {
	if t.MaxConnsPerHost <= 0 || protocolsOf(t)&abi.HTTP1 == 0 {
		return func() {}, nil
	}
	key := route{t, r.URL.Scheme, r.URL.Host}
	goruntime.Pin()
	b := bounds[key]
	if b == nil {
		b = &bound{open: make(chan struct{}, t.MaxConnsPerHost), multiplexed: make(chan struct{})}
		bounds[key] = b
	}
	b.calls++
	var asking context.Context
	if b.calls > cap(b.open) && b.stopAsking == nil && r.URL.Scheme == "https" && protocolsOf(t)&abi.HTTP2 != 0 {
		asking, b.stopAsking = context.WithCancel(context.Background())
	}
	goruntime.Unpin()
	if asking != nil {
		go b.askProtocol(asking, limitsOf(t, r), r.URL.Host)
	}
	leave := func() {
		goruntime.Pin()
		b.calls--
		unused := b.calls == 0
		if unused {
			delete(bounds, key)
		}
		goruntime.Unpin()
		if unused && b.stopAsking != nil {
			b.stopAsking()
		}
	}
	select {
	case b.open <- struct{}{}:
		return func() {
			<-b.open
			leave()
		}, nil
	case <-b.multiplexed:
		return leave, nil
	case <-ctx.Done():
		leave()
		return nil, context.Cause(ctx)
	}
}

// askProtocol leaves the bound in force if the node cannot say.
func (b *bound) askProtocol(ctx context.Context, encodedLimits, hostname string) {
	limits, _ := abi.ParseLimits(encodedLimits)
	if limits.Flags&abi.SingleUse != 0 { // then each call has a connection, whatever it speaks
		return
	}
	limits.Flags = abi.AskProtocol
	question := abi.AppendRequest(nil, http.MethodGet, "https://"+hostname+"/", "", http.Header{abi.LimitsHeader: {limits.String()}}, nil)
	answer, err := host.Call(ctx, host.HTTP, "the protocol of "+hostname, question)
	if response, _ := abi.ParseResponse(answer); err == nil && len(response.Body) == 1 && response.Body[0] == abi.HTTP2 {
		close(b.multiplexed)
	}
}

// waitingCalls counts those that have not been sent, since others hold their bound or their slots.
func waitingCalls() int {
	goruntime.Pin()
	defer goruntime.Unpin()
	calls := host.WaitingCalls()
	for _, b := range bounds {
		select {
		case <-b.multiplexed:
		default:
			calls += b.calls - len(b.open)
		}
	}
	return calls
}
