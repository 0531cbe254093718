// Package abi is the byte format of the requests and responses that cross
// between forktree and a function. A request is encoded once, at the gateway
// it entered by, and reaches the guest untouched. Guests link this package
// too. docs/guest-interface.md specifies the format for other languages.
package abi

import (
	"encoding/binary"
	"errors"
	"net/http"
	"strings"
)

// SampleHeader is set to "1" on the manifest's sample request when forktree
// itself sends it, so that a function can leave out its side effects.
const SampleHeader = "Forktree-Sample"

// RehearsalHeader is set to "1" on the requests of `forktree rehearse`, and on calls that are known to be for them.
// A call that may or may not be has MaybeRehearsalHeader instead. A client can set neither.
const RehearsalHeader, MaybeRehearsalHeader = "Forktree-Rehearsal", "Forktree-Maybe-Rehearsal"

// ClientAddrHeader holds the client's address as ip:port. The gateway sets it on
// every client's request, and a client cannot.
const ClientAddrHeader = "Forktree-Client-Addr"

// RequestIDHeader is on every request from a gateway, and on every answer.
const RequestIDHeader = "Forktree-Request-Id"

// A guest may put a request's id in one of these on a call to a function: in the first if the call has
// the request's context, and in the second if the request's handler makes the call itself, with another.
const ContextOfHeader, HandlerOfHeader = "Forktree-Context-Of", "Forktree-Handler-Of"

// CallSuffix ends the host names at which functions call each other.
const CallSuffix = ".forktree.internal"

// UncompressedHeader is on the answer to an outbound call if the node has decompressed it.
const UncompressedHeader = "Forktree-Uncompressed"

// EventStream is the media type of server-sent events. Such an answer need never end.
const EventStream = "text/event-stream"

// IsEventStream reports whether a Content-Type is EventStream.
func IsEventStream(contentType string) bool {
	return len(contentType) >= len(EventStream) && strings.EqualFold(contentType[:len(EventStream)], EventStream)
}

// GRPC is the media type of gRPC's messages.
const GRPC = "application/grpc"

// IsGRPC reports whether a Content-Type is GRPC, in any encoding.
func IsGRPC(contentType string) bool {
	rest, found := strings.CutPrefix(contentType, GRPC)
	return found && (rest == "" || rest[0] == '+' || rest[0] == ';')
}

// MaxFields bounds the header fields of one message.
const MaxFields = 1024

// MaxStatus is the highest status of a response.
const MaxStatus = 599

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
	b := BeginRequest(dst, method, uri, host)
	b.addHeader(header)
	return b.End(body)
}

// AppendResponse appends the encoded response to dst.
func AppendResponse(dst []byte, status int, header http.Header, body []byte) []byte {
	b := BeginResponse(dst, status)
	b.addHeader(header)
	return b.End(body)
}

// A Builder encodes a message one field at a time.
type Builder struct {
	encoded         []byte
	countAt, fields int
}

// BeginRequest starts to append a request to dst.
func BeginRequest(dst []byte, method, uri, host string) Builder {
	return beginHeader(appendString(appendString(appendString(dst, method), uri), host))
}

// BeginResponse starts to append a response to dst.
func BeginResponse(dst []byte, status int) Builder {
	return beginHeader(binary.LittleEndian.AppendUint32(dst, uint32(status)))
}

func beginHeader(dst []byte) Builder {
	return Builder{countAt: len(dst), encoded: append(dst, 0, 0, 0, 0)}
}

// AddField adds one line to the header.
func (b *Builder) AddField(name, value []byte) {
	b.encoded = appendString(appendString(b.encoded, name), value)
	b.fields++
}

func (b *Builder) addHeader(header http.Header) {
	for name, values := range header {
		for _, value := range values {
			b.AddField([]byte(name), []byte(value))
		}
	}
}

// Fields is how many have been added.
func (b *Builder) Fields() int { return b.fields }

// End adds the body, and returns dst with the whole message appended.
func (b *Builder) End(body []byte) []byte {
	binary.LittleEndian.PutUint32(b.encoded[b.countAt:], uint32(b.fields))
	return appendString(b.encoded, body)
}

// SetBodyLength is for a message that was encoded with no body, and is to be followed by one.
func SetBodyLength(encoded []byte, size int) {
	binary.LittleEndian.PutUint32(encoded[len(encoded)-4:], uint32(size))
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
	r, err := ParseHead(b)
	if r.Status == http.StatusSwitchingProtocols {
		return Response{}, ErrMalformed
	}
	return r, err
}

// ParseHead is ParseResponse for an answer that may also be a switch of protocols.
func ParseHead(b []byte) (Response, error) {
	d := decoder{rest: b}
	r := Response{Status: int(d.uint32())}
	r.Header, r.Body = d.header(), d.bytes()
	if d.failed || len(d.rest) != 0 || r.Status < 200 && r.Status != http.StatusSwitchingProtocols || r.Status > MaxStatus {
		return Response{}, ErrMalformed
	}
	return r, nil
}

// HTTPHeader gathers fields into a header.
func HTTPHeader(fields []Field) http.Header {
	header := make(http.Header, len(fields))
	values := make([]string, len(fields)) // one allocation, since most names come once
	for i, f := range fields {
		name := http.CanonicalHeaderKey(f.Name)
		if values[i] = f.Value; header[name] == nil {
			header[name] = values[i : i+1 : i+1]
		} else {
			header[name] = append(header[name], f.Value)
		}
	}
	return header
}

func appendString[S string | []byte](dst []byte, s S) []byte {
	return append(binary.LittleEndian.AppendUint32(dst, uint32(len(s))), s...)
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
	// The fields share one string, so first find where they end.
	ahead := *d
	for range 2 * count {
		ahead.bytes()
	}
	if d.failed = ahead.failed; d.failed {
		return nil
	}
	size := len(d.rest)
	text := string(d.rest[:size-len(ahead.rest)])
	next := func() string {
		n := len(d.bytes())
		end := size - len(d.rest)
		return text[end-n : end]
	}
	fields := make([]Field, count)
	for i := range fields {
		fields[i] = Field{Name: next(), Value: next()}
	}
	return fields
}
