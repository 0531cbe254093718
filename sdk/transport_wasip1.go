package sdk

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/sdk/internal/goruntime"
	"github.com/forktree/forktree/sdk/internal/host"
)

const noSockets = "a WebAssembly function has no sockets: for HTTP give the client, or the library that makes it, http.DefaultTransport itself as its Transport; " +
	"for PostgreSQL use github.com/forktree/forktree/sdk/postgres; for Redis or anything else deploy an ordinary server, with runtime: process"

// newTransport keeps http.DefaultTransport the value that it was, since packages
// that were initialised earlier may hold it, and others assert its type.
func newTransport() http.RoundTripper {
	goruntime.ExplainSockets(noSockets)
	t := http.DefaultTransport.(*http.Transport)
	t.TLSNextProto = map[string]func(string, *tls.Conn) http.RoundTripper{ownProtocols: nil} // HTTP/2 would claim "https"
	beginUse(t)                                                                              // a clone is born with the node's connections
	t.RegisterProtocol("http", nodeTransport{t})
	t.RegisterProtocol("https", nodeTransport{t})
	goruntime.CarrierOf = carrierOf
	return t
}

// carrierOf has the node carry any other transport's calls too. A dialer of the program's
// own is left to run, since it may lead to a listener inside the program.
func carrierOf(t *http.Transport) http.RoundTripper {
	if hasOwnDialer(t) {
		return nil
	}
	return nodeTransport{t}
}

type nodeTransport struct{ settings *http.Transport }

func (t nodeTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	var body []byte
	if r.Body != nil {
		defer r.Body.Close()
		var err error
		if body, err = io.ReadAll(r.Body); err != nil {
			return nil, err
		}
	}
	if r.ContentLength > 0 && r.ContentLength != int64(len(body)) {
		return nil, errors.New("the request's ContentLength is not the length of its body")
	}
	if len(r.Trailer) > 0 {
		return nil, errors.New("a request's trailers cannot be passed on; send them as headers")
	}
	if err := checkSettings(t.settings, r); err != nil {
		return nil, err
	}
	header := callHeader(r)
	if t.settings.DisableCompression && header.Get("Accept-Encoding") == "" {
		header = header.Clone()
		header.Set("Accept-Encoding", "identity") // or the node would ask for gzip
	}
	if limits := limitsOf(t.settings, r); limits != "" {
		header = header.Clone()
		header.Set(abi.LimitsHeader, limits)
	}
	ctx := r.Context()
	if _, timed := r.Context().Deadline(); r.Cancel != nil && !timed { // Client.Timeout sets both
		var cancel context.CancelCauseFunc
		ctx, cancel = context.WithCancelCause(ctx)
		defer cancel(nil)
		go func(done <-chan struct{}) {
			select {
			case <-r.Cancel:
				cancel(errors.New("net/http: request canceled"))
			case <-done:
			}
		}(ctx.Done())
	}
	method := r.Method
	if method == "" {
		method = http.MethodGet
	}
	trace := httptrace.ContextClientTrace(ctx)
	if trace != nil && ctx.Err() == nil {
		traceSending(trace)
	}
	url := r.URL.String()
	if r.URL.Fragment != "" && strings.Contains(r.URL.RawQuery, "#") {
		url = url[:strings.LastIndexByte(url, '#')]
	}
	payload := abi.AppendRequest(nil, method, url, r.Host, header, body)
	release, err := awaitConnection(ctx, t.settings, r)
	if err != nil {
		return nil, err
	}
	defer release()
	if limit := t.settings.ResponseHeaderTimeout; limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, limit)
		defer cancel()
	}
	renew, undo := beginUse(t.settings)
	if renew {
		payload = append([]byte(abi.RenewMark), payload...)
	}
	answer, err := host.Call(ctx, host.HTTP, r.URL.Host, payload)
	if err != nil && renew { // the node may not have heard
		undo()
	}
	if err != nil && ctx.Err() != nil {
		return nil, context.Cause(ctx) // as net/http does
	}
	if err != nil {
		return nil, callError(err.Error())
	}
	response, err := abi.ParseResponse(answer)
	if err != nil {
		return nil, err
	}
	if trace != nil && trace.GotFirstResponseByte != nil {
		trace.GotFirstResponseByte()
	}
	header = abi.HTTPHeader(response.Header)
	_, uncompressed := header[abi.UncompressedHeader]
	delete(header, abi.UncompressedHeader)
	return &http.Response{
		Status:        strconv.Itoa(response.Status) + " " + http.StatusText(response.Status),
		StatusCode:    response.Status,
		Proto:         "HTTP/1.1",
		ProtoMajor:    1,
		ProtoMinor:    1,
		Header:        header,
		Body:          io.NopCloser(bytes.NewReader(response.Body)),
		ContentLength: contentLength(method, response.Status, header),
		Uncompressed:  uncompressed,
		Request:       r,
	}, nil
}

// contentLength is what the host announced, or -1. After HEAD it is not the body's.
func contentLength(method string, status int, header http.Header) int64 {
	if method != http.MethodHead && (status == http.StatusNoContent || status == http.StatusNotModified) {
		return 0
	}
	if length, err := strconv.ParseInt(header.Get("Content-Length"), 10, 64); err == nil {
		return length
	}
	return -1
}

// callHeader returns the header to send. Only a call to a function gets the request's id, which its node takes off again.
func callHeader(r *http.Request) http.Header {
	if !strings.HasSuffix(r.URL.Hostname(), abi.CallSuffix) {
		return r.Header
	}
	name := abi.ContextOfHeader
	id, _ := r.Context().Value(requestIDKey{}).([]string)
	if id == nil {
		name, id = abi.HandlerOfHeader, requests.handledID()
	}
	if id == nil || r.Header == nil {
		return r.Header
	}
	header := r.Header.Clone()
	header[name] = id
	return header
}
