// Package abi is the byte format of the requests and responses that cross
// between forktree and a function. A request is encoded once, at the gateway
// it entered by, and reaches the guest untouched. Guests link this package
// too. docs/guest-interface.md specifies the format for other languages.
package abi

import (
	"encoding/binary"
	"errors"
	"net/http"
)

// SampleHeader is set to "1" on the manifest's sample request when forktree
// itself sends it, so that a function can leave out its side effects.
const SampleHeader = "Forktree-Sample"

// MaxFields bounds the header fields of one message.
const MaxFields = 1024

// ErrMalformed is returned for bytes that are not a whole message.
var ErrMalformed = errors.New("malformed message")

// A Field is one line of a header.
type Field struct{ Name, Value string }

// A Request is what a function is asked.
type Request struct {
	Method string
	URI    string // path and query; a whole URL in an outbound request
	Host   string
	Header []Field
	Body   []byte
}

// A Response is what a function answers.
type Response struct {
	Status int
	Header []Field
	Body   []byte
}

// AppendRequest appends the encoded request to dst.
func AppendRequest(dst []byte, method, uri, host string, header http.Header, body []byte) []byte {
	dst = appendString(dst, method)
	dst = appendString(dst, uri)
	dst = appendString(dst, host)
	return appendString(appendHeader(dst, header), body)
}

// AppendResponse appends the encoded response to dst.
func AppendResponse(dst []byte, status int, header http.Header, body []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(status))
	return appendString(appendHeader(dst, header), body)
}

// ParseRequest decodes a request. Its Body points into b; its strings do not.
func ParseRequest(b []byte) (Request, error) {
	d := decoder{rest: b}
	r := Request{Method: string(d.bytes()), URI: string(d.bytes()), Host: string(d.bytes())}
	r.Header, r.Body = d.header(), d.bytes()
	if d.failed || len(d.rest) != 0 {
		return Request{}, ErrMalformed
	}
	return r, nil
}

// ParseResponse decodes a response, whose status must be a final one, from
// 200 to 599. Its Body points into b; its strings do not.
func ParseResponse(b []byte) (Response, error) {
	d := decoder{rest: b}
	r := Response{Status: int(d.uint32())}
	r.Header, r.Body = d.header(), d.bytes()
	if d.failed || len(d.rest) != 0 || r.Status < 200 || r.Status > 599 {
		return Response{}, ErrMalformed
	}
	return r, nil
}

// HTTPHeader gathers fields into a header.
func HTTPHeader(fields []Field) http.Header {
	header := make(http.Header, len(fields))
	for _, f := range fields {
		header.Add(f.Name, f.Value)
	}
	return header
}

func appendString[S string | []byte](dst []byte, s S) []byte {
	return append(binary.LittleEndian.AppendUint32(dst, uint32(len(s))), s...)
}

func appendHeader(dst []byte, header http.Header) []byte {
	countAt, count := len(dst), uint32(0)
	dst = append(dst, 0, 0, 0, 0)
	for name, values := range header {
		for _, value := range values {
			dst = appendString(appendString(dst, name), value)
			count++
		}
	}
	binary.LittleEndian.PutUint32(dst[countAt:], count)
	return dst
}

// A decoder yields zero values once it has failed, so callers check only once.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) uint32() uint32 {
	if d.failed || len(d.rest) < 4 {
		d.failed = true
		return 0
	}
	n := binary.LittleEndian.Uint32(d.rest)
	d.rest = d.rest[4:]
	return n
}

func (d *decoder) bytes() []byte {
	n := d.uint32()
	if uint64(n) > uint64(len(d.rest)) {
		d.failed = true
		return nil
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) header() []Field {
	const smallestField = 8 // two empty strings
	count := d.uint32()
	if count > MaxFields || int(count)*smallestField > len(d.rest) {
		d.failed = true
		return nil
	}
	fields := make([]Field, count)
	for i := range fields {
		fields[i] = Field{Name: string(d.bytes()), Value: string(d.bytes())}
	}
	return fields
}
