package gateway

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

const (
	// h2MostLinger bounds the wait for a client that was told to go away, and may still be reading.
	h2MostLinger = 2 * time.Minute
	// h2PingEvery is how many bytes may go without a ping. They are worth a wait of 2 s.
	h2PingEvery = 2 * steadyRate
)

// h2Unread tells for how long a client may still be reading, which buffers and proxies hide. A ping follows an answer's
// end in the same write, so that even a client that reads only while it waits for an answer says that it has it all.
type h2Unread struct {
	mu              sync.Mutex
	frames          frameScanner
	written, pinged uint64 // bytes; a ping carries the first
	ended, inHeader bool   // the last of a stream's frames has ended it; a CONTINUATION must follow
	readBy          time.Time
}

// wrote takes what net/http writes, and returns what is to be sent.
func (u *h2Unread) wrote(p []byte) []byte {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.written += uint64(len(p))
	u.readBy = time.Now().Add(min(max(0, time.Until(u.readBy))+timeToRead(uint64(len(p))), h2MostLinger))
	u.frames.scan(p, func(f frameStart) {
		switch f.kind() {
		case http2.FrameData:
			u.ended = f.has(http2.FlagDataEndStream)
		case http2.FrameHeaders:
			u.ended, u.inHeader = f.has(http2.FlagHeadersEndStream), !f.has(http2.FlagHeadersEndHeaders)
		case http2.FrameContinuation:
			u.inHeader = !f.has(http2.FlagContinuationEndHeaders)
		}
	})
	if !u.ended || u.inHeader || !u.frames.isBetweenFrames() || u.written-u.pinged < h2PingEvery {
		return p
	}
	u.pinged = u.written
	head := [frameHeadBytes]byte{2: pingBytes, 3: byte(http2.FramePing)}
	return slices.Concat(p, binary.BigEndian.AppendUint64(head[:], u.written))
}

// heard takes one of the client's frames.
func (u *h2Unread) heard(f frameStart) {
	if f.kind() != http2.FramePing || !f.has(http2.FlagPingAck) || f.length() != pingBytes {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	left := u.written - min(u.written, binary.BigEndian.Uint64(f.payload()))
	u.readBy = time.Now().Add(min(time.Until(u.readBy), timeToRead(left)))
}

// patience is how long a client that keeps to steadyRate may need for what it has not confirmed.
func (u *h2Unread) patience() time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	return max(0, time.Until(u.readBy))
}

func timeToRead(bytes uint64) time.Duration { return time.Duration(bytes) * (time.Second / steadyRate) }
