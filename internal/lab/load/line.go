package load

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"strings"
	"sync/atomic"

	"github.com/pires/go-proxyproto"
)

// A line is a browser's connection: TLS 1.3 and HTTP/2, behind a balancer that names the browser's address as the shipped
// HAProxy does. Any goroutine may use conn and err once opened is closed. The rest is the generator's.
type line struct {
	opened chan struct{}
	conn   *http.ClientConn
	err    error

	node    *node
	users   int  // requests that are on it, or waiting for it to open
	retired bool // it closes when it has no user
}

// browserTLS has Go's default key exchange, which is browsers' too. The handshake's signature is checked, but not who
// made the certificate: the lab did. No session is resumed, since every browser is new.
var browserTLS = &tls.Config{MinVersion: tls.VersionTLS13, NextProtos: []string{"h2"}, InsecureSkipVerify: true} //nolint:gosec

// errHandshake marks a failure that came after the node had taken the connection.
var errHandshake = errors.New("the handshake failed")

func (l *line) open(ctx context.Context, from, to netip.AddrPort) {
	defer close(l.opened)
	transport := &http.Transport{ForceAttemptHTTP2: true, DisableCompression: true}
	transport.DialTLSContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
		dialer := net.Dialer{Timeout: probePatience, KeepAlive: -1}
		socket, err := dialer.DialContext(ctx, "tcp", to.String())
		if err != nil {
			return nil, err
		}
		conn := tls.Client(socket, browserTLS)
		_, err = proxyproto.HeaderProxyFromAddrs(2, net.TCPAddrFromAddrPort(from), socket.RemoteAddr()).WriteTo(socket)
		if err == nil {
			err = conn.HandshakeContext(ctx)
		}
		if err == nil && conn.ConnectionState().NegotiatedProtocol != "h2" {
			err = errors.New("the node does not speak HTTP/2")
		}
		if err != nil {
			socket.Close()
			return nil, fmt.Errorf("%w: %w", errHandshake, err)
		}
		return conn, nil
	}
	l.conn, l.err = transport.NewClientConn(ctx, "https", to.String())
}

// ended is false while it is still opening.
func (l *line) ended() bool {
	select {
	case <-l.opened:
		return l.err != nil || l.conn.Err() != nil
	default:
		return false
	}
}

func (l *line) close() {
	if <-l.opened; l.err == nil {
		l.conn.Close()
	}
}

// errUnsent marks a request that the node has not seen, or has said that it will not begin. A browser sends that again.
var errUnsent = errors.New("the connection took no more requests")

// exchange sends one request on a line that is open.
func (l *line) exchange(ctx context.Context, method, url string, header http.Header, body []byte) (*response, error) {
	var wrote atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { wrote.Store(true) }})
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	got, err := l.conn.RoundTrip(request)
	if err != nil {
		// The library has no names for these two errors.
		declined := strings.Contains(err.Error(), "graceful shutdown GOAWAY") || strings.Contains(err.Error(), "REFUSED_STREAM")
		if declined || !wrote.Load() && ctx.Err() == nil {
			err = fmt.Errorf("%w: %w", errUnsent, err)
		}
		return nil, err
	}
	defer got.Body.Close()
	r := &response{status: got.StatusCode, contentType: []byte(got.Header.Get("Content-Type")), retryAfter: []byte(got.Header.Get("Retry-After"))}
	for name, field := range map[string]*[]byte{"Forktree-Request-Id": &r.requestID, "Forktree-Instance": &r.instance, "Forktree-Snapshot": &r.snapshot} {
		*field, r.repeatedHeader = []byte(got.Header.Get(name)), r.repeatedHeader || len(got.Header[name]) > 1
	}
	r.body, err = io.ReadAll(io.LimitReader(got.Body, maxResponseBytes))
	return r, err
}
