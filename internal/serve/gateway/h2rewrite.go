package gateway

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/forktree/forktree/internal/abi"
)

const (
	// pathWrapper makes a query of a path, since net/http resets a request whose path it cannot unescape.
	pathWrapper = "/?"
	// uploadField tells the handler of an h2Upload its stream.
	uploadField = "Forktree-Upload-Stream"
	// h2TableBytes is HTTP/2's default size of a header table.
	h2TableBytes = 4096
)

var uploadFieldOnWire = strings.ToLower(uploadField)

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
	newest  uint32       // of the streams that have begun
	uploads h2Uploads
	windows h2Windows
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
	if head.kind() == http2.FrameRSTStream {
		r.uploads.end(head.stream())
	}
	if head.kind() == http2.FrameSettings && head.length() <= h2FrameBytes {
		frame := append(slices.Clone(head), make([]byte, head.length())...)
		if _, err := io.ReadFull(r.from, frame.payload()); err != nil {
			return err
		}
		r.windows.heardSettings(frame.payload())
		r.ready = frame
		return nil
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
	header := frame.(*http2.MetaHeadersFrame)
	begins := header.StreamID > r.newest
	if !begins && len(header.PseudoFields()) == 0 {
		return r.takeTrailer(framer, header)
	}
	r.newest = max(r.newest, header.StreamID)
	fields := wrapHead(header)
	if begins && !header.StreamEnded() && !r.uploads.begin(header.StreamID) { // the client has far more streams than it may
		fields = malformedFields
	}
	first := http2.HeadersFrameParam{StreamID: header.StreamID, EndStream: header.StreamEnded(), Priority: header.Priority}
	return r.writeHeader(framer, first, fields)
}

// takeTrailer passes on only the body's end, which costs no more than its stream however late it comes.
func (r *h2Rewriter) takeTrailer(framer *http2.Framer, trailer *http2.MetaHeadersFrame) error {
	upload := r.uploads.find(trailer.StreamID)
	if upload == nil {
		return nil
	}
	var size uint32
	for _, field := range trailer.Fields {
		size += field.Size()
	}
	if size > maxHeaderBytes || trailer.Truncated || !trailer.StreamEnded() {
		return r.writeHeader(framer, http2.HeadersFrameParam{StreamID: trailer.StreamID}, malformedFields)
	}
	var fields []abi.Field
	for _, field := range trailer.Fields {
		fields = append(fields, abi.Field{Name: http.CanonicalHeaderKey(field.Name), Value: field.Value})
	}
	upload.trailer.CompareAndSwap(nil, &fields)
	return framer.WriteData(trailer.StreamID, true, nil)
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
	fields = slices.DeleteFunc(fields, func(field hpack.HeaderField) bool { return field.Name == uploadFieldOnWire })
	if !header.StreamEnded() { // a sensitive field takes no room in the table
		fields = append(fields, hpack.HeaderField{Name: uploadFieldOnWire, Value: strconv.FormatUint(uint64(header.StreamID), 10), Sensitive: true})
	}
	return fields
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
