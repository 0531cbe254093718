package abi

import (
	"bytes"
	"net/http"
	"reflect"
	"testing"
)

var (
	header   = http.Header{"Accept": {"a", "b"}, "Empty": {""}}
	request  = AppendRequest(nil, "POST", "/a?b", "host", header, []byte("body"))
	response = AppendResponse(nil, 201, header, []byte("body"))
)

func TestRoundTrip(t *testing.T) {
	q, err := ParseRequest(request)
	if err != nil || q.Method != "POST" || q.URI != "/a?b" || q.Host != "host" || string(q.Body) != "body" || !reflect.DeepEqual(HTTPHeader(q.Header), header) {
		t.Errorf("got %+v, %v", q, err)
	}
	r, err := ParseResponse(response)
	if err != nil || r.Status != 201 || string(r.Body) != "body" || !reflect.DeepEqual(HTTPHeader(r.Header), header) {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestOnlyWholeMessagesParse(t *testing.T) {
	for n := range request {
		if _, err := ParseRequest(request[:n]); err == nil {
			t.Errorf("%d bytes of a request parsed", n)
		}
	}
	bad := [][]byte{
		append(bytes.Clone(response), 0),
		AppendResponse(nil, 101, nil, nil),
		AppendResponse(nil, 600, nil, nil),
		AppendResponse(nil, 200, http.Header{"Many": make([]string, MaxFields+1)}, nil),
	}
	for n := range response {
		bad = append(bad, response[:n])
	}
	for _, message := range bad {
		if _, err := ParseResponse(message); err == nil {
			t.Errorf("%.40q parsed", message)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(request)
	f.Add(response)
	f.Fuzz(func(t *testing.T, b []byte) {
		if q, err := ParseRequest(b); err == nil && len(AppendRequest(nil, q.Method, q.URI, q.Host, HTTPHeader(q.Header), q.Body)) != len(b) {
			t.Error("a request changed size")
		}
		if r, err := ParseResponse(b); err == nil && len(AppendResponse(nil, r.Status, HTTPHeader(r.Header), r.Body)) != len(b) {
			t.Error("a response changed size")
		}
	})
}
