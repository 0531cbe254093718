package api

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/forktree/forktree/internal/control/catalog"
)

func TestFrozenRelayDoesNotHideItsSite(t *testing.T) {
	healthy := httptest.NewServer(answerJSON(func(*http.Request) string { return "up" }))
	defer healthy.Close()
	for _, frozen := range []string{"a", "b"} {
		s := NewServer(Config{Site: "here", Peers: NewPeers(func(ctx context.Context, node string) (net.Conn, error) {
			if node == frozen {
				<-ctx.Done()
			}
			return new(net.Dialer).DialContext(ctx, "tcp", healthy.Listener.Addr().String())
		})})
		if got := askRelay[string](s, "there", []catalog.Member{{Name: "a"}, {Name: "b"}}, "/", nil); got != "up" {
			t.Errorf("with %s frozen, its site says %q", frozen, got)
		}
	}
}
