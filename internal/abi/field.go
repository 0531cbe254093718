package abi

import "bytes"

// RequestField returns the value of an encoded request's first field of that
// name, or nil. It allocates nothing: the value points into the request.
func RequestField(request, name []byte) []byte {
	d := decoder{rest: request}
	for range 3 { // the method, the URI and the host
		d.bytes()
	}
	for left := d.uint32(); left > 0 && !d.failed; left-- {
		if found, value := d.bytes(), d.bytes(); bytes.EqualFold(found, name) {
			return value
		}
	}
	return nil
}

// IsSample reports whether an encoded request has SampleHeader.
func IsSample(request []byte) bool { return RequestField(request, []byte(SampleHeader)) != nil }
