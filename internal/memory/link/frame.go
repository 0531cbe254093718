// Package link moves chunks between nodes: the framed protocol, the page
// server, the fetcher, and the slots that bound lazy links.
//
// A child opens each connection with a hello that gives its role. A parent sends only
// the chunks that are asked for. On a bulk stream it also says which chunks it has,
// and which its instances read. A lazy link carries nothing but page faults, so that
// one never queues in a socket behind bulk data. Both ends send beats, as a frozen
// process and a cut cable look like silence and not like an error.
package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/source"
)

// A frame is its type (1 byte), its body's length (4 bytes) and the body.
type frameType byte

const frameHeadSize = 5

const (
	frameHello      frameType = 1 + iota // child: see hello
	frameAccept                          // parent, after its first news
	frameRefuse                          // parent: an index into refusals; it may also end an accepted stream
	frameBeat                            // either
	frameChunk                           // parent: a sealed chunk
	frameWant                            // child: send these chunks; the first (4 bytes) and how many (1)
	frameHas                             // parent: words of the set of chunks that it has
	frameClaimed                         // parent, to a peer: the same for those that it has asked a source for
	frameWorkingSet                      // parent: the same for those that instances read
	frameReads                           // parent: an image.Reads, as two float32s
)

const (
	version   = 2
	helloSize = 3 + len(snapshot.ID{})
	wantSize  = 5

	// A word is its index (4 bytes) and its bits (8).
	wordSize      = 12
	wordsPerFrame = snapshot.ChunkSize / wordSize
)

// Flags of a hello.
const (
	flagPeer = 1 << iota
	flagPlanned
)

// The positions in these lists go on the wire, so add only at the end.
var (
	roles    = []source.Role{source.Bulk, source.Lazy}
	refusals = []source.Cause{source.NoSnapshot, source.NoSlot, source.Busy}
)

var errProtocol = errors.New("the peer broke the pages protocol")

// A hello says what a child wants.
type hello struct {
	role          source.Role
	id            snapshot.ID
	peer, planned bool // as in source.Action
}

func (h hello) marshal() []byte {
	fixed := []byte{version, byte(slices.Index(roles, h.role)), 0}
	if h.peer {
		fixed[2] |= flagPeer
	}
	if h.planned {
		fixed[2] |= flagPlanned
	}
	return appendFrame(nil, frameHello, fixed, h.id[:])
}

func readHello(r io.Reader) (hello, error) {
	t, b, err := readFrame(r, make([]byte, helloSize))
	if err != nil {
		return hello{}, err
	}
	if t != frameHello || len(b) != helloSize || b[0] != version || int(b[1]) >= len(roles) {
		return hello{}, fmt.Errorf("%w: no hello that this version can read", errProtocol)
	}
	return hello{role: roles[b[1]], id: snapshot.ID(b[3:]), peer: b[2]&flagPeer != 0, planned: b[2]&flagPlanned != 0}, nil
}

func appendHead(dst []byte, t frameType, size int) []byte {
	return binary.BigEndian.AppendUint32(append(dst, byte(t)), uint32(size))
}

func appendFrame(dst []byte, t frameType, body ...[]byte) []byte {
	size := 0
	for _, part := range body {
		size += len(part)
	}
	dst = appendHead(dst, t, size)
	for _, part := range body {
		dst = append(dst, part...)
	}
	return dst
}

func appendWant(dst []byte, chunk, count int) []byte {
	var body [wantSize]byte
	binary.BigEndian.PutUint32(body[:], uint32(chunk))
	body[4] = byte(count)
	return appendFrame(dst, frameWant, body[:])
}

// appendWords appends no frame for no words.
func appendWords(dst []byte, t frameType, words []source.Word) []byte {
	for part := range slices.Chunk(words, wordsPerFrame) {
		dst = appendHead(dst, t, len(part)*wordSize)
		for _, w := range part {
			dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(dst, uint32(w.Index)), w.Bits)
		}
	}
	return dst
}

func parseWords(body []byte) (words []source.Word) {
	for ; len(body) >= wordSize; body = body[wordSize:] {
		words = append(words, source.Word{Index: int(binary.BigEndian.Uint32(body)), Bits: binary.BigEndian.Uint64(body[4:])})
	}
	return words
}

// bitmapOf leaves out the words that lie past so many chunks.
func bitmapOf(words []source.Word, chunks int) snapshot.Bitmap {
	bitmap := make(snapshot.Bitmap, 8*len(source.NewSet(chunks)))
	for _, w := range words {
		if 8*w.Index < len(bitmap) {
			binary.LittleEndian.PutUint64(bitmap[8*w.Index:], w.Bits)
		}
	}
	return bitmap
}

func appendReads(dst []byte, r image.Reads) []byte {
	body, _ := binary.Append(nil, binary.BigEndian, r) // fails only for a type of no fixed size
	return appendFrame(dst, frameReads, body)
}

func refusalFrame(cause source.Cause) []byte {
	return appendFrame(nil, frameRefuse, []byte{byte(slices.Index(refusals, cause))})
}

// readFrame reads a frame whose body fits in buf, which has room for a frame's head at least.
func readFrame(r io.Reader, buf []byte) (t frameType, body []byte, err error) {
	if _, err := io.ReadFull(r, buf[:frameHeadSize]); err != nil {
		return 0, nil, err
	}
	t, size := frameType(buf[0]), binary.BigEndian.Uint32(buf[1:])
	if size > uint32(len(buf)) {
		return 0, nil, fmt.Errorf("%w: a frame of %d bytes", errProtocol, size)
	}
	_, err = io.ReadFull(r, buf[:size])
	return t, buf[:size], err
}
