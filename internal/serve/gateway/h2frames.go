package gateway

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

const frameHeadBytes, pingBytes = 9, 8

// A frameScanner follows one direction of a connection in HTTP/2, and keeps only the start of each frame.
type frameScanner struct {
	skip  int // bytes before the next frame's head
	start []byte
}

// A frameStart is a frame's head, and as much of its payload as a ping has.
type frameStart []byte

func (f frameStart) length() int            { return int(f[0])<<16 | int(f[1])<<8 | int(f[2]) }
func (f frameStart) kind() http2.FrameType  { return http2.FrameType(f[3]) }
func (f frameStart) has(v http2.Flags) bool { return http2.Flags(f[4]).Has(v) }
func (f frameStart) stream() uint32         { return binary.BigEndian.Uint32(f[5:]) &^ (1 << 31) }
func (f frameStart) payload() []byte        { return f[frameHeadBytes:] }

// scan takes the next bytes, and lends each frame's start to seen.
func (s *frameScanner) scan(p []byte, seen func(frameStart)) {
	for len(p) > s.skip {
		p = p[s.skip:]
		n := min(len(p), s.lacking())
		s.skip, s.start, p = 0, append(s.start, p[:n]...), p[n:]
		if f := frameStart(s.start); s.lacking() == 0 {
			s.skip, s.start = f.length()-len(f.payload()), s.start[:0]
			seen(f)
		}
	}
	s.skip -= len(p)
}

func (s *frameScanner) lacking() int {
	if len(s.start) < frameHeadBytes {
		return frameHeadBytes - len(s.start)
	}
	return frameHeadBytes + min(frameStart(s.start).length(), pingBytes) - len(s.start)
}

func (s *frameScanner) isBetweenFrames() bool { return s.skip == 0 && len(s.start) == 0 }
