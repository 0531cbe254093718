package abi

import (
	"bytes"
	"testing"
)

// Whatever parses is written back as the same bytes.
func FuzzSQLMessages(f *testing.F) {
	values := []Value{{Form: Null}, {Text, []byte("7")}}
	f.Add(AppendSQLCall(nil, SQLCall{Query, "orders", "name", "SELECT $1, $2", values}))
	f.Add(AppendSQLResult(nil, SQLResult{Message: "SELECT 2", Columns: []Column{{"n", 23}}, Cells: values}))
	f.Add(AppendSessionCall(nil, SessionCall{Borrow | Send, 7, "orders", []byte("Q"), 0, 0}))
	f.Add(AppendSessionCall(nil, SessionCall{Borrow | Send, 7, "orders", []byte("Q"), 2000, 0}))
	f.Add([]byte("\x00\x00\x00\x00\x00\x00\x00\x00\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, message []byte) {
		if call, err := ParseSQLCall(message); err == nil && !bytes.Equal(AppendSQLCall(nil, call), message) {
			t.Errorf("%q changed as a call", message)
		}
		if call, err := ParseSessionCall(message); err == nil && !bytes.Equal(AppendSessionCall(nil, call), message) {
			t.Errorf("%q changed as a session's call", message)
		}
		if result, err := ParseSQLResult(message); err == nil && !bytes.Equal(AppendSQLResult(nil, result), message) {
			t.Errorf("%q changed as a result", message)
		}
	})
}
