package gateway

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"slices"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/telemetry/tracing"
)

// The id and the trace of a rehearsed request are signed. So any node can recognise
// either on a call, however much later it is made, and by whichever instance.

const (
	// rehearsedID stands between a request's id and its signature.
	rehearsedID = "-rehearsal-"
	// rehearsedTrace begins a trace's id, whose second half is the signature of the first.
	rehearsedTrace = "7e5e"
	// The trace's id lies here in a traceparent.
	traceFrom, traceHalf, traceTo = 3, 19, 35
)

// realID matches what a gateway names any other request.
var realID = regexp.MustCompile(`^[0-9a-f]{16}-[0-9]+$`)

func (p Passes) signature(kind string, text []byte) []byte {
	mac := hmac.New(sha256.New, p.Key)
	mac.Write([]byte(kind))
	mac.Write(text)
	return hex.AppendEncode(nil, mac.Sum(nil)[:(traceTo-traceHalf)/2])
}

func (p Passes) markID(id string) string {
	return id + rehearsedID + string(p.signature("id ", []byte(id)))
}

func (p Passes) marksID(marked []byte) bool {
	id, signature, found := bytes.Cut(marked, []byte(rehearsedID))
	return found && hmac.Equal(signature, p.signature("id ", id))
}

// traceID returns a signed one, which is the same for the same seed.
func (p Passes) traceID(seed []byte) []byte {
	half := append([]byte(rehearsedTrace), p.signature("seed ", seed)[len(rehearsedTrace):]...)
	return append(half, p.signature("trace ", half)...)
}

func (p Passes) markTrace(traceparent []byte) []byte {
	if len(traceparent) < traceTo || p.marksTrace(traceparent) {
		return traceparent
	}
	return slices.Concat(traceparent[:traceFrom], p.traceID(traceparent[traceFrom:traceTo]), traceparent[traceTo:])
}

func (p Passes) marksTrace(traceparent []byte) bool {
	return len(traceparent) >= traceTo && bytes.HasPrefix(traceparent[traceFrom:], []byte(rehearsedTrace)) &&
		hmac.Equal(traceparent[traceHalf:traceTo], p.signature("trace ", traceparent[traceFrom:traceHalf]))
}

// proofOf reads what a call says of its work. What a program passes on by its own choice comes before a trace or a context,
// which may be those of a request that merely empties a queue.
func (p Passes) proofOf(clues calls.Clues, copiedMark [][]byte) calls.Proof {
	switch {
	case slices.ContainsFunc(copiedMark, isSet), p.marksID(clues.RequestID):
		return calls.Rehearsed
	case len(copiedMark) > 0, realID.Match(clues.RequestID):
		return calls.Real
	case p.marksTrace(clues.Traceparent), p.marksID(clues.ContextOf):
		return calls.InRehearsal
	case len(clues.ContextOf) > 0:
		return calls.Real
	}
	return calls.NoProof
}

// isSet reads a mark that a program has copied. It may have copied an absent one as "undefined" or "None".
func isSet(mark []byte) bool { return string(mark) == "1" }

// mark signs the id and the trace of a rehearsed request. A buyer who brings such a trace loses it.
func (f *Function) mark(x *Exchange, id *abi.Field) (rehearsed bool) {
	passes, header := f.gateway.options.Passes, &x.request.Header
	x.ownTraceparent = false
	if x.call != nil {
		rehearsed = x.call.Mark == calls.Rehearsal
	} else if pass := header.Peek(abi.RehearsalHeader); len(pass) > 0 {
		_, rehearsed = passes.check(string(pass), f.spec.Load().Name)
	}
	if !rehearsed {
		if slices.ContainsFunc(header.PeekAll(tracing.Header), passes.marksTrace) {
			x.setTraceparent(nil)
		}
		if x.call != nil && passes.marksTrace(x.call.Traceparent) { // a timer's call, perhaps, beside a rehearsed request
			x.call.Traceparent = nil
		}
		return false
	}
	id.Value = passes.markID(id.Value)
	x.setTraceparent(passes.markTrace(header.Peek(tracing.Header)))
	if x.call != nil {
		x.call.Traceparent = passes.markTrace(x.call.Traceparent)
	}
	return true
}

// setTraceparent replaces the one that the request came with. An empty one removes it.
func (x *Exchange) setTraceparent(traceparent []byte) {
	value := string(traceparent)
	x.request.Header.Del(tracing.Header)
	if value != "" {
		x.request.Header.Set(tracing.Header, value)
	}
	x.ownTraceparent = true
}
