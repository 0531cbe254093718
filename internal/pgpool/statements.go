package pgpool

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"
	"strings"

	"github.com/forktree/forktree/internal/abi"
)

// errorBytesKept reaches an ErrorResponse's code, which follows its severity.
const errorBytesKept = 256

// Statements follows a client's calls to tell how each statement ended. Its zero value is ready to use.
type Statements struct {
	loans map[uint32]*exchange
}

// An exchange is what a loan has sent and received since it was last ready for a query.
type exchange struct {
	sent     hash.Hash // nil before its first byte
	noWait   bool
	received abi.Stream
	message  []byte // the start of the one that is arriving
	failed   bool
}

// Follow takes a payload of Do, and its answer. It reports each failure at once, and each
// success when it is complete. A statement is known by a digest of its text and
// arguments, or by zero if its answer overtook it.
func (s *Statements) Follow(payload, answer []byte, ended func(statement [sha256.Size]byte, err error)) {
	call, err := abi.ParseSessionCall(payload)
	if err != nil || call.Steps == abi.Greet {
		return
	}
	if call.Steps == abi.GiveBack {
		delete(s.loans, call.Loan)
		return
	}
	if s.loans == nil {
		s.loans = map[uint32]*exchange{}
	}
	e := s.loans[call.Loan]
	if e == nil {
		e = &exchange{}
		s.loans[call.Loan] = e
	}
	if call.Steps&abi.Send != 0 {
		if e.sent == nil {
			e.sent = sha256.New()
			e.sent.Write([]byte(call.Database + "\x00"))
		}
		e.sent.Write(call.Data)
		e.noWait = e.noWait || bytes.Contains(bytes.ToLower(call.Data), []byte(" nowait"))
	}
	for len(answer) > 0 {
		n := min(len(answer), e.received.Expected())
		e.message = append(e.message, answer[:min(n, errorBytesKept-len(e.message))]...)
		e.received.Scan(answer[:n], func(kind, _ byte) {
			e.end(kind, ended)
			e.message = e.message[:0]
		})
		answer = answer[n:]
	}
}

// end deals with a message that has arrived whole.
func (e *exchange) end(kind byte, ended func([sha256.Size]byte, error)) {
	if kind != 'E' && kind != 'Z' {
		return
	}
	var statement [sha256.Size]byte
	if e.sent != nil {
		e.sent.Sum(statement[:0])
	}
	if kind == 'Z' {
		if !e.failed {
			ended(statement, nil)
		}
		e.sent, e.noWait, e.failed = nil, false, false
	} else if code := codeOf(e.message[abi.MessageHeaderBytes:]); !e.answers(code) {
		e.failed = true
		ended(statement, errors.New("SQLSTATE "+code))
	}
}

// answers reports whether an error is what the statement asked about: that its
// write breaks a constraint, or that the lock which it only tried is taken.
func (e *exchange) answers(code string) bool {
	return strings.HasPrefix(code, "23") || code == "55P03" && e.noWait
}

func codeOf(fields []byte) string {
	for field := range bytes.SplitSeq(fields, []byte{0}) {
		if code, ok := bytes.CutPrefix(field, []byte("C")); ok {
			return string(code)
		}
	}
	return "unknown"
}
