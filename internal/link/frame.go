// Package link moves chunks between nodes: the framed protocol, the page
// server, the fetcher, and the slots that bound lazy links.
//
// A child opens each connection with a hello that gives its role. On a bulk
// stream the parent pushes one stripe, as its chunks arrive. On a lazy link it
// sends only what is asked for, so a fault never queues in a socket behind bulk
// data. A probe gets one answer. Both ends of a stream or link send beats, as a
// frozen process and a cut cable look like silence and not like an error.
package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/snapshot"
)

// A frame is its type (1 byte), its body's length (4 bytes) and the body.
type frameType byte

const frameHeadSize = 5

const (
	frameHello  frameType = 1 + iota // child: see hello
	frameAccept                      // parent
	frameRefuse                      // parent: an index into refusals; it may also end an accepted stream
	frameBeat                        // either; from a parent it also means "that is all I have for now"
	frameChunk                       // parent: a sealed chunk
	frameWant                        // child, on a lazy link: send this chunk (4 bytes)
	frameHave                        // child, on a bulk stream: skip this chunk (4 bytes)
	frameOffers                      // parent, to a probe: one source.Offer for each stripe
)

const (
	version      = 1
	helloFixed   = 4 + len(snapshot.ID{})
	maxHelloSize = helloFixed + snapshot.MaxChunks/8
)

// The positions in these lists go on the wire, so add only at the end.
var (
	roles    = []source.Role{source.Bulk, source.Lazy, source.Probe}
	refusals = []source.Cause{source.NoSnapshot, source.NoSlot, source.Busy}
)

var errProtocol = errors.New("the peer broke the pages protocol")

// A hello says what a child wants.
type hello struct {
	role            source.Role
	id              snapshot.ID
	stripe, stripes int
	have            snapshot.Bitmap // may be cut short: what is left out is lacking
}

func (h hello) marshal() []byte {
	fixed := []byte{version, byte(slices.Index(roles, h.role)), byte(h.stripe), byte(h.stripes)}
	return appendFrame(nil, frameHello, fixed, h.id[:], h.have)
}

func readHello(r io.Reader) (hello, error) {
	t, size, err := readFrameHead(r, maxHelloSize)
	if err != nil {
		return hello{}, err
	}
	if t != frameHello || size < helloFixed {
		return hello{}, fmt.Errorf("%w: no hello", errProtocol)
	}
	b := make([]byte, size)
	if _, err := io.ReadFull(r, b); err != nil {
		return hello{}, err
	}
	h := hello{stripe: int(b[2]), stripes: int(b[3]), id: snapshot.ID(b[4:helloFixed]), have: b[helloFixed:]}
	if b[0] != version || int(b[1]) >= len(roles) || h.stripe >= h.stripes || h.stripes > source.MaxStripes {
		return hello{}, fmt.Errorf("%w: a hello that this version cannot read", errProtocol)
	}
	h.role = roles[b[1]]
	return h, nil
}

func appendFrame(dst []byte, t frameType, body ...[]byte) []byte {
	size := 0
	for _, part := range body {
		size += len(part)
	}
	dst = binary.BigEndian.AppendUint32(append(dst, byte(t)), uint32(size))
	for _, part := range body {
		dst = append(dst, part...)
	}
	return dst
}

func appendIndexFrame(dst []byte, t frameType, chunk int) []byte {
	var index [4]byte
	binary.BigEndian.PutUint32(index[:], uint32(chunk))
	return appendFrame(dst, t, index[:])
}

func refusalFrame(cause source.Cause) []byte {
	return appendFrame(nil, frameRefuse, []byte{byte(slices.Index(refusals, cause))})
}

func readFrameHead(r io.Reader, maxBody int) (t frameType, size int, err error) {
	var head [frameHeadSize]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return 0, 0, err
	}
	n := binary.BigEndian.Uint32(head[1:])
	if n > uint32(maxBody) {
		return 0, 0, fmt.Errorf("%w: a frame of %d bytes", errProtocol, n)
	}
	return frameType(head[0]), int(n), nil
}

// readFrame reads a frame whose body fits in buf.
func readFrame(r io.Reader, buf []byte) (t frameType, body []byte, err error) {
	t, size, err := readFrameHead(r, len(buf))
	if err != nil {
		return 0, nil, err
	}
	_, err = io.ReadFull(r, buf[:size])
	return t, buf[:size], err
}
