package outbound

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/sys/rawio"
)

// callerKey is the key to the *calls.Caller of a call to a function.
type callerKey struct{}

// ownerOfCalls gives each instance its own connections to functions, since the gateway knows a caller by its connection.
func ownerOfCalls(caller *calls.Caller) string { return fmt.Sprint("calls ", caller.Serial) }

// checkCall refuses a function's address that will not work. It passes any other.
func (r Rules) checkCall(address *url.URL) error {
	target, _ := targetOf(address)
	switch callee, isCall := manifest.Callee(target); {
	case !isCall:
	case !r.Caller.MayCall(callee):
		return fmt.Errorf("the function %s may not be called; add it to calls in the manifest", callee)
	case address.Scheme != "http" || !strings.HasSuffix(target, ":"+usualPorts["http"]):
		return fmt.Errorf("call the function at http://%s/, with no port; the nodes encrypt what goes between them", address.Hostname())
	}
	return nil
}

func (s Screen) dialSocket(ctx context.Context, network, address string, limit time.Duration) (rawio.Socket, error) {
	if callee, isCall := manifest.Callee(address); isCall {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		return ctx.Value(callerKey{}).(*calls.Caller).Dial(ctx, callee)
	}
	host, _, _ := net.SplitHostPort(address) // which the transport has joined
	conn, err := (&net.Dialer{Timeout: limit, Control: s.Control(host)}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return conn.(*net.TCPConn), nil
}

// EndCalls closes the connections to functions of an instance that has ended.
func (p *Pool) EndCalls(caller *calls.Caller) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if o := p.owners[ownerOfCalls(caller)]; o != nil {
		o.closeIdleConnections() // and those that become idle later
	}
}
