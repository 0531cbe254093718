package process

import (
	"bytes"
	"strings"
	"sync/atomic"
)

// blanks are the bytes at which the most lenient of servers divide a request line.
const blanks = "\t\n\v\f\r\x1c\x1d\x1e\x1f \x85\xa0"

// spoiler follows a body that endsOpen, once it has been answered. No request line ends so.
const spoiler = " - - -"

// mayHideRequest reports whether a server that left some or all of a body unread could
// find a request in it. One names its version, or else is HTTP/0.9's: GET, one word, and a newline.
func mayHideRequest(body []byte) bool {
	if bytes.Contains(body, []byte("HTTP/")) {
		return true
	}
	if !bytes.Contains(body, []byte("GET")) {
		return false
	}
	for line := range bytes.Lines(body) {
		beforeTarget := trimEnd(trimEnd(trimEnd(line, true), false), true)
		if bytes.HasSuffix(line, []byte("\n")) && bytes.HasSuffix(beforeTarget, []byte("GET")) {
			return true
		}
	}
	return false
}

// endsOpen reports whether the connection's end, which ends a line too, could make a request of
// HTTP/0.9 out of a body that hides none. So the server must read the spoiler before that end.
func endsOpen(body []byte) bool { return bytes.Contains(body, []byte("GET")) && !mayHideRequest(body) }

// trimEnd drops the blanks at the end of text, or else what follows its last blank.
func trimEnd(text []byte, blank bool) []byte {
	for len(text) > 0 && (strings.IndexByte(blanks, text[len(text)-1]) >= 0) == blank {
		text = text[:len(text)-1]
	}
	return text
}

// A framing is what an answer's header says of its end, and of the connection's.
type framing struct {
	unframed   bool // only the connection's end ends the body
	couldChunk bool // the server speaks HTTP/1.1
	selfEnding bool // it came in chunks, or the connection could have carried another
}

// habits is what a server's answers have shown when it was not told that the connection ends. A nil one has seen nothing.
type habits struct{ closes, keeps atomic.Bool }

func (h *habits) note(f framing) {
	if h != nil && f.selfEnding {
		h.keeps.Store(true)
	} else if h != nil {
		h.closes.Store(true)
	}
}

// alwaysCloses reports whether the server has ended every connection with its answer and has
// never sent chunks, as PHP's own does. "Connection: close" tells such a server nothing new.
func (h *habits) alwaysCloses() bool { return h != nil && h.closes.Load() && !h.keeps.Load() }
