package wasm_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

func TestOutboundCalls(t *testing.T) {
	var reachedForbidden atomic.Bool
	forbidden := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reachedForbidden.Store(true) }))
	defer forbidden.Close()
	allowed := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/inside":
			http.Redirect(w, r, "/", http.StatusFound)
		case "/outside":
			http.Redirect(w, r, forbidden.URL, http.StatusFound)
		case "/huge":
			w.Write(make([]byte, 2<<20))
		case "/silent":
			<-r.Context().Done()
		default:
			fmt.Fprint(w, "from ", r.RemoteAddr)
		}
	}))
	defer allowed.Close()
	s := unruly(t)
	s.fn.AllowHosts = []string{allowed.Listener.Addr().String()}

	clone := s.clone(t)
	first := get(t, clone, "/fetch?url="+allowed.URL)
	if second := get(t, s.clone(t), "/fetch?url="+allowed.URL+"/inside"); first != second || !strings.HasPrefix(first, "from ") {
		t.Errorf("two clones should share one connection, but were seen %q and %q", first, second)
	}
	for url, says := range map[string]string{
		forbidden.URL:                 "allow_hosts",
		allowed.URL + "/outside":      "allow_hosts",
		"file:///etc/passwd":          "unsupported protocol scheme",
		allowed.URL + "/huge":         "max_body_kb",
		allowed.URL + "/silent&ms=50": "deadline exceeded",
	} {
		response, err := wasmtest.Get(clone, "/fetch?url="+url)
		if err != nil || response.Status != http.StatusBadGateway || !strings.Contains(string(response.Body), says) {
			t.Errorf("%s: got %d %.100q and error %v, want a refusal with %q", url, response.Status, response.Body, err, says)
		}
	}
	if reachedForbidden.Load() {
		t.Error("a host that is not allowed got a request")
	}
	if answer := get(t, clone, "/file"); !strings.HasPrefix(answer, "open /etc/passwd") {
		t.Errorf("reading a file gave %q", answer)
	}
}
