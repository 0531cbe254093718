package abi

import "encoding/binary"

// A Step is a set of things that a SessionCall does, in this order.
type Step uint32

const (
	// Greet stands alone. Its answer is what a server says to a client that it
	// has let in, up to the first ReadyForQuery.
	Greet Step = 1 << iota
	// Borrow waits for a clean session, and gives it the call's Loan as its number.
	Borrow
	// Send writes the call's Data to the session.
	Send
	// Receive waits for bytes from the session. They are the call's answer.
	Receive
	// GiveBack stands alone. Whatever the session is doing is cancelled or rolled back. Before a snapshot
	// it has an answer if a lock was left, which fails the deploy unless the loan is given back a second
	// time, as when the guest closes the connection that would have kept it.
	GiveBack
)

// MaxSessionBytes is the most that one SessionCall should send, and the most
// that it receives.
const MaxSessionBytes = 64 << 10

// ExecModeParameter is in the answer to Greet if the database's address has default_query_exec_mode. Its value is pgx's number for the mode.
const ExecModeParameter = "forktree.query_exec_mode"

// A SessionCall lets a guest speak PostgreSQL's own protocol, on a session that
// its node has opened. A call that fails or is cancelled ends the loan.
type SessionCall struct {
	Steps    Step
	Loan     uint32 // chosen by the guest
	Database string // as the manifest lists it
	Data     []byte
	// A session that is borrowed is no older, and has been idle no longer, than these. A zero asks nothing.
	LifetimeMillis, IdleMillis uint32
	Borrower                   Borrower
}

// A Borrower says who wants a session. One that holds a session may be waiting for a second. Any part may be 0.
type Borrower uint32

const requestBits, turnBits = 11, 4

// Turns is the highest Turn.
const Turns = 1<<turnBits - 1

// RequestBorrower returns the part that a request's goroutines share.
func RequestBorrower(request, turn int) uint32 { return uint32(request | turn<<(requestBits+1)) }

// NewBorrower takes that part, and keeps the low bits of the goroutine's number.
func NewBorrower(request uint32, goroutine uint64, keeps bool) Borrower {
	b := Borrower(goroutine)<<(requestBits+1+turnBits) | Borrower(request)
	if keeps {
		b |= 1 << requestBits
	}
	return b
}

// Turn tells a request from those that had its number just before. Their goroutines may still be at work.
func (b Borrower) Turn() uint32 { return b.Goroutine() & Turns }

// Request tells apart those that an instance has at once.
func (b Borrower) Request() uint32 { return uint32(b) & (1<<requestBits - 1) }

// Keeps says that the session is for a transaction or a Conn, and not for one statement.
func (b Borrower) Keeps() bool { return b>>requestBits&1 != 0 }

// Goroutine tells apart those of a request.
func (b Borrower) Goroutine() uint32 { return uint32(b) >> (requestBits + 1) }

// AppendSessionCall appends the encoded call to dst.
func AppendSessionCall(dst []byte, c SessionCall) []byte {
	dst = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(dst, uint32(c.Steps)), c.Loan)
	dst = appendString(appendString(dst, c.Database), c.Data)
	if c.LifetimeMillis|c.IdleMillis|uint32(c.Borrower) == 0 {
		return dst
	}
	dst = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(dst, c.LifetimeMillis), c.IdleMillis)
	if c.Borrower == 0 {
		return dst
	}
	return binary.LittleEndian.AppendUint32(dst, uint32(c.Borrower))
}

// ParseSessionCall decodes a call. Its data points into b.
func ParseSessionCall(b []byte) (SessionCall, error) {
	d := decoder{rest: b}
	c := SessionCall{Steps: Step(d.uint32()), Loan: d.uint32(), Database: string(d.bytes()), Data: d.bytes()}
	known := c.Steps == Greet || c.Steps == GiveBack || c.Steps&^(Borrow|Send|Receive) == 0
	if len(d.rest) > 0 {
		c.LifetimeMillis, c.IdleMillis = d.uint32(), d.uint32()
		last := c.LifetimeMillis | c.IdleMillis
		if len(d.rest) > 0 {
			last = d.uint32()
			c.Borrower = Borrower(last)
		}
		known = known && last != 0
	}
	if d.failed || len(d.rest) != 0 || !known {
		return SessionCall{}, ErrMalformed
	}
	return c, nil
}

// MessageHeaderBytes is the length of the kind and the size that begin each of
// PostgreSQL's messages. The size counts its own four bytes.
const MessageHeaderBytes = 5

// A Stream finds those messages in bytes that arrive in any pieces, and keeps none.
type Stream struct {
	header [MessageHeaderBytes]byte
	have   int    // of the header
	left   uint32 // of the body
}

// Scan calls ended with the kind and the last byte of each message that ends in data.
func (s *Stream) Scan(data []byte, ended func(kind, last byte)) {
	for len(data) > 0 {
		var n int
		if s.have < MessageHeaderBytes {
			n = copy(s.header[s.have:], data)
			s.have += n
			s.left = binary.BigEndian.Uint32(s.header[1:]) - 4 // a size below 4 leaves the stream inside a message
		} else {
			n = int(min(s.left, uint32(len(data))))
			s.left -= uint32(n)
		}
		if s.have == MessageHeaderBytes && s.left == 0 {
			s.have = 0
			ended(s.header[0], data[n-1])
		}
		data = data[n:]
	}
}

// InMessage reports whether a message has begun and not ended.
func (s *Stream) InMessage() bool { return s.have > 0 }

// Expected is how many bytes can come next with no message ending before the last of them.
func (s *Stream) Expected() int {
	if s.have < MessageHeaderBytes {
		return MessageHeaderBytes - s.have
	}
	return int(min(s.left, MaxSessionBytes))
}
