package gateway

import "golang.org/x/net/http2"

const (
	// h2HeaderBytes is the longest header that net/http reads. It is well above maxHeaderBytes,
	// since net/http refuses a longer one by ending the connection, with all its other requests.
	h2HeaderBytes = 4 * maxHeaderBytes
	// h2LongHeaderBytes is what that may take. The decoder keeps its buffer, so it is charged for the connection's life.
	h2LongHeaderBytes = 2 * h2HeaderBytes

	frameHeadBytes = 9
)

// A frameScanner follows what a client sends in HTTP/2, to notice a header that is longer than one frame.
type frameScanner struct {
	skip int // bytes before the next frame's head
	head []byte
	long bool
}

// scan takes the next bytes, and reports whether they show the first such header.
func (s *frameScanner) scan(p []byte) bool {
	for !s.long && len(p) > s.skip {
		p = p[s.skip:]
		n := min(len(p), frameHeadBytes-len(s.head))
		s.skip, s.head, p = 0, append(s.head, p[:n]...), p[n:]
		if h := s.head; len(h) == frameHeadBytes {
			s.skip, s.head = int(h[0])<<16|int(h[1])<<8|int(h[2]), h[:0]
			if s.long = http2.FrameType(h[3]) == http2.FrameContinuation; s.long {
				return true
			}
		}
	}
	s.skip -= len(p)
	return false
}
