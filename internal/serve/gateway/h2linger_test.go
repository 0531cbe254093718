package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
)

func TestDrainResetsNoHTTP2ClientThatStillReads(t *testing.T) {
	t.Parallel()
	const size = 900_000
	s := serve(t, func(x *Exchange) { x.answer(abi.Response{Status: http.StatusOK, Body: make([]byte, size)}) })
	f := frameTo(t, s, size)
	f.WriteWindowUpdate(0, size)
	f.ask("GET", "/", true)
	if got := f.outcome(); got != "200" {
		t.Fatalf("got %s", got)
	}
	go s.Drain(t.Context())
	if got := f.outcome(); got != "closed" { // as a proxy does, it takes all at once
		t.Fatalf("got %s", got)
	}
	for range 20 {
		if err := f.WriteWindowUpdate(0, 1); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Millisecond)
	}
}
