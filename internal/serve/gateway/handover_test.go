package gateway

import (
	"bytes"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

func FuzzHandOver(f *testing.F) {
	f.Add(append(handOver{origin: route.SameSite, budget: time.Second, function: "checkout"}.appendHeader(nil), "request"...))
	f.Add(handBack{wait: time.Millisecond, answer: dispatch.Answer{Instance: "i", Snapshot: "s", Response: []byte("response")}}.encode())
	f.Add(handOver{origin: route.SameSite, function: "f", hasBody: true, length: -1, upgrade: webSocket}.appendHeader(nil))
	f.Add(handBack{answer: dispatch.Answer{Response: []byte("response"), Trailer: []abi.Field{{Name: "Sum", Value: "1"}}}}.encode())
	f.Add(handBack{problem: timedOut, answer: dispatch.Answer{Ran: time.Second}}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if h, ok := parseHandOver(b); ok && !bytes.Equal(append(h.appendHeader(nil), h.request...), b) {
			t.Fatalf("%x was read as %+v", b, h)
		}
		if h, ok := parseHandBack(bytes.Clone(b)); ok && !bytes.Equal(h.encode(), b) {
			t.Fatalf("%x was read as %+v", b, h)
		}
	})
}

func TestSplitURI(t *testing.T) {
	for uri, want := range map[string][2]string{
		"/function/f":         {"f", "/"},
		"/function/f?a=b":     {"f", "/?a=b"},
		"/function/f/x%2Fy?z": {"f", "/x%2Fy?z"},
		"/functions":          {},
	} {
		if name, rest, _ := splitURI(uri); [2]string{name, rest} != want {
			t.Errorf("%s: got %q and %q, want %q", uri, name, rest, want)
		}
	}
}

// Servers in the manner of CGI read an underscore in a field's name as a hyphen.
func TestThePlatformsFieldsCannotBeForgedWithUnderscores(t *testing.T) {
	for name, want := range map[string]bool{"Forktree-Seed": false, "forktree_seed": false, "Forktree": true, "Forktrees-Seen": true} {
		if got := passesThrough(name); got != want {
			t.Errorf("%s passes through: %v", name, got)
		}
	}
}
