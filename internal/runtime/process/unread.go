package process

import (
	"bytes"
	"strings"
)

// blanks are the bytes at which the most lenient of servers divide a request line.
const blanks = "\t\n\v\f\r\x1c\x1d\x1e\x1f \x85\xa0"

// mayHideRequest reports whether a server that left some or all of a body unread could
// find a request in it. One names its version, or else is HTTP/0.9's: GET, one word, and the line's end.
// The connection's end ends a line too, which matters if that word is a path.
func mayHideRequest(body []byte) bool {
	if bytes.Contains(body, []byte("HTTP/")) {
		return true
	}
	if !bytes.Contains(body, []byte("GET")) {
		return false
	}
	for line := range bytes.Lines(body) {
		beforeTarget := trimEnd(trimEnd(trimEnd(line, true), false), true)
		if bytes.ContainsAny(line[len(beforeTarget):], "\n/") && bytes.HasSuffix(beforeTarget, []byte("GET")) {
			return true
		}
	}
	return false
}

// trimEnd drops the blanks at the end of text, or else what follows its last blank.
func trimEnd(text []byte, blank bool) []byte {
	for len(text) > 0 && (strings.IndexByte(blanks, text[len(text)-1]) >= 0) == blank {
		text = text[:len(text)-1]
	}
	return text
}
