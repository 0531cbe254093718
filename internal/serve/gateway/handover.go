package gateway

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

// Both messages between gateways are a byte, a duration of eight bytes, short
// strings that each follow their length, and then a message of package abi.

const fixedHeaderBytes = 1 + 8

// repeatableBit is in the first byte of a repeatable call, and of the answer from a node
// that has held to it. A node from before the bit refuses such a call.
const repeatableBit = 0x80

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
}

// A handBack is the outcome, and the wait that the node's next request faces.
type handBack struct {
	problem    *problem
	wait       time.Duration
	answer     dispatch.Answer
	repeatable bool
}

// peerProblems numbers the outcomes on the wire. Add only at the end.
var peerProblems = []*problem{nil, overloaded, instanceFailed, nodeLost, timedOut, badResponse, hungUp, overShare, notIdempotent, answerDropped}

func (h handOver) appendHeader(dst []byte) []byte {
	return appendHeader(dst, tagOf(int(h.origin), h.repeatable), h.budget, h.function)
}

func parseHandOver(b []byte) (handOver, bool) {
	var h handOver
	tag, budget, rest, ok := parseHeader(b, &h.function)
	h.origin, h.repeatable, h.budget, h.request = route.Origin(tag&^repeatableBit), tag&repeatableBit != 0, budget, rest
	return h, ok && (h.origin == route.OtherSite || h.origin == route.SameSite)
}

func (h handBack) encode() []byte {
	a := h.answer
	dst := make([]byte, 0, fixedHeaderBytes+1+len(a.Instance)+1+len(a.Snapshot)+len(a.Response))
	return append(appendHeader(dst, tagOf(slices.Index(peerProblems, h.problem), h.repeatable), h.wait, a.Instance, a.Snapshot), a.Response...)
}

func parseHandBack(b []byte) (handBack, bool) {
	var h handBack
	tag, wait, rest, ok := parseHeader(b, &h.answer.Instance, &h.answer.Snapshot)
	if h.repeatable, tag = tag&repeatableBit != 0, tag&^repeatableBit; !ok || int(tag) >= len(peerProblems) {
		return h, false
	}
	h.problem, h.wait, h.answer.Response = peerProblems[tag], wait, rest
	return h, true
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
