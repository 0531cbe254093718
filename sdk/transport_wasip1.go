package sdk

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"
	"unsafe"

	"github.com/forktree/forktree/internal/abi"
)

//go:wasmimport forktree fetch
func fetch(request unsafe.Pointer, size, timeoutMillis uint32) int32

func newTransport() http.RoundTripper {
	http.DefaultTransport = nodeTransport{}
	return nodeTransport{}
}

type nodeTransport struct{}

func (nodeTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	var body []byte
	if r.Body != nil {
		defer r.Body.Close()
		var err error
		if body, err = io.ReadAll(r.Body); err != nil {
			return nil, err
		}
	}
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	var timeoutMillis uint32
	deadline, limited := r.Context().Deadline()
	if limited {
		timeoutMillis = uint32(min(max(time.Until(deadline).Milliseconds(), 0)+1, math.MaxUint32))
	}
	request := abi.AppendRequest(nil, r.Method, r.URL.String(), "", r.Header, body)
	size := fetch(unsafe.Pointer(&request[0]), uint32(len(request)), timeoutMillis)
	if size < 0 {
		if limited && !time.Now().Before(deadline) {
			return nil, context.DeadlineExceeded
		}
		return nil, errors.New(string(takeInput(nil, uint32(-size))))
	}
	response, err := abi.ParseResponse(takeInput(nil, uint32(size)))
	if err != nil {
		return nil, err
	}
	return &http.Response{
		Status:        strconv.Itoa(response.Status) + " " + http.StatusText(response.Status),
		StatusCode:    response.Status,
		Proto:         "HTTP/1.1",
		ProtoMajor:    1,
		ProtoMinor:    1,
		Header:        abi.HTTPHeader(response.Header),
		Body:          io.NopCloser(bytes.NewReader(response.Body)),
		ContentLength: int64(len(response.Body)),
		Request:       r,
	}, nil
}
