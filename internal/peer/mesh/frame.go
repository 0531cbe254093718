package mesh

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"
)

// A frame is the payload's length (4 bytes), a kind (1), a call's number (8),
// and the payload. Numbers are little-endian.
const headerSize = 13

// MaxPayload bounds a note, a call or a reply.
const MaxPayload = 65 << 20

type kind byte

const (
	kindNote kind = iota
	kindCall
	kindReply
	kindPing
	kindPong
	kindBusy  // answers a call that was not served, and will not be
	kindAlive // says that pieces are arriving, or how long a call was held; see lag.go and interim.go

	// A long frame is sent in pieces, so that others can pass in between. One is
	// under way at a time.
	kindLong    // its payload is the long frame's header
	kindPiece   // the next part of the long frame's payload
	kindAbandon // the rest will not come

	// In version 1 of the protocol, these travel as the one byte of a kindAlive's payload.
	kindCancel // the caller has no more use for a call; it is answered all the same
	kindFailed // answers a call that was served, and gave no reply

	// Version 2 adds bodies. The frames from kindData on bear a body's number, and not a call's.
	kindCallWithBody
	kindReplyWithBody
	kindData   // the next piece
	kindEnd    // the body is whole; the payload is its trailer
	kindAbort  // it will never be whole
	kindCredit // from its reader: so many bytes more may be sent
	kindStop   // from its reader, who has left

	kindEarly // the body's next kindEnd stands for exchange.EarlyEnd, and is not its last frame
	kindMoved // bears a call's number: its body is still being read
)

// insideAlive also holds for the kinds that this version does not know, and ignores.
func (k kind) insideAlive() bool { return k == kindCancel || k == kindFailed || k > kindStop }

type frame struct {
	kind    kind
	id      uint64
	payload []byte
	arrived time.Duration // the age of the connection when it began to; the reader sets it
}

func sizeOf(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}

func appendHeader(dst []byte, k kind, id uint64, size int) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(size))
	return binary.LittleEndian.AppendUint64(append(dst, byte(k)), id)
}

func appendFrame(dst []byte, k kind, id uint64, parts ...[]byte) []byte {
	if k.insideAlive() {
		return append(appendHeader(dst, kindAlive, id, 1), byte(k))
	}
	dst = appendHeader(dst, k, id, sizeOf(parts))
	for _, part := range parts {
		dst = append(dst, part...)
	}
	return dst
}

func readHeader(r *bufio.Reader) (f frame, size int, err error) {
	header, err := r.Peek(headerSize)
	if err != nil {
		return frame{}, 0, err
	}
	size = int(binary.LittleEndian.Uint32(header))
	f = frame{kind: kind(header[4]), id: binary.LittleEndian.Uint64(header[5:])}
	if size > MaxPayload || f.kind > kindStop || f.kind == kindData && size > turnBytes {
		return frame{}, 0, badFrame(f, size)
	}
	r.Discard(headerSize)
	return f, size, nil
}

func badFrame(f frame, size int) error {
	return fmt.Errorf("bad frame of kind %d and %d bytes", f.kind, size)
}

// A frameReader reads frames, and puts long ones together.
type frameReader struct {
	in   *bufio.Reader
	long frame  // so far; its payload's capacity is the whole
	data []byte // the payload of the last kindData
}

// next returns a long frame in place of its last piece. The other pieces, and
// what begins or abandons it, come without their payload. A kindData's is valid until the next call.
func (r *frameReader) next() (frame, error) {
	f, size, err := readHeader(r.in)
	switch {
	case err != nil:
	case f.kind == kindData:
		r.data = slices.Grow(r.data[:0], size)[:size]
		f.payload = r.data
		_, err = io.ReadFull(r.in, f.payload)
	case f.kind < kindLong || f.kind > kindFailed:
		f.payload = make([]byte, size)
		_, err = io.ReadFull(r.in, f.payload)
		if f.kind == kindAlive && size == 1 && kind(f.payload[0]).insideAlive() {
			f.kind, f.payload = kind(f.payload[0]), nil
		}
	case f.kind == kindLong && size == headerSize:
		r.long, size, err = readHeader(r.in)
		r.long.payload = make([]byte, 0, size)
	case f.kind == kindAbandon && size == 0:
		r.long = frame{}
	case f.kind == kindPiece && size > 0 && size <= cap(r.long.payload)-len(r.long.payload):
		got := len(r.long.payload)
		r.long.payload = r.long.payload[:got+size]
		_, err = io.ReadFull(r.in, r.long.payload[got:])
		if got+size == cap(r.long.payload) {
			f, r.long = r.long, frame{}
		}
	default:
		err = badFrame(f, size)
	}
	return f, err
}
