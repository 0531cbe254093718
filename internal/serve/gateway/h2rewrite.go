package gateway

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// pathWrapper makes a query of a path, since net/http resets a request whose path it cannot unescape.
	pathWrapper = "/?"
	// trailerWrapper carries each field of a trailer as "name:value", since net/http drops those that were not announced.
	trailerWrapper = "Forktree-Trailer"
	// h2TableBytes is HTTP/2's default size of a header table.
	h2TableBytes = 4096
)

var trailerWrapperOnWire = strings.ToLower(trailerWrapper)

// An h2Rewriter stands between a client's frames and net/http, and wraps what that would lose. h2Request unwraps it.
// It refuses nothing itself: for a faulty header it passes on one with the same kind of fault.
type h2Rewriter struct {
	from    io.Reader
	head    [frameHeadBytes]byte
	ready   []byte // to be read first
	passing int    // bytes that then pass unchanged
	decoder *hpack.Decoder
	encoder *hpack.Encoder
	block   bytes.Buffer // the encoder's output

	mu      sync.Mutex // guards the rest
	written frameScanner
	resets  []uint32 // the last h2Streams streams that net/http has reset
}

func newH2Rewriter(from io.Reader) *h2Rewriter {
	r := &h2Rewriter{from: from, passing: len(http2.ClientPreface), decoder: hpack.NewDecoder(h2TableBytes, nil)}
	r.encoder = hpack.NewEncoder(&r.block)
	return r
}

func (r *h2Rewriter) Read(p []byte) (n int, err error) {
	for r.ready == nil && r.passing == 0 {
		if err := r.nextFrame(); err != nil {
			return 0, err
		}
	}
	if r.ready == nil {
		n, err = r.from.Read(p[:min(len(p), r.passing)])
		r.passing -= n
		return n, err
	}
	n = copy(p, r.ready)
	if r.ready = r.ready[n:]; len(r.ready) == 0 {
		r.ready = nil
	}
	return n, nil
}

func (r *h2Rewriter) nextFrame() error {
	head := frameStart(r.head[:])
	if _, err := io.ReadFull(r.from, head); err != nil {
		return err
	}
	if head.kind() != http2.FrameHeaders || head.length() > h2FrameBytes { // net/http ends the connection at the second
		r.ready, r.passing = head, head.length()
		return nil
	}
	var out bytes.Buffer
	framer := http2.NewFramer(&out, io.MultiReader(bytes.NewReader(head), r.from)) // one that was kept would keep its buffers
	framer.ReadMetaHeaders, framer.MaxHeaderListSize, framer.AllowIllegalWrites = r.decoder, h2HeaderBytes, true
	framer.SetMaxReadFrameSize(h2FrameBytes)
	err := r.rewriteHeader(framer)
	if err == nil {
		r.ready = out.Bytes()
	}
	return err
}

func (r *h2Rewriter) rewriteHeader(framer *http2.Framer) error {
	frame, err := framer.ReadFrame()
	if fault, ok := errors.AsType[http2.StreamError](err); ok {
		return r.writeHeader(framer, http2.HeadersFrameParam{StreamID: fault.StreamID}, malformedFields)
	}
	if fault, ok := errors.AsType[http2.ConnectionError](err); ok {
		if http2.ErrCode(fault) == http2.ErrCodeCompression {
			return framer.WriteRawFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, []byte{0x80}) // no field has index 0
		}
		return framer.WriteRawFrame(http2.FrameHeaders, 0, 0, nil) // no request has stream 0
	}
	if err != nil {
		return err
	}
	header, wrap := frame.(*http2.MetaHeadersFrame), wrapHead
	if len(header.PseudoFields()) == 0 {
		if r.wasReset(header.StreamID) { // net/http would take it for a new stream's head, and end the connection
			return nil
		}
		wrap = wrapTrailer
	}
	first := http2.HeadersFrameParam{StreamID: header.StreamID, EndStream: header.StreamEnded(), Priority: header.Priority}
	return r.writeHeader(framer, first, wrap(header))
}

// noteResets takes what net/http writes.
func (r *h2Rewriter) noteResets(p []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.written.scan(p, func(f frameStart) {
		if f.kind() == http2.FrameRSTStream && !slices.Contains(r.resets, f.stream()) {
			r.resets = append(r.resets[max(0, len(r.resets)+1-h2Streams):], f.stream())
		}
	})
}

func (r *h2Rewriter) wasReset(stream uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Contains(r.resets, stream)
}

// malformedFields have their stream reset.
var malformedFields = []hpack.HeaderField{{Name: ":malformed"}}

func wrapHead(header *http2.MetaHeadersFrame) []hpack.HeaderField {
	fields := header.Fields
	if header.Truncated { // what is left must still be too long
		fields = append(header.PseudoFields(), hpack.HeaderField{Name: "rest", Value: strings.Repeat("0", maxHeaderBytes)})
	}
	for i, field := range fields {
		if field.Name == ":path" && strings.HasPrefix(field.Value, "/") {
			fields[i].Value = pathWrapper + field.Value
		}
	}
	if !header.StreamEnded() {
		fields = append(fields, hpack.HeaderField{Name: "trailer", Value: trailerWrapperOnWire})
	}
	return fields
}

func wrapTrailer(trailer *http2.MetaHeadersFrame) []hpack.HeaderField {
	var size uint32
	for i, field := range trailer.Fields {
		if size += field.Size(); size > maxHeaderBytes {
			return malformedFields
		}
		trailer.Fields[i] = hpack.HeaderField{Name: trailerWrapperOnWire, Value: field.Name + ":" + field.Value}
	}
	if trailer.Truncated {
		return malformedFields
	}
	return trailer.Fields
}

func (r *h2Rewriter) writeHeader(framer *http2.Framer, first http2.HeadersFrameParam, fields []hpack.HeaderField) error {
	const fragmentBytes = h2FrameBytes - 5 // which a priority takes
	for _, field := range fields {
		_ = r.encoder.WriteField(field) // a buffer takes all
	}
	first.BlockFragment = r.block.Next(fragmentBytes)
	first.EndHeaders = r.block.Len() == 0
	err := framer.WriteHeaders(first)
	for err == nil && r.block.Len() > 0 {
		fragment := r.block.Next(fragmentBytes)
		err = framer.WriteContinuation(first.StreamID, r.block.Len() == 0, fragment)
	}
	r.block = bytes.Buffer{}
	return err
}
