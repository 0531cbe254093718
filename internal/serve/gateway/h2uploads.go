package gateway

import (
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"

	"github.com/forktree/forktree/internal/abi"
)

// h2MostUploads leaves slack for a client that has not yet read how many streams it may open.
const h2MostUploads = 2 * h2Streams

// An h2Upload is a request that goes on after its head. Its trailer goes round net/http, which drops
// the fields that were not announced, and ends the connection if it has just reset the stream.
type h2Upload struct {
	trailer atomic.Pointer[[]abi.Field] // set before the body ends
}

// h2Uploads are those of a connection that have been neither answered in full nor reset.
type h2Uploads struct {
	mu      sync.Mutex
	open    map[uint32]*h2Upload // by stream
	written frameScanner
}

func (u *h2Uploads) begin(stream uint32) (hasRoom bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.open == nil {
		u.open = map[uint32]*h2Upload{}
	}
	if hasRoom = len(u.open) < h2MostUploads; hasRoom {
		u.open[stream] = new(h2Upload)
	}
	return hasRoom
}

// find returns nil if the stream is over.
func (u *h2Uploads) find(stream uint32) *h2Upload {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.open[stream]
}

func (u *h2Uploads) end(stream uint32) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.open, stream)
}

// wrote takes what net/http writes.
func (u *h2Uploads) wrote(p []byte) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.written.scan(p, func(f frameStart) {
		if kind := f.kind(); kind == http2.FrameRSTStream ||
			kind == http2.FrameData && f.has(http2.FlagDataEndStream) || kind == http2.FrameHeaders && f.has(http2.FlagHeadersEndStream) {
			delete(u.open, f.stream())
		}
	})
}
