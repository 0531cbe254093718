package calls

import (
	"context"
	"net/http"

	"github.com/forktree/forktree/internal/abi"
)

// A Direct is a whole call of an instance that has no sockets of its own. It reaches the gateway in memory, and is never written as HTTP.
type Direct struct {
	Caller            *Caller
	Callee            string
	Method, URI, Host string
	Header            http.Header // whose names and values are valid
	Body              []byte
	// Take is told the size of each part of the answer's body, and may end the call.
	Take func(bytes int) error
}

// ServeDirect has serve answer those calls. The end of its context is a hang-up. Call it once.
func (l *Listener) ServeDirect(serve func(context.Context, *Direct) (abi.Response, error)) {
	l.serve = serve
	close(l.open)
}

// Send returns the answer, or else as soon as ctx ends. The gateway may use the call for longer, until its callee has heard of that.
func (d *Direct) Send(ctx context.Context) (abi.Response, error) {
	l := d.Caller.gateway
	if l == nil {
		return abi.Response{}, errNoGateway
	}
	select {
	case <-l.open:
	case <-l.closed:
		return abi.Response{}, errNoGateway
	case <-ctx.Done():
		return abi.Response{}, ctx.Err()
	}
	var answer abi.Response
	var err error
	done := make(chan struct{})
	l.crew.Go(func() {
		defer close(done)
		answer, err = l.serve(ctx, d)
	})
	select {
	case <-done:
	case <-ctx.Done():
	}
	if ctx.Err() != nil { // after a hang-up, the callee may have answered with its work half done
		return abi.Response{}, ctx.Err()
	}
	return answer, err
}
