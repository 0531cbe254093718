package gateway

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

// Both messages between gateways are a byte, a duration of eight bytes, short
// strings that each follow their length, and then a message of package abi.

const fixedHeaderBytes = 1 + 8

// repeatableBit is in the first byte of a repeatable call, and of the answer from a node
// that has held to it. A node from before the bit refuses such a call.
const repeatableBit = 0x80

// moreBit says that a call has a body, whose length and upgrade follow the function's
// name, or that a whole answer's trailer comes before it. Only version 2 of the mesh has it.
const moreBit = 0x40

func tagOf(number int, repeatable bool) byte {
	if repeatable {
		number |= repeatableBit
	}
	return byte(number)
}

// A handOver is a request on its way to another node.
type handOver struct {
	origin   route.Origin
	budget   time.Duration
	function string
	request  []byte
	// repeatable lets only an idempotent revision run it. So it can be run again, even if no answer comes.
	repeatable bool

	// The rest is as in exchange.Request, and counts only with hasBody.
	hasBody bool
	length  int64
	upgrade string
}

// A handBack is the outcome, and the wait that the node's next request faces.
type handBack struct {
	problem    *problem
	wait       time.Duration
	answer     dispatch.Answer
	repeatable bool
}

// peerProblems numbers the outcomes on the wire. Add only at the end.
var peerProblems = []*problem{nil, overloaded, instanceFailed, nodeLost, timedOut, badResponse, hungUp, overShare, notIdempotent, answerDropped, elsewhere}

func (h handOver) appendHeader(dst []byte) []byte {
	tag := tagOf(int(h.origin), h.repeatable)
	if !h.hasBody {
		return appendHeader(dst, tag, h.budget, h.function)
	}
	return binary.LittleEndian.AppendUint64(appendHeader(dst, tag|moreBit, h.budget, h.function, h.upgrade), uint64(h.length))
}

func parseHandOver(b []byte) (handOver, bool) {
	var h handOver
	tag, budget, rest, ok := parseHeader(b, &h.function)
	if tag&moreBit != 0 {
		_, _, rest, ok = parseHeader(b, &h.function, &h.upgrade)
		if len(rest) < 8 {
			return handOver{}, false
		}
		h.hasBody, h.length, rest = true, int64(binary.LittleEndian.Uint64(rest)), rest[8:]
	}
	h.origin, h.repeatable, h.budget, h.request = route.Origin(tag&^(repeatableBit|moreBit)), tag&repeatableBit != 0, budget, rest
	return h, ok && (h.origin == route.OtherSite || h.origin == route.SameSite)
}

func (h handBack) encode() []byte {
	a, tag := h.answer, tagOf(slices.Index(peerProblems, h.problem), h.repeatable)
	dst := make([]byte, 0, fixedHeaderBytes+1+len(a.Instance)+1+len(a.Snapshot)+ranBytes+max(len(a.Response), fieldsAt))
	if len(a.Trailer) == 0 {
		return appendWithRan(appendHeader(dst, tag, h.wait, a.Instance, a.Snapshot), a.Response, a.Ran)
	}
	trailer := mesh.EncodeTrailer(a.Trailer)
	dst = binary.LittleEndian.AppendUint32(appendHeader(dst, tag|moreBit, h.wait, a.Instance, a.Snapshot), uint32(len(trailer)))
	return appendWithRan(append(dst, trailer...), a.Response, a.Ran)
}

func parseHandBack(b []byte) (handBack, bool) {
	var h handBack
	tag, wait, rest, ok := parseHeader(b, &h.answer.Instance, &h.answer.Snapshot)
	number := int(tag &^ (repeatableBit | moreBit))
	if !ok || number >= len(peerProblems) {
		return h, false
	}
	if tag&moreBit != 0 {
		h.answer.Trailer, rest = cutTrailer(rest)
		ok = len(h.answer.Trailer) > 0
	}
	h.answer.Response, h.answer.Ran = cutRan(rest)
	h.problem, h.wait, h.repeatable = peerProblems[number], wait, tag&repeatableBit != 0
	return h, ok
}

// cutTrailer returns no fields if they cannot be read.
func cutTrailer(b []byte) (fields []abi.Field, rest []byte) {
	if len(b) < 4 || int(binary.LittleEndian.Uint32(b)) > len(b)-4 {
		return nil, nil
	}
	end := 4 + int(binary.LittleEndian.Uint32(b))
	fields, _ = mesh.ParseTrailer(b[4:end])
	return fields, b[end:]
}

func appendHeader(dst []byte, tag byte, d time.Duration, names ...string) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, tag), uint64(d))
	for _, name := range names {
		dst = append(append(dst, byte(len(name))), name...)
	}
	return dst
}

func parseHeader(b []byte, names ...*string) (tag byte, d time.Duration, rest []byte, ok bool) {
	if len(b) < fixedHeaderBytes {
		return 0, 0, nil, false
	}
	tag, d, rest = b[0], time.Duration(binary.LittleEndian.Uint64(b[1:])), b[fixedHeaderBytes:]
	for _, name := range names {
		if len(rest) == 0 || len(rest) <= int(rest[0]) {
			return 0, 0, nil, false
		}
		end := 1 + int(rest[0])
		*name, rest = string(rest[1:end]), rest[end:]
	}
	return tag, d, rest, true
}
