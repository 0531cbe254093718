package abi

import "encoding/binary"

// A Verb says what an SQL call does.
type Verb uint32

const (
	Query Verb = iota + 1 // one statement, and its rows
	Exec                  // no rows; without arguments, several statements are allowed
	Begin                 // the text holds the transaction's modes, such as "READ ONLY"
	Commit
	Rollback
)

// A Form says how a value is written.
type Form uint32

const (
	Null   Form = iota
	Text        // PostgreSQL's text format
	Binary      // its binary format; for arguments only
)

// A Value is an argument, or one cell of a result.
type Value struct {
	Form  Form
	Bytes []byte
}

// An SQLCall is one step that a guest asks its node to take in a database, by
// the blocking import. The SDK now makes a SessionCall instead.
type SQLCall struct {
	Verb        Verb
	Database    string // as the manifest lists it
	Transaction string // as Begin named it; empty outside one
	Text        string
	Arguments   []Value
}

// A Column describes one column of a result.
type Column struct {
	Name string
	Type uint32 // PostgreSQL's OID
}

// An SQLResult is the database's answer, which may be a refusal.
type SQLResult struct {
	State   string // the SQLSTATE of a refusal; empty for success
	Message string // the refusal's text, else the command tag, or for Begin the transaction's name
	Columns []Column
	Cells   []Value // row after row
}

// AppendSQLCall appends the encoded call to dst.
func AppendSQLCall(dst []byte, c SQLCall) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(c.Verb))
	dst = appendString(appendString(appendString(dst, c.Database), c.Transaction), c.Text)
	return appendValues(dst, c.Arguments)
}

// ParseSQLCall decodes a call. Its arguments point into b.
func ParseSQLCall(b []byte) (SQLCall, error) {
	d := decoder{rest: b}
	c := SQLCall{Verb: Verb(d.uint32()), Database: string(d.bytes()), Transaction: string(d.bytes()), Text: string(d.bytes())}
	c.Arguments = d.values()
	if d.failed || len(d.rest) != 0 || c.Verb < Query || c.Verb > Rollback {
		return SQLCall{}, ErrMalformed
	}
	return c, nil
}

// AppendSQLResult appends the encoded result to dst.
func AppendSQLResult(dst []byte, r SQLResult) []byte {
	dst = appendString(appendString(dst, r.State), r.Message)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(r.Columns)))
	for _, column := range r.Columns {
		dst = appendString(binary.LittleEndian.AppendUint32(dst, column.Type), column.Name)
	}
	return appendValues(dst, r.Cells)
}

// ParseSQLResult decodes a result. Its cells point into b.
func ParseSQLResult(b []byte) (SQLResult, error) {
	d := decoder{rest: b}
	r := SQLResult{State: string(d.bytes()), Message: string(d.bytes())}
	r.Columns = make([]Column, d.pairs())
	for i := range r.Columns {
		r.Columns[i] = Column{Type: d.uint32(), Name: string(d.bytes())}
	}
	r.Cells = d.values()
	if d.failed || len(d.rest) != 0 || len(r.Cells) > 0 && (len(r.Columns) == 0 || len(r.Cells)%len(r.Columns) != 0) {
		return SQLResult{}, ErrMalformed
	}
	return r, nil
}

// ValueOverhead is what a value takes beside its bytes.
const ValueOverhead = 8

func appendValues(dst []byte, values []Value) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(values)))
	for _, value := range values {
		dst = appendString(binary.LittleEndian.AppendUint32(dst, uint32(value.Form)), value.Bytes)
	}
	return dst
}

// pairs reads the length of a list whose items are a number and a string.
func (d *decoder) pairs() int {
	count := d.uint32()
	if uint64(count)*ValueOverhead > uint64(len(d.rest)) {
		d.failed = true
		return 0
	}
	return int(count)
}

func (d *decoder) values() []Value {
	values := make([]Value, d.pairs())
	for i := range values {
		if values[i] = (Value{Form(d.uint32()), d.bytes()}); values[i].Form > Binary {
			d.failed = true
		}
	}
	return values
}
