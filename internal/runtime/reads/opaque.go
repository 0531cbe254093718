package reads

import (
	"encoding/binary"
	"regexp"
)

// The kinds of TLS's records, and the size of their header.
const tlsAlert, tlsHandshake, tlsData, tlsHeaderBytes = 21, 22, 23, 5

// sealedAlertBytes is the length of an alert in TLS 1.3, where it passes for data.
const sealedAlertBytes = 19

// redisError begins an answer of Redis.
var redisError = regexp.MustCompile(`^-([A-Z]{3,16})[ \r]`)

// opaque is a protocol that the node cannot read. It shows only how much the host has said, and who spoke last.
type opaque struct {
	of          *Conversation
	handshaking bool    // certificates are no data
	records     *frames // the host's; nil unless it is TLS
	redis       bool

	heard  bool
	asked  int   // bytes in the server's last piece, if the host has said nothing since
	answer int64 // bytes from the host since the server last spoke
}

func newTLS(of *Conversation) *opaque {
	return &opaque{of: of, handshaking: true, records: &frames{headerBytes: tlsHeaderBytes, bodyBytes: tlsLength}}
}

func tlsLength(header []byte) int { return int(binary.BigEndian.Uint16(header[3:])) }

func (o *opaque) sent(data []byte) {
	o.asked, o.answer = len(data), 0
	for o.handshaking && len(data) >= tlsHeaderBytes {
		o.handshaking = data[0] != tlsData
		data = data[min(len(data), tlsHeaderBytes+tlsLength(data)):]
	}
}

func (o *opaque) received(data []byte) {
	if o.records != nil {
		o.records.scan(data, func(header []byte) {
			// A host's goodbye may or may not come before the server has left.
			if !o.handshaking && header[0] != tlsAlert && tlsLength(header) != sealedAlertBytes {
				o.count(tlsHeaderBytes + tlsLength(header))
			}
		})
		return
	}
	if o.redis && o.answer == 0 {
		if refusal := redisError.FindSubmatch(data); refusal != nil {
			o.of.note(Outcome{fault: "error " + string(refusal[1])})
		}
	}
	o.count(len(data))
}

func (o *opaque) count(bytes int) {
	o.heard, o.asked = true, 0
	o.answer += int64(bytes)
	o.of.record.edit(o.of.to, func(h *host) {
		h.Answered, h.LongestBytes, h.unread = true, max(h.LongestBytes, o.answer), h.unread || !o.redis
		if !o.of.record.aside.Load() {
			h.Bytes += int64(bytes)
		}
	})
}

func (o *opaque) end(open Outcome) {
	switch {
	case open == Cut && o.asked > farewellBytes:
		o.of.note(Cut)
	case !o.heard || o.asked > farewellBytes:
		o.of.note(Unanswered)
	}
}
