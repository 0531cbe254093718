package sdk

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/forktree/forktree/internal/abi"
)

// The buffer is reused, so nothing of one buyer's answer may reach the next.
func TestResponsesShareNothing(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("/secret", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Set-Cookie", "secret")
		w.WriteHeader(http.StatusEarlyHints)
		w.WriteHeader(http.StatusCreated)
		fmt.Fprint(w, IsSample(r))
	})
	mux.HandleFunc("/nothing", func(http.ResponseWriter, *http.Request) {})
	var buffer []byte
	ask := func(uri string) abi.Response {
		request := abi.AppendRequest(nil, "GET", uri, "host", http.Header{abi.SampleHeader: {"1"}}, nil)
		buffer = handle(t.Context(), &seat{}, mux, request, buffer[:0])
		response, err := abi.ParseResponse(buffer)
		if err != nil {
			t.Fatal(err)
		}
		return response
	}
	if r := ask("/secret"); r.Status != http.StatusCreated || len(r.Header) != 1 || string(r.Body) != "true" {
		t.Errorf("got %+v", r)
	}
	if r := ask("/nothing"); r.Status != http.StatusOK || len(r.Header) != 0 || len(r.Body) != 0 {
		t.Errorf("got %+v", r)
	}
	if r := ask("/%zz"); r.Status != http.StatusBadRequest {
		t.Errorf("a malformed path got %d", r.Status)
	}
}
