package snapshot

import (
	"fmt"

	"github.com/pierrec/lz4/v4"
)

// A codec says how a chunk's payload is compressed.
type codec byte

const (
	codecRaw codec = iota
	codecLZ4
)

// A packer compresses chunks, one at a time. The same bytes always give the
// same payload.
type packer struct {
	lz4 lz4.Compressor
	out [ChunkSize]byte
}

// pack returns the payload for a chunk, valid until the next call. A chunk
// that would shrink by less than an eighth stays raw: every holder would
// decompress it and keep a second copy, to save next to nothing on the wire.
func (p *packer) pack(plain []byte) (codec, []byte) {
	n, err := p.lz4.CompressBlock(plain, p.out[:len(plain)-len(plain)/8])
	if err != nil || n == 0 {
		return codecRaw, plain
	}
	return codecLZ4, p.out[:n]
}

// unpack decompresses a payload, which must fill plain exactly.
func unpack(c codec, payload, plain []byte) error {
	if c != codecLZ4 {
		return fmt.Errorf("codec %d is unknown to this version", c)
	}
	n, err := lz4.UncompressBlock(payload, plain)
	if err == nil && n != len(plain) {
		err = fmt.Errorf("it unpacks to %d bytes, not %d", n, len(plain))
	}
	return err
}
