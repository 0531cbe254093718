package gateway

import (
	"context"
	"net/http"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/forktree/forktree/internal/abi"
)

func TestDrainResetsNoHTTP2ClientThatStillReads(t *testing.T) {
	t.Parallel()
	drainWhileItReads(t, false)
}

func TestDrainResetsNoHTTP2ClientForARequestThatItHasCancelled(t *testing.T) {
	t.Parallel()
	drainWhileItReads(t, true)
}

func drainWhileItReads(t *testing.T, cancelsAnother bool) {
	const size = 900_000
	running := make(chan struct{})
	s := serve(t, func(x *Exchange) {
		if uri, _ := x.Target(); uri == "/slow" {
			close(running)
			<-t.Context().Done()
		}
		x.answer(abi.Response{Status: http.StatusOK, Body: make([]byte, size)})
	})
	f := frameTo(t, s, size)
	f.WriteWindowUpdate(0, size)
	if cancelsAnother {
		f.ask("GET", "/slow", true)
		<-running
		f.WriteRSTStream(f.lastID, http2.ErrCodeCancel)
	}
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

func TestDrainWaitsForNoHTTP2ClientThatHasReadItsAnswer(t *testing.T) {
	t.Parallel()
	const size = 900_000
	s := serve(t, func(x *Exchange) { x.answer(abi.Response{Status: http.StatusOK, Body: make([]byte, size)}) })
	f := frameTo(t, s, size)
	f.WriteWindowUpdate(0, size)
	f.ask("GET", "/", true)
	for watching := true; watching; { // until its own ping shows that nothing more has come
		frame, err := f.ReadFrame()
		if err != nil {
			t.Fatal(err)
		}
		switch frame := frame.(type) {
		case *http2.DataFrame:
			if frame.StreamEnded() {
				f.WritePing(false, [8]byte{})
			}
		case *http2.PingFrame:
			if watching = !frame.IsAck(); watching {
				f.WritePing(true, frame.Data)
			}
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if s.Drain(ctx); ctx.Err() != nil {
		t.Error("the drain waited for an idle client")
	}
}
