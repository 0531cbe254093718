package outbound

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"

	"github.com/forktree/forktree/internal/abi"
)

// negotiations tell a guest which protocol a host has chosen for the calls that are open, as soon
// as a handshake has ended. It needs that to keep MaxConnsPerHost, and an answer may be long in coming.
// There is an entry only while a call or a question is open.
type negotiations struct {
	mu   sync.Mutex
	open map[route]*negotiation
}

type route struct{ owner, limits, host string }

type negotiation struct {
	users int // guarded by the map's lock
	ended chan struct{}
	end   func()
	http2 atomic.Bool
}

func (all *negotiations) join(r route) (n *negotiation, leave func()) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if n = all.open[r]; n == nil {
		n = &negotiation{ended: make(chan struct{})}
		n.end = sync.OnceFunc(func() { close(n.ended) })
		all.open[r] = n
	}
	n.users++
	return n, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		n.users--
		if n.users == 0 {
			delete(all.open, r)
		}
	}
}

// watch returns a request that tells n of its connection.
func (n *negotiation) watch(req *http.Request) *http.Request {
	return req.WithContext(httptrace.WithClientTrace(req.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		conn, ok := got.Conn.(interface{ ConnectionState() tls.ConnectionState })
		n.http2.Store(ok && conn.ConnectionState().NegotiatedProtocol == "h2")
		n.end()
	}}))
}

// answer is for a call with abi.AskProtocol.
func (n *negotiation) answer(ctx context.Context) ([]byte, error) {
	select {
	case <-n.ended:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	protocol := byte(abi.HTTP1)
	if n.http2.Load() {
		protocol = abi.HTTP2
	}
	return abi.AppendResponse(nil, http.StatusOK, nil, []byte{protocol}), nil
}
