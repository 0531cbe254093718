// Package snapshot defines the immutable form of a warm function: a small
// manifest, chunks that each prove they belong to it, and the file in which a
// node stores them.
//
// A snapshot is code followed by memory, cut into chunks that are compressed
// one by one. The manifest holds the root of a Merkle tree over the chunks, and
// the snapshot's name is the manifest's hash. A chunk travels and is stored
// sealed, with its Merkle proof, so it does not matter who supplied it.
package snapshot

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"

	"lukechampine.com/blake3"
)

// ChunkSize is the unit of hashing, compression, transfer and page faults.
const ChunkSize = 64 << 10

// Limits on a manifest. They keep it fit for the catalog, and bound what a
// corrupt one can make a node allocate.
const (
	MaxStateBytes   = 256 << 10
	MaxChunks       = 1 << maxDepth // 64 GiB
	maxDepth        = 20
	maxRuntimeBytes = 255
	maxManifestSize = 1024 + MaxStateBytes
)

const manifestMagic = "FTM1"

// An ID names a snapshot. It is the hash of the manifest.
type ID [32]byte

// String returns the ID in hexadecimal.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Short returns enough of the ID for people to tell snapshots apart.
func (id ID) Short() string { return id.String()[:12] }

// ParseID is the inverse of String.
func ParseID(s string) (ID, error) {
	b, err := hex.DecodeString(s)
	if err != nil || len(b) != len(ID{}) {
		return ID{}, fmt.Errorf("%q is not a snapshot id: want 64 hexadecimal digits", s)
	}
	return ID(b), nil
}

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// A Manifest describes a snapshot and is enough to verify any chunk of it.
// Every field but Hot counts toward the ID, so pass it on whole or as Marshal's bytes.
type Manifest struct {
	Runtime     string // which runtime can clone it
	CodeBytes   int64
	MemoryBytes int64
	WireBytes   int64    // all sealed chunks together
	PackedBytes int64    // the compressed payloads among them, which a holder may keep beside the image
	Root        [32]byte // of the Merkle tree over the chunks
	State       []byte   // the runtime's own, such as globals

	// Hot is the memory that a new clone touched first at the deploy. It is only
	// advice on what to send first, and Marshal leaves it out.
	Hot Bitmap
}

// manifestHead is the fixed-size start of a marshalled manifest.
type manifestHead struct {
	Magic                      [4]byte
	Code, Memory, Wire, Packed int64
	Root                       [32]byte
	RuntimeLen, StateLen       uint32
}

// Marshal returns the manifest's one canonical encoding.
func (m Manifest) Marshal() []byte {
	head := manifestHead{
		Magic: [4]byte([]byte(manifestMagic)),
		Code:  m.CodeBytes, Memory: m.MemoryBytes, Wire: m.WireBytes, Packed: m.PackedBytes,
		Root:       m.Root,
		RuntimeLen: uint32(len(m.Runtime)), StateLen: uint32(len(m.State)),
	}
	b, _ := binary.Append(nil, binary.BigEndian, head) // cannot fail: the head has a fixed size
	return append(append(b, m.Runtime...), m.State...)
}

// ParseManifest is the inverse of Marshal.
func ParseManifest(b []byte) (Manifest, error) {
	var head manifestHead
	n, err := binary.Decode(b, binary.BigEndian, &head)
	if err != nil || string(head.Magic[:]) != manifestMagic {
		return Manifest{}, errors.New("not a snapshot manifest that this version can read")
	}
	b = b[n:]
	if int64(len(b)) != int64(head.RuntimeLen)+int64(head.StateLen) {
		return Manifest{}, errors.New("the snapshot manifest has the wrong length")
	}
	m := Manifest{
		Runtime:   string(b[:head.RuntimeLen]),
		CodeBytes: head.Code, MemoryBytes: head.Memory, WireBytes: head.Wire, PackedBytes: head.Packed,
		Root: head.Root,
	}
	if head.StateLen > 0 {
		m.State = bytes.Clone(b[head.RuntimeLen:])
	}
	if err := m.Validate(); err != nil {
		return Manifest{}, err
	}
	return m, nil
}

// Validate checks that the manifest's sizes are within the limits.
func (m Manifest) Validate() error {
	const maxBytes = int64(MaxChunks) * ChunkSize
	for _, size := range []int64{m.CodeBytes, m.MemoryBytes, m.WireBytes / 2, m.PackedBytes} {
		if size < 0 || size > maxBytes {
			return fmt.Errorf("a snapshot's sizes must be between 0 and %d GiB", maxBytes>>30)
		}
	}
	switch {
	case m.Chunks() > MaxChunks:
		return fmt.Errorf("a snapshot's code and memory must fit in %d GiB", maxBytes>>30)
	case len(m.State) > MaxStateBytes:
		return fmt.Errorf("the runtime's state is %d bytes; the limit is %d", len(m.State), MaxStateBytes)
	case len(m.Runtime) > maxRuntimeBytes:
		return fmt.Errorf("the runtime's name is longer than %d bytes", maxRuntimeBytes)
	}
	return nil
}

// ID returns the snapshot's name.
func (m Manifest) ID() ID { return blake3.Sum256(m.Marshal()) }

// Chunks returns the number of chunks. The code's come first.
func (m Manifest) Chunks() int { return m.CodeChunks() + chunksIn(m.MemoryBytes) }

// CodeChunks returns the number of chunks that hold code.
func (m Manifest) CodeChunks() int { return chunksIn(m.CodeBytes) }

// Extent says where chunk i lies, in the code or in the memory. Only the last
// chunk of each can be shorter than ChunkSize.
func (m Manifest) Extent(i int) (code bool, offset int64, size int) {
	code, total := true, m.CodeBytes
	if i >= m.CodeChunks() {
		code, total, i = false, m.MemoryBytes, i-m.CodeChunks()
	}
	offset = int64(i) * ChunkSize
	return code, offset, int(min(ChunkSize, total-offset))
}

// depth is the number of hashes in every chunk's proof.
func (m Manifest) depth() int { return bits.Len(uint(max(m.Chunks(), 1) - 1)) }

func chunksIn(size int64) int { return int((size + ChunkSize - 1) / ChunkSize) }
