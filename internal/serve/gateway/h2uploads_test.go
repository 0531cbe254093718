package gateway

import (
	"testing"

	"golang.org/x/net/http2"
)

func (f *framer) trail() {
	_ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: f.lastID, BlockFragment: []byte("\x00\x03sum\x017"), EndHeaders: true, EndStream: true})
}

// lastOutcome is outcome, for the newest stream alone.
func (f *framer) lastOutcome() string {
	for {
		if stream, got := f.anyOutcome(); stream == f.lastID || got == "closed" {
			return got
		}
	}
}

func TestUploadsThatAreOverLeaveRoomForMoreOnTheirConnection(t *testing.T) {
	f := frameTo(t, serve(t, echo), 1<<20)
	f.WriteWindowUpdate(0, 1<<20)
	for i := range 2*h2Streams + 1 {
		f.ask("POST", "/", false)
		f.WriteRSTStream(f.lastID, http2.ErrCodeCancel)
		f.ask("POST", "/", false)
		f.WriteData(f.lastID, true, nil)
		if got := f.lastOutcome(); got != "200" {
			t.Fatalf("upload %d got %s", i, got)
		}
	}
}
