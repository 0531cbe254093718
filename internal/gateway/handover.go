package gateway

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/dispatch"
	"github.com/forktree/forktree/internal/plan/route"
)

// Both messages between gateways are a byte, a duration of eight bytes, short
// strings that each follow their length, and then a message of package abi.

const fixedHeaderBytes = 1 + 8

// A handOver is a request on its way to another node.
type handOver struct {
	origin   route.Origin
	budget   time.Duration
	function string
	request  []byte
}

// A handBack is the outcome, and the wait that the node's next request faces.
type handBack struct {
	problem *problem
	wait    time.Duration
	answer  dispatch.Answer
}

// peerProblems numbers the outcomes on the wire. Add only at the end.
var peerProblems = []*problem{nil, overloaded, instanceFailed, nodeLost, timedOut, badResponse, hungUp, overShare}

func (h handOver) appendHeader(dst []byte) []byte {
	return appendHeader(dst, byte(h.origin), h.budget, h.function)
}

func parseHandOver(b []byte) (handOver, bool) {
	var h handOver
	tag, budget, rest, ok := parseHeader(b, &h.function)
	h.origin, h.budget, h.request = route.Origin(tag), budget, rest
	return h, ok && (h.origin == route.OtherSite || h.origin == route.SameSite)
}

func (h handBack) encode() []byte {
	a := h.answer
	dst := make([]byte, 0, fixedHeaderBytes+1+len(a.Instance)+1+len(a.Snapshot)+len(a.Response))
	return append(appendHeader(dst, byte(slices.Index(peerProblems, h.problem)), h.wait, a.Instance, a.Snapshot), a.Response...)
}

func parseHandBack(b []byte) (handBack, bool) {
	var h handBack
	tag, wait, rest, ok := parseHeader(b, &h.answer.Instance, &h.answer.Snapshot)
	if !ok || int(tag) >= len(peerProblems) {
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
