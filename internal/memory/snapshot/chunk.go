package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// A sealed chunk is
//
//	head | proof (32 bytes a level) | payload
//
// and its head, whose hash is a leaf of the tree, is
//
//	index (4 bytes) | codec (1) | hash of the packed bytes (32) | hash of the plain bytes (32)
//
// The payload may be either, so a holder that has not kept the packed bytes can
// still pass the chunk on. Its length, which is carried by whatever contains it,
// tells which.
const (
	codecAt      = 4
	packedHashAt = codecAt + 1
	plainHashAt  = packedHashAt + hashSize
	headSize     = plainHashAt + hashSize
)

type head [headSize]byte

func newHead(index int, c codec, packed []byte, contents digest) (h head) {
	binary.BigEndian.PutUint32(h[:], uint32(index))
	h[codecAt] = byte(c)
	*(*digest)(h[packedHashAt:]), *(*digest)(h[plainHashAt:]) = contents, contents
	if c != codecRaw {
		*(*digest)(h[packedHashAt:]) = hash(packed)
	}
	return h
}

// MaxSealedSize bounds the length of any sealed chunk.
const MaxSealedSize = headSize + maxDepth*hashSize + ChunkSize

// ErrBadChunk is wrapped by every error about a chunk that is corrupt,
// truncated or part of another snapshot.
var ErrBadChunk = errors.New("bad chunk")

// A Chunk is a sealed chunk that has been verified. It shares the bytes that
// it was opened from.
type Chunk struct {
	Index   int
	Seal    []byte // everything before the payload
	Payload []byte

	size int // once unpacked
}

// SealSize returns the length of the seal of each of the snapshot's chunks.
func (m Manifest) SealSize() int { return headSize + m.depth()*hashSize }

// Open verifies that a sealed chunk belongs to the snapshot.
func (m Manifest) Open(sealed []byte) (Chunk, error) {
	c, err := m.parse(sealed)
	if err != nil {
		return Chunk{}, err
	}
	// The payload is checked as it travels, so nothing unverified ever reaches a
	// decompressor.
	want := digest(c.Seal[packedHashAt:])
	if c.Raw() {
		want = digest(c.Seal[plainHashAt:])
	}
	if hash(c.Payload) != want || rootOf(hash(c.Seal[:headSize]), c.Index, c.Seal[headSize:]) != m.Root {
		return Chunk{}, fmt.Errorf("%w: number %d does not match the manifest", ErrBadChunk, c.Index)
	}
	return c, nil
}

// parse checks no more of a sealed chunk than its index and its length.
func (m Manifest) parse(sealed []byte) (Chunk, error) {
	if len(sealed) <= m.SealSize() {
		return Chunk{}, fmt.Errorf("%w: cut off after %d bytes", ErrBadChunk, len(sealed))
	}
	index := binary.BigEndian.Uint32(sealed)
	if index >= uint32(m.Chunks()) {
		return Chunk{}, fmt.Errorf("%w: number %d of %d", ErrBadChunk, index, m.Chunks())
	}
	c := Chunk{Index: int(index), Seal: sealed[:m.SealSize()], Payload: sealed[m.SealSize():]}
	_, _, c.size = m.Extent(c.Index)
	if len(c.Payload) > c.size {
		return Chunk{}, fmt.Errorf("%w: number %d has the wrong length", ErrBadChunk, index)
	}
	return c, nil
}

func (c Chunk) codec() codec { return codec(c.Seal[codecAt]) }

// Raw reports whether the payload is the chunk's bytes as they are.
func (c Chunk) Raw() bool { return len(c.Payload) == c.size }

// Plain returns the chunk's bytes: the payload itself if it is raw, and
// otherwise the start of scratch, which they are unpacked into.
func (c Chunk) Plain(scratch *[ChunkSize]byte) ([]byte, error) {
	if c.Raw() {
		return c.Payload, nil
	}
	return scratch[:c.size], c.CopyTo(scratch[:])
}

// CopyTo puts the chunk's bytes at the start of dst, and writes nothing past them.
func (c Chunk) CopyTo(dst []byte) error {
	if c.Raw() {
		copy(dst[:c.size], c.Payload)
		return nil
	}
	if err := unpack(c.codec(), c.Payload, dst[:c.size:c.size]); err != nil {
		return fmt.Errorf("chunk %d is genuine but cannot be unpacked: %w", c.Index, err)
	}
	return nil
}

// appendPacked appends the sealed chunk, with the payload that it was sealed with
// if that can be had again.
func (c Chunk) appendPacked(dst []byte) []byte {
	dst = append(dst, c.Seal...)
	if c.Raw() && c.codec() != codecRaw {
		w := workspaces.Get().(*workspace)
		defer workspaces.Put(w)
		// Another version's compressor may give other bytes, which the seal would not cover.
		if _, packed := w.pack(c.Payload); hash(packed) == digest(c.Seal[packedHashAt:]) {
			return append(dst, packed...)
		}
	}
	return append(dst, c.Payload...)
}
