package reads

import (
	"encoding/binary"
	"regexp"
)

// The kinds of TLS's records, and the size of their header.
const tlsHandshake, tlsData, tlsHeaderBytes = 22, 23, 5

// redisError begins an answer of Redis.
var redisError = regexp.MustCompile(`^-([A-Z]{3,16})[ \r]`)

// opaque is a protocol that the node cannot read. It shows only how much the host has said, and who spoke last.
type opaque struct {
	of          *Conversation
	handshaking bool // certificates are no data
	redis       bool

	heard  bool
	asked  int   // bytes in the server's last piece, if the host has said nothing since
	answer int64 // bytes from the host since the server last spoke
}

func (o *opaque) sent(data []byte) {
	o.asked, o.answer = len(data), 0
	for o.handshaking && len(data) >= tlsHeaderBytes {
		o.handshaking = data[0] != tlsData
		data = data[min(len(data), tlsHeaderBytes+int(binary.BigEndian.Uint16(data[3:]))):]
	}
}

func (o *opaque) received(data []byte) {
	if o.handshaking {
		return
	}
	if o.redis && o.answer == 0 {
		if refusal := redisError.FindSubmatch(data); refusal != nil {
			o.of.note(Outcome{fault: "error " + string(refusal[1])})
		}
	}
	o.heard, o.asked = true, 0
	o.answer += int64(len(data))
	o.of.record.edit(o.of.to, func(h *host) {
		h.Answered, h.LongestBytes = true, max(h.LongestBytes, o.answer)
		h.Bytes += int64(len(data))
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
