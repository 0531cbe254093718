package sdk

import (
	"bytes"
	"net/http"
	"net/url"

	"github.com/forktree/forktree/internal/abi"
)

// A recorder gathers a whole response. Its buffers serve every request, since
// garbage is what wears a clone out.
type recorder struct {
	status  int
	header  http.Header
	body    []byte
	encoded []byte
}

func (r *recorder) Header() http.Header { return r.header }

func (r *recorder) WriteHeader(status int) {
	if r.status == 0 && status >= http.StatusOK { // informational responses are not passed on
		r.status = status
	}
}

func (r *recorder) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	r.body = append(r.body, data...)
	return len(data), nil
}

// serve answers an encoded request. The result is valid until the next call.
func (r *recorder) serve(handler http.Handler, encoded []byte) []byte {
	if r.header == nil {
		r.header = http.Header{}
	}
	clear(r.header)
	r.status, r.body = 0, r.body[:0]
	if request, err := decodeRequest(encoded); err != nil {
		http.Error(r, err.Error(), http.StatusBadRequest)
	} else {
		handler.ServeHTTP(r, request)
	}
	r.WriteHeader(http.StatusOK)
	r.encoded = abi.AppendResponse(r.encoded[:0], r.status, r.header, r.body)
	return r.encoded
}

func decodeRequest(encoded []byte) (*http.Request, error) {
	request, err := abi.ParseRequest(encoded)
	if err != nil {
		return nil, err
	}
	target, err := url.ParseRequestURI(request.URI)
	if err != nil {
		return nil, err
	}
	// One allocation holds the request and its body.
	both := &struct {
		request http.Request
		body    body
	}{request: http.Request{
		Method:        request.Method,
		URL:           target,
		RequestURI:    request.URI,
		Proto:         "HTTP/1.1",
		ProtoMajor:    1,
		ProtoMinor:    1,
		Host:          request.Host,
		Header:        abi.HTTPHeader(request.Header),
		ContentLength: int64(len(request.Body)),
	}}
	both.body.Reset(request.Body)
	both.request.Body = &both.body
	return &both.request, nil
}

type body struct{ bytes.Reader }

func (*body) Close() error { return nil }
