package gateway

import (
	"net/http"
	"strings"
	"testing"

	"golang.org/x/net/http2"
)

func TestLongHeaderInHTTP2CostsOnlyItsOwnRequest(t *testing.T) {
	v := newStreamShop(t, false, Options{}).visitor(t, 1, true)
	beside, events := v.post(t, "/feed", nil), <-v.feeds
	long := v.post(t, "/count", nil, func(r *http.Request) { r.Header.Set("Cookie", strings.Repeat("a", 40_000)) })
	expectBody(t, long, http.StatusRequestHeaderFieldsTooLarge, tooManyHeaders.code)
	events.send([]byte("still here"), nil)
	expectText(t, beside.Body, "still here")
	if held := v.entry.streams.used().bytes; held < h2LongHeaderBytes || v.connections() != 1 {
		t.Errorf("%d connections count for %d bytes", v.connections(), held)
	}
}

func TestBarePercentSignInHTTP2ReachesTheFunction(t *testing.T) {
	s := newShop(t, false, Options{})
	f := frameTo(t, s.Server, 1<<20)
	for _, path := range []string{"/100%", "/%zz?a=%", "/?/?"} {
		f.ask("GET", "/function/f"+path, true)
		s.next(t, path).answer()
		if got := f.outcome(); got != "200" {
			t.Errorf("%s got %s", path, got)
		}
	}
}

func TestFaultyHeaderInHTTP2CostsWhatTheProtocolSays(t *testing.T) {
	const get, largeField, sameAgain = "\x82\x86\x84\x01\x04shop", "\x40\x01a\x7f\x81\x1e", "\xbe" // of 3,968 bytes
	for name, c := range map[string]struct{ block, want, next string }{
		"none":                 {get, "200", "200"},
		"a capital in a name":  {get + "\x00\x01A\x01b", "reset", "200"},
		"no method":            {"\x00\x01a\x01b", "reset", "200"},
		"4 MB when unpacked":   {get + largeField + strings.Repeat("b", 3968) + strings.Repeat(sameAgain, 1000), "431", "200"},
		"an index of no field": {get + sameAgain, "closed", "closed"},
	} {
		f := frameTo(t, serve(t, echo), 1<<20)
		f.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte(c.block), EndHeaders: true, EndStream: true})
		got := f.outcome()
		f.ask("GET", "/", true)
		if next := f.outcome(); got != c.want || next != c.next {
			t.Errorf("%s: got %s, and then %s", name, got, next)
		}
	}
}

func TestTrailerThatCrossesAResetLeavesItsConnectionOpen(t *testing.T) {
	f := frameTo(t, newShop(t, false, Options{}).Server, 1<<20)
	f.ask("POST", "/function/none/", false)
	if got := f.outcome() + " " + f.outcome(); got != "404 reset" {
		t.Fatalf("got %s", got)
	}
	f.trail()
	f.ask("GET", "/function/none/", true)
	if got := f.outcome(); got != "404" {
		t.Errorf("the next request got %s", got)
	}
}
