package snapshot

import (
	"fmt"

	"github.com/klauspost/compress/zstd"
)

// A codec says how a chunk's payload is compressed.
type codec byte

const (
	codecRaw codec = iota
	codecZstd
)

// Neither call can fail with these options.
var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
)

// A packer compresses chunks, one at a time. The same bytes always give the
// same payload.
type packer struct {
	out [2 * ChunkSize]byte
}

// pack returns the payload for a chunk, valid until the next call. A chunk
// that would shrink by less than an eighth stays raw: every holder would
// decompress it and keep a second copy, to save next to nothing on the wire.
func (p *packer) pack(plain []byte) (codec, []byte) {
	n := len(encoder.EncodeAll(plain, p.out[:0]))
	if n > len(plain)-len(plain)/8 {
		return codecRaw, plain
	}
	return codecZstd, p.out[:n]
}

// unpack decompresses a payload, which must fill plain exactly.
func unpack(c codec, payload, plain []byte) error {
	if c != codecZstd {
		return fmt.Errorf("codec %d is unknown to this version", c)
	}
	out, err := decoder.DecodeAll(payload, plain[:0:len(plain)])
	n := len(out)
	if err == nil && n != len(plain) {
		err = fmt.Errorf("it unpacks to %d bytes, not %d", n, len(plain))
	}
	return err
}
