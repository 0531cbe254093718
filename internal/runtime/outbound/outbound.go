// Package outbound makes HTTP calls for functions, as net/http's DefaultTransport
// would. The connections belong to the node, so a clone is born with them open, and
// the clones of one release share them.
package outbound

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/calls"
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
	// Hold, if set, is told of a response's body as it arrives, and may end the call.
	Hold func(bytes int) error
	// Caller takes calls to other functions. It may be nil.
	Caller *calls.Caller
}

type heldReader struct {
	io.Reader
	hold func(bytes int) error
}

func (r heldReader) Read(into []byte) (int, error) {
	n, err := r.Reader.Read(into)
	return n, cmp.Or(r.hold(n), err)
}

// Do makes one round trip, with request and response in package abi's format, and
// returns as soon as ctx ends. It follows no redirect: a guest that wants to must
// ask again, and be checked again.
func (p *Pool) Do(ctx context.Context, rules Rules, request []byte) ([]byte, error) {
	req, err := rules.prepare(context.WithValue(ctx, callEnded{}, ctx.Done()), request)
	if err != nil {
		return nil, err
	}
	limits, ok := abi.ParseLimits(req.Header.Get(abi.LimitsHeader))
	if req.Header.Del(abi.LimitsHeader); !ok {
		return nil, fmt.Errorf("the header %s is malformed", abi.LimitsHeader)
	}
	if limits.Flags&abi.NoRewind != 0 {
		req.Body, req.GetBody = io.NopCloser(req.Body), nil // http.NoBody could be sent again
	}
	if limits.Flags&abi.NoFragment != 0 {
		asked, _ := abi.ParseRequest(request)
		_, req.URL.RawQuery, _ = strings.Cut(asked.URI, "?")
	}
	if req.URL.Scheme == "https" {
		negotiation, leave := p.negotiations.join(route{rules.Owner, keyOf(limits), req.URL.Host})
		defer leave()
		if limits.Flags&abi.AskProtocol != 0 {
			return negotiation.answer(ctx)
		}
		req = negotiation.watch(req)
	} else if limits.Flags&abi.AskProtocol != 0 {
		return nil, errors.New("only an https host chooses a protocol")
	}
	if callee, isCall := manifest.Callee(req.URL.Host); isCall {
		return rules.callFunction(ctx, callee, req, limits)
	}
	transport, release, err := p.acquire(rules.Owner, limits)
	if err != nil {
		return nil, err
	}
	defer release()
	resp, err := transport.roundTrip(req, limits)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	// The body of a 101 is the bare connection, which no longer heeds ctx.
	if resp.StatusCode < 200 || resp.StatusCode > 599 {
		return nil, fmt.Errorf("the host answered with status %d, which cannot be passed on; protocol upgrades are not allowed", resp.StatusCode)
	}
	body, err := rules.readBody(resp.Body)
	if err != nil {
		return nil, err
	}
	if delete(resp.Header, abi.UncompressedHeader); resp.Uncompressed {
		resp.Header.Set(abi.UncompressedHeader, "1")
	}
	return abi.AppendResponse(nil, resp.StatusCode, resp.Header, body), nil
}

func (r Rules) readBody(from io.Reader) ([]byte, error) {
	return io.ReadAll(heldReader{io.LimitReader(from, r.MaxBodyBytes+1), r.bodyMeter()})
}

// bodyMeter returns what is told the size of each part of one response's body, and says whether it may go on.
func (r Rules) bodyMeter() func(bytes int) error {
	var total int64
	return func(bytes int) error {
		if total += int64(bytes); total > r.MaxBodyBytes {
			return fmt.Errorf("the response's body is over %d bytes; raise max_body_kb in the manifest", r.MaxBodyBytes)
		}
		if r.Hold == nil {
			return nil
		}
		return r.Hold(bytes)
	}
}

// Renew acts on abi.RenewMark. It does not block, so that it can be called before any later call begins.
func (p *Pool) Renew(owner string, request []byte) {
	asked, err := abi.ParseRequest(request)
	limits, ok := abi.ParseLimits(headerOf(asked.Header).Get(abi.LimitsHeader))
	if err != nil || !ok { // Do refuses it
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if o := p.owners[owner]; o != nil {
		if t, found := o.transports.Load(keyOf(limits)); found {
			t.(*transport).due = true
		}
	}
}

// prepare checks a request, and returns it as it is to be sent.
func (r Rules) prepare(ctx context.Context, request []byte) (*http.Request, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	asked, err := abi.ParseRequest(request)
	if err != nil {
		return nil, err
	}
	if int64(len(asked.Body)) > r.MaxBodyBytes {
		return nil, fmt.Errorf("the request's body is over %d bytes; raise max_body_kb in the manifest", r.MaxBodyBytes)
	}
	// The transport may still read the body after RoundTrip has returned.
	req, err := http.NewRequestWithContext(ctx, asked.Method, asked.URI, bytes.NewReader(bytes.Clone(asked.Body)))
	if err != nil {
		return nil, err
	}
	if err := r.checkCall(req.URL); err != nil {
		return nil, err
	}
	if !r.allow(req.URL) {
		return nil, fmt.Errorf("%s://%s is not allowed; use http or https, and add the host to allow_hosts in the manifest", req.URL.Scheme, req.URL.Host)
	}
	// Another Host could pick another site at the same address.
	if req.Host = cmp.Or(asked.Host, req.Host); !r.allow(&url.URL{Scheme: req.URL.Scheme, Host: req.Host}) {
		return nil, fmt.Errorf("the request's Host, %.200q, is not allowed; leave Request.Host empty, or add it to allow_hosts in the manifest", req.Host)
	}
	req.URL.Host, _ = targetOf(req.URL)
	req.Header = headerOf(asked.Header)
	if req.Method == http.MethodConnect || req.Header.Get("Upgrade") != "" {
		return nil, errors.New("tunnels and protocol upgrades are not allowed; make a plain request")
	}
	if req.Close = mayBeTakenForARequest(req.Method, asked.Body); req.Close {
		req.Header.Del("Connection")
	}
	return req, nil
}

func (r Rules) allow(address *url.URL) bool {
	target, ok := targetOf(address)
	return ok && listed(r.AllowHosts, target, usualPorts[address.Scheme])
}

// transportFields are those that net/http reads or writes itself, and knows only
// in this spelling.
var transportFields = []string{
	"Accept-Encoding", "Connection", "Content-Length", "Expect", "Host", "Range", "Trailer", "Transfer-Encoding", "Upgrade", "User-Agent",
}

// headerOf keeps the spelling of other names, on which some servers insist.
func headerOf(fields []abi.Field) http.Header {
	header := make(http.Header, len(fields))
	for _, f := range fields {
		if name := http.CanonicalHeaderKey(f.Name); slices.Contains(transportFields, name) {
			f.Name = name
		}
		header[f.Name] = append(header[f.Name], f.Value)
	}
	return header
}

var requestLine = regexp.MustCompile(`^\s*[A-Z]+ +(/|\*|https?:)`)

// mayBeTakenForARequest reports whether a body must be the last thing on its
// connection. Some servers answer without reading a body, and then take it for the
// next request, whose answer would go to whichever call came after.
func mayBeTakenForARequest(method string, body []byte) bool {
	expected := method == http.MethodPost || method == http.MethodPut || method == http.MethodPatch
	return len(body) > 0 && (!expected || requestLine.Match(body[:min(len(body), 64)]) || bytes.Contains(body, []byte(" HTTP/1.")))
}
