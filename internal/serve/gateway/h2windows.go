package gateway

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"golang.org/x/net/http2"
)

// h2FirstWindow is what a stream and a connection may be sent before the client says otherwise.
const h2FirstWindow, settingBytes = 1<<16 - 1, 6

// h2Windows follows a client's flow control, to tell a write that the client holds up from one that a busy node is late with.
type h2Windows struct {
	ofStreams, ofConnection atomic.Int64 // bytes beyond h2FirstWindow; the first is what each stream begins with
	written                 frameScanner
}

// allow reports whether a stream can surely be sent more of its first so many bytes.
func (w *h2Windows) allow(bytes int64) bool {
	return bytes <= h2FirstWindow+w.ofStreams.Load() && (bytes == 0 || h2FirstWindow+w.ofConnection.Load() > 0)
}

// heard takes one of the client's frames.
func (w *h2Windows) heard(f frameStart) {
	if f.kind() == http2.FrameWindowUpdate && f.stream() == 0 && f.length() == 4 {
		w.ofConnection.Add(int64(binary.BigEndian.Uint32(f.payload()) &^ (1 << 31)))
	}
}

// heardSettings takes a frame's whole payload.
func (w *h2Windows) heardSettings(payload []byte) {
	for setting := range slices.Chunk(payload, settingBytes) {
		if len(setting) == settingBytes && http2.SettingID(binary.BigEndian.Uint16(setting)) == http2.SettingInitialWindowSize {
			w.ofStreams.Store(int64(binary.BigEndian.Uint32(setting[2:])) - h2FirstWindow)
		}
	}
}

// wrote takes what net/http writes.
func (w *h2Windows) wrote(p []byte) {
	w.written.scan(p, func(f frameStart) {
		if f.kind() == http2.FrameData {
			w.ofConnection.Add(-int64(f.length()))
		}
	})
}
