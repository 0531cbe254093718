package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/forktree/forktree/internal/control/catalog"
)

func TestAPanicWhileAskingTheNodesCostsOneRequest(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		askEach(r.Context(), make([]catalog.Member, 2), func(context.Context, string) (byte, error) { return r.URL.Path[1], nil })
	}))
	defer server.Close()
	if _, err := http.Get(server.URL + "/"); err == nil {
		t.Error("the request that panicked was answered")
	}
	if _, err := http.Get(server.URL + "/next"); err != nil {
		t.Error(err)
	}
}
