package abi

import (
	"bytes"
	"encoding/binary"
	"iter"
)

// RequestField returns the value of an encoded request's first field of that
// name, or nil. It allocates nothing: the value points into the request.
func RequestField(request, name []byte) []byte {
	d := atHeader(request)
	for left := d.uint32(); left > 0 && !d.failed; left-- {
		if found, value := d.bytes(), d.bytes(); bytes.EqualFold(found, name) {
			return value
		}
	}
	return nil
}

// atHeader passes over a request's method, URI and host.
func atHeader(request []byte) decoder {
	d := decoder{rest: request}
	for range 3 {
		d.bytes()
	}
	return d
}

// RequestFields is RequestField for a name that may repeat.
func RequestFields(request, name []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		d := atHeader(request)
		for left := d.uint32(); left > 0 && !d.failed; left-- {
			if found, value := d.bytes(), d.bytes(); bytes.EqualFold(found, name) && !yield(value) {
				return
			}
		}
	}
}

// PrependField gives an encoded request one more field, unless it has MaxFields. The result is front, which
// is appended to dst, and then rest, which points into the request.
func PrependField(dst, request []byte, name, value string) (front, rest []byte) {
	d := atHeader(request)
	opening := request[:len(request)-len(d.rest)]
	count := d.uint32()
	if d.failed || count >= MaxFields {
		return dst, request
	}
	return appendString(appendString(binary.LittleEndian.AppendUint32(append(dst, opening...), count+1), name), value), d.rest
}

// FirstField is RequestField for one that PrependField has added. It looks at no other.
func FirstField(request []byte, name string) []byte {
	if d := atHeader(request); d.uint32() > 0 && string(d.bytes()) == name {
		return d.bytes()
	}
	return nil
}

// IsSample reports whether an encoded request has SampleHeader.
func IsSample(request []byte) bool { return RequestField(request, []byte(SampleHeader)) != nil }
