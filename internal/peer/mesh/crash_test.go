package mesh

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// The test's clock stands still, so no timeout can be what tells the mesh.
func TestNoCallIsSentOnceAPeersEndHasArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		m := New(Config{Dial: func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }})
		defer time.Sleep(time.Second) // for the watchdog to end
		defer m.Close()
		go m.Accept(near, "peer")
		go io.Copy(io.Discard, far)
		synctest.Wait()
		if !m.Usable("peer") {
			t.Fatal("a live peer is not usable")
		}
		far.Close()
		synctest.Wait()
		if m.Usable("peer") {
			t.Error("a dead peer is still usable")
		}
		if _, err := m.Call(t.Context(), "peer", time.Minute); !errors.Is(err, ErrNotSent) {
			t.Errorf("a call to it gave %v", err)
		}
	})
}
