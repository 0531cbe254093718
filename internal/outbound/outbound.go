// Package outbound makes HTTP calls for functions. The connections belong to
// the node, so a clone is born with them open, and a node's clones share them.
package outbound

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/forktree/forktree/internal/abi"
)

const (
	connectionsPerHost = 64
	maxHeaderBytes     = 64 << 10
)

// Rules are one function's limits.
type Rules struct {
	// Owner names those that may share a connection: one release of one function,
	// either warming up or live.
	Owner string
	// AllowHosts holds names, "*.suffix" patterns and addresses. One without a
	// port allows only the scheme's usual port.
	AllowHosts   []string
	MaxBodyBytes int64
}

// A Pool keeps connections open between calls. It is safe for concurrent use.
type Pool struct{ transport *http.Transport }

// NewPool returns a pool with no connections yet.
func NewPool() *Pool {
	return &Pool{&http.Transport{
		DialContext:            (&net.Dialer{Timeout: 10 * time.Second}).DialContext,
		TLSHandshakeTimeout:    10 * time.Second,
		ForceAttemptHTTP2:      true,
		DisableCompression:     true,
		MaxConnsPerHost:        connectionsPerHost,
		MaxIdleConnsPerHost:    connectionsPerHost,
		MaxIdleConns:           16 * connectionsPerHost,
		IdleConnTimeout:        5 * time.Minute,
		MaxResponseHeaderBytes: maxHeaderBytes,
	}}
}

// Close closes the idle connections.
func (p *Pool) Close() { p.transport.CloseIdleConnections() }

// Do makes one round trip, with request and response in package abi's format.
// It follows no redirect: a guest that wants to must ask again, and be checked
// again.
func (p *Pool) Do(ctx context.Context, rules Rules, request []byte) ([]byte, error) {
	asked, err := abi.ParseRequest(request)
	if err != nil {
		return nil, err
	}
	if int64(len(asked.Body)) > rules.MaxBodyBytes {
		return nil, fmt.Errorf("the request's body is over %d bytes; raise max_body_kb in the manifest", rules.MaxBodyBytes)
	}
	// The transport may still read the body after RoundTrip has returned. The
	// guest's Host is left out, since it could pick another site at the address.
	req, err := http.NewRequestWithContext(ctx, asked.Method, asked.URI, bytes.NewReader(bytes.Clone(asked.Body)))
	if err != nil {
		return nil, err
	}
	if !rules.allow(req.URL) {
		return nil, fmt.Errorf("%s://%s is not allowed; use http or https, and add the host to allow_hosts in the manifest", req.URL.Scheme, req.URL.Host)
	}
	req.Header = abi.HTTPHeader(asked.Header)
	if req.Method == http.MethodConnect || req.Header.Get("Upgrade") != "" {
		return nil, fmt.Errorf("tunnels and protocol upgrades are not allowed; make a plain request")
	}
	resp, err := p.transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, rules.MaxBodyBytes+1))
	if err != nil {
		return nil, err
	}
	if int64(len(body)) > rules.MaxBodyBytes {
		return nil, fmt.Errorf("the response's body is over %d bytes; raise max_body_kb in the manifest", rules.MaxBodyBytes)
	}
	return abi.AppendResponse(nil, resp.StatusCode, resp.Header, body), nil
}

func (r Rules) allow(address *url.URL) bool {
	target, ok := targetOf(address)
	return ok && listed(r.AllowHosts, target, usualPorts[address.Scheme])
}
