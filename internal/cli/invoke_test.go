package cli

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
)

func TestInvokeSaysWhetherTheFunctionMayHaveRun(t *testing.T) {
	hangUp := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	dying, untrusted := httptest.NewServer(hangUp), httptest.NewUnstartedServer(hangUp)
	defer dying.Close()
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	defer untrusted.Close()

	for url, want := range map[string]string{dying.URL: "may have run", untrusted.URL: "was not sent"} {
		_, _, err := send(t.Context(), url, manifest.Request{Method: http.MethodGet, Path: "/", Header: http.Header{}}, 0)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
