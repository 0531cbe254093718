package mesh

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"
)

func TestDrainAnswersTheCallsThatItHasAndTurnsOthersAway(t *testing.T) {
	const size = 1 << 20
	began, finish := make(chan struct{}), make(chan struct{})
	server := New(Config{Note: func(string, []byte) {}, Exchange: whole(func(context.Context, string, []byte) []byte {
		close(began)
		<-finish
		return make([]byte, size)
	})})
	m := connect(t, func(conn net.Conn) { server.Accept(conn, "caller") })
	go func() {
		defer close(finish)
		<-began
		go func() {
			server.Drain(t.Context())
			server.Close()
		}()
		for !server.draining.Load() {
			time.Sleep(time.Millisecond)
		}
		if _, err := m.Call(t.Context(), "peer", time.Minute); !errors.Is(err, ErrNotSent) {
			t.Errorf("a call during the drain gave %v", err)
		}
	}()
	if reply, err := m.Call(t.Context(), "peer", time.Minute); err != nil || len(reply) != size {
		t.Errorf("the call from before the drain gave %d bytes, and %v", len(reply), err)
	}
	<-finish
}
