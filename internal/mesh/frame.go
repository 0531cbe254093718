package mesh

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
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
)

type frame struct {
	kind    kind
	id      uint64
	payload []byte
}

func appendFrame(dst []byte, k kind, id uint64, parts ...[]byte) []byte {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	dst = binary.LittleEndian.AppendUint32(dst, uint32(size))
	dst = binary.LittleEndian.AppendUint64(append(dst, byte(k)), id)
	for _, part := range parts {
		dst = append(dst, part...)
	}
	return dst
}

func readFrame(r *bufio.Reader) (frame, error) {
	header, err := r.Peek(headerSize)
	if err != nil {
		return frame{}, err
	}
	size := binary.LittleEndian.Uint32(header)
	f := frame{kind: kind(header[4]), id: binary.LittleEndian.Uint64(header[5:])}
	if size > MaxPayload || f.kind > kindPong {
		return frame{}, fmt.Errorf("bad frame of kind %d and %d bytes", f.kind, size)
	}
	r.Discard(headerSize)
	f.payload = make([]byte, size)
	_, err = io.ReadFull(r, f.payload)
	return f, err
}
