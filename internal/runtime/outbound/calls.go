package outbound

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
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

var callReaders = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// callFunction is a round trip to this node's gateway. It needs no connection, and so no transport.
func (r Rules) callFunction(req *http.Request, callee string, limits abi.Limits) ([]byte, error) {
	asksForGzip := req.Header.Get("Accept-Encoding") == "" && req.Header.Get("Range") == "" && req.Method != http.MethodHead
	if asksForGzip {
		req.Header.Set("Accept-Encoding", "gzip")
	}
	encoded, err := encodeCall(req)
	if err != nil {
		return nil, err
	}
	ctx := req.Context()
	answer, hangUp, err := r.Caller.Send(ctx, callee, encoded)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, hangUp)()

	limited := &io.LimitedReader{R: answer, N: cmp.Or(int64(limits.HeaderBytes), maxHeaderBytes)}
	in := callReaders.Get().(*bufio.Reader)
	defer callReaders.Put(in)
	defer in.Reset(nil)
	in.Reset(limited)
	resp, err := readFinalHead(in, req)
	if err != nil && limited.N == 0 {
		err = errLongHeader
	}
	if limited.N = math.MaxInt64; err == nil && asksForGzip {
		err = decompress(resp)
	}
	var whole []byte
	if err == nil {
		whole, err = r.gather(resp)
	}
	if err != nil {
		hangUp()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return whole, nil
}

var errLongHeader = errors.New("the response's header is too long")

func encodeCall(req *http.Request) ([]byte, error) {
	for name, values := range req.Header {
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(strings.Join(values, "")) {
			return nil, fmt.Errorf("invalid header field %.200q", name)
		}
	}
	const usualHeader = 512
	encoded := bytes.NewBuffer(make([]byte, 0, usualHeader+req.ContentLength))
	err := req.Write(encoded)
	return encoded.Bytes(), err
}

// readFinalHead skips interim answers.
func readFinalHead(in *bufio.Reader, req *http.Request) (*http.Response, error) {
	for {
		resp, err := http.ReadResponse(in, req)
		if err != nil || resp.StatusCode >= http.StatusOK || resp.StatusCode == http.StatusSwitchingProtocols {
			return resp, err
		}
	}
}

func decompress(resp *http.Response) error {
	if resp.Body == http.NoBody || !strings.EqualFold(resp.Header.Get("Content-Encoding"), "gzip") {
		return nil
	}
	resp.Header.Del("Content-Encoding")
	resp.Header.Del("Content-Length")
	plain, err := gzip.NewReader(resp.Body)
	resp.Body, resp.Uncompressed = plain, true
	if err == io.EOF { // an empty body
		resp.Body, err = http.NoBody, nil
	}
	return err
}
