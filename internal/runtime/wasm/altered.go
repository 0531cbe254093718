package wasm

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// Where a start cannot be repeated, it is rehearsed with other data in every answer. A seed that still
// comes up is made of none of them. A program that rejects such an answer only leaves its seeds unproven.

// withOtherAnswers returns the calls up to the first whose answer cannot be altered.
func withOtherAnswers(calls []recordedCall) []recordedCall {
	calls = slices.Clone(calls)
	for i, call := range calls {
		ok := true
		switch {
		case call.err != nil:
		case call.kind == wire.HTTP:
			calls[i].answer, ok = otherResponse(call.answer)
		case call.kind == wire.Database:
			calls[i].answer, ok = otherRows(call.answer)
		default:
			ok = false
		}
		if !ok {
			return calls[:i]
		}
	}
	return calls
}

func otherResponse(answer []byte) ([]byte, bool) {
	response, err := abi.ParseResponse(answer)
	header := abi.HTTPHeader(response.Header)
	for name, values := range header {
		for i, value := range values {
			if name != "Content-Type" && name != "Content-Length" {
				values[i] = string(otherValue([]byte(value)))
			}
		}
	}
	return abi.AppendResponse(nil, response.Status, header, otherValue(response.Body)), err == nil
}

// otherRows alters each column of each DataRow. The answer must be whole messages.
func otherRows(answer []byte) ([]byte, bool) {
	const countBytes, sizeBytes = 2, 4
	answer = slices.Clone(answer)
	for rest := answer; len(rest) > 0; {
		if len(rest) < abi.MessageHeaderBytes {
			return nil, false
		}
		end := 1 + int(binary.BigEndian.Uint32(rest[1:]))
		if end < abi.MessageHeaderBytes || end > len(rest) {
			return nil, false
		}
		for at := abi.MessageHeaderBytes + countBytes; rest[0] == 'D' && at+sizeBytes <= end; {
			size := max(int(int32(binary.BigEndian.Uint32(rest[at:]))), 0) // -1 is NULL
			column := rest[at+sizeBytes : min(at+sizeBytes+size, end)]
			at += sizeBytes + copy(column, otherValue(column))
		}
		rest = rest[end:]
	}
	return answer, true
}

// words matches a word, or the whole of a JSON key that has no digit.
var words = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`"[A-Za-z_]+"\s*:|[A-Za-z0-9]+`) })

// otherValue has the same length. Text keeps its form, so that it may still be parsed.
func otherValue(value []byte) []byte {
	isBinary := func(r rune) bool { return r == utf8.RuneError || unicode.IsControl(r) && !unicode.IsSpace(r) }
	if bytes.ContainsFunc(value, isBinary) {
		other := slices.Clone(value)
		for i := range other {
			other[i] ^= 1
		}
		return other
	}
	return words().ReplaceAllFunc(value, func(word []byte) []byte {
		if word[0] == '"' || slices.Contains([]string{"true", "false", "null", "ok"}, string(word)) {
			return word
		}
		return bytes.Map(nextOfItsKind, word)
	})
}

// nextOfItsKind keeps hexadecimal digits such, and gives no number a leading 0.
func nextOfItsKind(r rune) rune {
	for _, kind := range []string{"19", "af", "gz", "AF", "GZ"} {
		if r == rune(kind[1]) {
			return rune(kind[0])
		}
	}
	return r + 1
}
