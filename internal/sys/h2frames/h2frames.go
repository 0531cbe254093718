// Package h2frames has what the gateway's server and the runtime's client share of HTTP/2, on the framer of golang.org/x/net.
package h2frames

import (
	"bytes"
	"io"
	"strings"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// The protocol's defaults, which neither side here changes.
const FrameBytes, FirstWindow, tableBytes = 16 << 10, 1<<16 - 1, 4096

// NewDecoder returns the state with which one connection's headers are read.
func NewDecoder() *hpack.Decoder { return hpack.NewDecoder(tableBytes, nil) }

// NewFramer returns one that reads each header whole, and no further than maxHeaderBytes.
func NewFramer(w io.Writer, r io.Reader, decoder *hpack.Decoder, maxHeaderBytes uint32) *http2.Framer {
	framer := http2.NewFramer(w, r)
	framer.ReadMetaHeaders, framer.MaxHeaderListSize = decoder, maxHeaderBytes
	framer.SetMaxReadFrameSize(FrameBytes)
	return framer
}

// A Block is a head or a trailer that is to be sent. It uses no table of the connection's, so it suits any
// peer's settings, blocks may be sent in any order, and an idle connection needs no encoder.
type Block struct {
	encoded bytes.Buffer // begins with noTable
	encoder *hpack.Encoder
	lower   map[string]string // spares the usual names an allocation
}

const (
	// noTable sets the size of the peer's table to 0.
	noTable = 0x20
	// A pooled Block keeps up to keptBytes, and keptNames of up to keptNameBytes.
	keptBytes, keptNames, keptNameBytes = 4 << 10, 32, 64
)

var blocks = sync.Pool{New: func() any {
	b := &Block{lower: map[string]string{}}
	b.encoder = hpack.NewEncoder(&b.encoded)
	b.encoder.SetMaxDynamicTableSizeLimit(0)
	b.Add("a", "") // with which the encoder says once what noTable does
	return b
}}

// NewBlock returns an empty one.
func NewBlock() *Block {
	b := blocks.Get().(*Block)
	b.encoded.Reset()
	b.encoded.WriteByte(noTable)
	return b
}

// Add appends a field. Its name may have capitals.
func (b *Block) Add(name, value string) {
	lower, known := b.lower[name]
	if !known {
		if len(b.lower) == keptNames {
			clear(b.lower)
		}
		if lower = strings.ToLower(name); len(name) <= keptNameBytes {
			b.lower[strings.Clone(name)] = strings.Clone(lower)
		}
	}
	_ = b.encoder.WriteField(hpack.HeaderField{Name: lower, Value: value}) // a buffer takes anything
}

// A BlockWriter is one connection's, and begins as the zero value.
type BlockWriter struct{ begun bool }

// Write sends a block, which must not be used again. With last it ends the stream.
func (w *BlockWriter) Write(framer *http2.Framer, stream uint32, b *Block, last bool) error {
	if b.encoded.Cap() <= keptBytes {
		defer blocks.Put(b)
	}
	if w.begun {
		b.encoded.Next(1)
	}
	w.begun = true
	part := b.encoded.Next(FrameBytes)
	err := framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: part, EndStream: last, EndHeaders: b.encoded.Len() == 0})
	for err == nil && b.encoded.Len() > 0 {
		part = b.encoded.Next(FrameBytes)
		err = framer.WriteContinuation(stream, b.encoded.Len() == 0, part)
	}
	return err
}
