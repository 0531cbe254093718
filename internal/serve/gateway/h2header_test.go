package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/testkit/testenv"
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

func TestBarePercentSignInHTTP2GetsAnAnswer(t *testing.T) {
	bug := testenv.KnownBug(t, "R8")
	f := frameTo(t, serve(t, echo), 1<<20)
	f.ask("GET", "/100%", true)
	switch got := f.outcome(); got {
	case "200", "400":
	case "reset":
		bug.Errorf("its stream was reset")
	default:
		t.Errorf("got %s", got)
	}
}
