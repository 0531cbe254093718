package abi

import (
	"bytes"
	"testing"
)

// Whatever parses is written back as the same bytes.
func FuzzSessionCalls(f *testing.F) {
	f.Add(AppendSessionCall(nil, SessionCall{Borrow | Send, 7, "orders", []byte("Q"), 0, 0, 0}))
	f.Add(AppendSessionCall(nil, SessionCall{Borrow | Send, 7, "orders", []byte("Q"), 2000, 0, 0}))
	f.Add(AppendSessionCall(nil, SessionCall{Borrow | Send, 7, "orders", []byte("Q"), 0, 0, 3}))
	f.Add([]byte("\x00\x00\x00\x00\x00\x00\x00\x00\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, message []byte) {
		if call, err := ParseSessionCall(message); err == nil && !bytes.Equal(AppendSessionCall(nil, call), message) {
			t.Errorf("%q changed as a session's call", message)
		}
	})
}
