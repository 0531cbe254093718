// Package exchange is a request and its answer, as the gateway, the hop between nodes and the runtimes pass them on.
//
// Each is a head in package abi's format, which holds as much of the body as was there at once. A small message is
// whole in its head, and costs nothing more. The rest of any other follows in a Body.
//
// The commit point is the return of an Answer. Until then a failure is an error, of which the gateway makes a problem
// document or another try. From then on it is an error from the answer's Body, and the client's stream is aborted.
//
// The request and the answer are two halves. Each ends once, as whole or as aborted, and the exchange is over when both have.
// So an answer that is whole before its request has a Body all the same. See EarlyEnd.
package exchange

import (
	"errors"
	"io"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/plan/route"
)

// WholeBytes is the most of a body that anybody waits for in order to pass a message on whole.
const WholeBytes = 1 << 20

// PieceBytes bounds what one call of Next returns.
const PieceBytes = 64 << 10

// UnknownLength is the Length of a body whose sender has stated none.
const UnknownLength = -1

// A Request is what a function is asked.
//
// Whoever takes it leaves Body alone for as long as possible. It can be tried elsewhere only
// after an error that says that the function has not seen it, and only if Body is untouched.
// A taker that has begun to read Body closes it, and is done with its pieces, by the time that
// it returns an error or a whole answer, or else by the time that Close of the answer's Body returns.
type Request struct {
	Head   []byte
	Body   Body  // nil if the request is whole
	Length int64 // of all of the body, the part in Head included; it counts only with a Body

	// Upgrade is the protocol that the client asks to switch to, such as "websocket". Head then has the whole
	// request, without Connection and Upgrade. Body is what the client sends after the switch, and is read only then.
	Upgrade string

	// Moved, unless nil, hears that the function has read more of Body. Buffers may hide that from its sender for long.
	Moved func()

	// Hints, unless nil, takes the fields of a 103 Early Hints. It never waits, and is not called once there is an Answer or an error.
	Hints func([]abi.Field)

	// Bond, unless nil, says which instances may have it.
	Bond *route.Bond
}

// An Answer is what a function answers. abi.ParseHead reads its head.
//
// With a Body, the head has a Content-Length field if the function stated one. After a switch of protocols,
// the status is 101, the head has the Upgrade field, and Body is what the server sends from then on.
type Answer struct {
	Head    []byte
	Body    Body        // nil if the answer is whole; whoever gets one must close it
	Trailer []abi.Field // of a whole answer
}

// A Body is the rest of a message. Nothing is read ahead of its reader, so a slow one slows the sender.
// It lends its own buffers, so that one that is idle need not hold any.
type Body interface {
	// Next waits for more, and returns either a piece or an error. The piece is valid until the next call of Next,
	// even if Close comes first. Only io.EOF says that the body is whole. After any other error
	// the message must be aborted, so that its receiver cannot take it for whole.
	Next() ([]byte, error)

	// Trailer is valid once Next has returned io.EOF or EarlyEnd.
	Trailer() []abi.Field

	// Close makes Next fail, also a call that waits. Before io.EOF, it tells the sender that
	// the reader has left. Any goroutine may call it, at any time, and more than once.
	Close()
}

// EarlyEnd is what Next returns, once, if an answer is whole while the function still reads the request. It is an empty piece,
// and no other is. The call after it waits until the request has ended too, and a Close before then aborts the request.
func EarlyEnd() ([]byte, error) { return []byte{}, nil }

// IsEarlyEnd takes the results of Next.
func IsEarlyEnd(piece []byte, err error) bool { return len(piece) == 0 && err == nil }

var (
	// ErrClosed is from Next after Close.
	ErrClosed = errors.New("the body's reader has left")
	// ErrTooLarge is from Gather.
	ErrTooLarge = errors.New("the body is too large to be passed on whole")
)

// Gather makes a message whole. It appends the rest of the body to a head that
// holds the first inHead bytes of it, and closes the body. limit bounds all of it.
func Gather(head []byte, inHead int, rest Body, limit int64) ([]byte, error) {
	defer rest.Close()
	bodyAt := len(head) - inHead
	for int64(len(head)-bodyAt) <= limit {
		piece, err := rest.Next()
		if err == io.EOF {
			abi.SetBodyLength(head[:bodyAt], len(head)-bodyAt)
			return head, nil
		}
		if err != nil {
			return nil, err
		}
		head = append(head, piece...)
	}
	return nil, ErrTooLarge
}
