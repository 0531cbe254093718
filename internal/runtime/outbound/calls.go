package outbound

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/calls"
)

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

// callFunction is a round trip to this node's gateway. It needs no connection, but both functions see what they would through a transport.
func (r Rules) callFunction(ctx context.Context, callee string, req *http.Request, limits abi.Limits) ([]byte, error) {
	asksForGzip, err := completeHeader(req)
	if err != nil {
		return nil, err
	}
	// The gateway may go on after a call that was given up, when nothing more may be held for it.
	var mu sync.Mutex
	meter := r.bodyMeter()
	defer func() {
		mu.Lock()
		defer mu.Unlock()
		meter = func(int) error { return context.Canceled }
	}()
	call := &calls.Direct{
		Caller: r.Caller, Callee: callee, Method: req.Method, URI: req.URL.RequestURI(), Host: req.Host, Header: req.Header,
		Body: make([]byte, req.ContentLength), Take: func(bytes int) error {
			mu.Lock()
			defer mu.Unlock()
			return meter(bytes)
		},
	}
	_, _ = io.ReadFull(req.Body, call.Body) // of that many bytes in memory
	answer, err := call.Send(ctx)
	if err != nil {
		return nil, err
	}
	if asksForGzip && len(answer.Body) > 0 && slices.ContainsFunc(answer.Header, isGzip) {
		if err := r.decompress(&answer); err != nil {
			return nil, err
		}
	}
	return encodeAnswer(answer, cmp.Or(int(limits.HeaderBytes), maxHeaderBytes))
}

func encodeAnswer(answer abi.Response, mostHeaderBytes int) ([]byte, error) {
	size := 0
	for _, f := range answer.Header {
		size += len(f.Name) + len(f.Value) + len(": \r\n")
	}
	if size > mostHeaderBytes {
		return nil, fmt.Errorf("the response's header is over %d bytes", mostHeaderBytes)
	}
	b := abi.BeginResponse(make([]byte, 0, 2*size+len(answer.Body)), answer.Status)
	for _, f := range answer.Header {
		b.AddField([]byte(f.Name), []byte(f.Value))
	}
	return b.End(answer.Body), nil
}

// completeHeader checks the fields, and adds those that a transport would.
func completeHeader(req *http.Request) (asksForGzip bool, err error) {
	for name, values := range req.Header {
		for i, value := range values {
			if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
				return false, fmt.Errorf("invalid header field %.200q", name)
			}
			values[i] = strings.Trim(value, " \t")
		}
	}
	if agent, given := req.Header["User-Agent"]; !given {
		req.Header.Set("User-Agent", "Go-http-client/1.1")
	} else if agent[0] == "" {
		req.Header.Del("User-Agent")
	}
	asksForGzip = req.Header.Get("Accept-Encoding") == "" && req.Header.Get("Range") == "" && req.Method != http.MethodHead
	if asksForGzip {
		req.Header.Set("Accept-Encoding", "gzip")
	}
	return asksForGzip, nil
}

func isGzip(f abi.Field) bool {
	return f.Name == "Content-Encoding" && strings.EqualFold(f.Value, "gzip")
}

func (r Rules) decompress(answer *abi.Response) error {
	plain, err := gzip.NewReader(bytes.NewReader(answer.Body))
	if err != nil {
		return err
	}
	answer.Header = slices.DeleteFunc(answer.Header, func(f abi.Field) bool { return f.Name == "Content-Encoding" || f.Name == "Content-Length" })
	answer.Header = append(answer.Header, abi.Field{Name: abi.UncompressedHeader, Value: "1"})
	answer.Body, err = r.readBody(plain)
	return err
}
