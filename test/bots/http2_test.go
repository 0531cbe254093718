package bots

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/forktree/forktree/internal/manifest"
)

func headerBlock(path string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for name, value := range map[string]string{":method": "POST", ":path": path, ":scheme": "http", ":authority": "a"} {
		_ = encoder.WriteField(hpack.HeaderField{Name: name, Value: value, Sensitive: true})
	}
	return block.Bytes()
}

// stallInHTTP2 is all that a bot says on a connection: 250 requests, of which half
// never send their bodies, and half give their answers no window. Those go to the given path.
func stallInHTTP2(unread string) []byte {
	blocks := [][]byte{headerBlock(unread), headerBlock("/function/" + function + "/")}
	all := bytes.NewBufferString(http2.ClientPreface)
	frames := http2.NewFramer(all, nil)
	_ = frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	for i := range uint32(250) {
		_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: blocks[i%2], EndHeaders: true, EndStream: i%2 == 0})
	}
	return all.Bytes()
}

// The bot asks for all of the budget in each half second.
func TestOneAddressCannotFillAGatewayWithStalledRequestsInHTTP2(t *testing.T) {
	sellBesideStalls(t, "/function/"+function+"/")
}

func TestOneAddressCannotFillAGatewayWithStalledHealthChecksInHTTP2(t *testing.T) {
	sellBesideStalls(t, "/healthz")
}

func sellBesideStalls(t *testing.T, unread string) {
	adjust := func(fn *manifest.Function) { fn.Quota, fn.Min, fn.Deadline = 8, 8, buyersPatience }
	doors := openSale(t, direct, adjust, "--client-memory-mb=28")[:1]
	stall := stallInHTTP2(unread)
	every(t, 125*time.Millisecond, 200, func(ctx context.Context) {
		if c, err := connect(doors[0], botAt(0)); err == nil {
			defer c.Close()
			defer context.AfterFunc(ctx, func() { c.Close() })()
			_, _ = c.Write(stall)
			_, _ = io.Copy(io.Discard, c)
		}
	})
	sellThrough(t, doors, 5*time.Millisecond, 1000, after(3*time.Second))
}
