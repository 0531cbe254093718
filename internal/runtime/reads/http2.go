package reads

import (
	"bytes"
	"encoding/binary"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	http2HeaderBytes = 9
	// mostStreams bounds the open calls that are followed on one connection. The statuses of others still count.
	mostStreams = 1024
)

// greetsInHTTP2 reports a host's settings, which need not wait for the client's preface.
func greetsInHTTP2(first []byte) bool {
	head, err := http2.ReadFrameHeader(bytes.NewReader(first))
	return err == nil && head.Type == http2.FrameSettings && head.Flags == 0 && head.StreamID == 0 && head.Length%6 == 0
}

// plainHTTP2 finds the outcomes of calls in HTTP/2 without TLS, those of gRPC too.
type plainHTTP2 struct {
	of                *Conversation
	preface           int // bytes of it that the client has yet to send
	requests, answers frames
	open              map[uint32]bool // by stream

	frame  bytes.Reader // what framer reads
	framer *http2.Framer
	fields *hpack.Decoder
	lost   bool // an answer could not be parsed
}

func newHTTP2(of *Conversation) *plainHTTP2 {
	length := func(header []byte) int { return int(binary.BigEndian.Uint32(header) >> 8) }
	h := &plainHTTP2{
		of: of, preface: len(http2.ClientPreface), open: map[uint32]bool{},
		requests: frames{headerBytes: http2HeaderBytes, bodyBytes: length},
		answers:  frames{headerBytes: http2HeaderBytes, bodyBytes: length, kept: mostHeadBytes},
	}
	h.framer, h.fields = http2.NewFramer(nil, &h.frame), hpack.NewDecoder(4096, h.field)
	h.fields.SetAllowedMaxDynamicTableSize(mostHeadBytes)
	h.fields.SetMaxStringLength(mostHeadBytes)
	return h
}

func (h *plainHTTP2) sent(data []byte) {
	skipped := min(h.preface, len(data))
	h.preface -= skipped
	h.requests.scan(data[skipped:], func(frame []byte) {
		head, _ := http2.ReadFrameHeader(bytes.NewReader(frame)) // it is whole
		if head.Type == http2.FrameHeaders && len(h.open) < mostStreams {
			h.open[head.StreamID] = true
		} else if head.Type == http2.FrameRSTStream {
			h.reset(head.StreamID, Unanswered)
		}
	})
}

func (h *plainHTTP2) received(data []byte) {
	h.answers.scan(data, func(frame []byte) {
		head, _ := http2.ReadFrameHeader(bytes.NewReader(frame)) // it is whole
		switch head.Type {
		case http2.FrameRSTStream:
			h.reset(head.StreamID, Cut)
		case http2.FrameHeaders, http2.FrameContinuation, http2.FramePushPromise:
			h.lost = h.lost || h.decode(frame) != nil
		}
		if head.Type == http2.FrameData && head.Flags.Has(http2.FlagDataEndStream) ||
			head.Type == http2.FrameHeaders && head.Flags.Has(http2.FlagHeadersEndStream) {
			delete(h.open, head.StreamID)
		}
	})
}

func (h *plainHTTP2) decode(frame []byte) error {
	h.frame.Reset(frame)
	parsed, err := h.framer.ReadFrame()
	if head, ok := parsed.(interface{ HeaderBlockFragment() []byte }); ok && err == nil {
		_, err = h.fields.Write(head.HeaderBlockFragment())
	}
	if http2.Flags(frame[4]).Has(http2.FlagHeadersEndHeaders) && err == nil {
		err = h.fields.Close()
	}
	return err
}

func (h *plainHTTP2) field(f hpack.HeaderField) {
	switch code, _ := strconv.Atoi(f.Value); {
	case f.Name == ":status" && code >= 200:
		h.of.note(OfStatus(code))
	case f.Name == "grpc-status":
		h.of.note(ofGRPCStatus(code))
	}
}

func (h *plainHTTP2) reset(stream uint32, outcome Outcome) {
	if h.open[stream] {
		delete(h.open, stream)
		h.of.note(outcome)
	}
}

func (h *plainHTTP2) end(open Outcome) {
	if len(h.open) > 0 {
		h.of.note(open)
	} else if h.lost {
		h.of.note(Unanswered)
	}
}
