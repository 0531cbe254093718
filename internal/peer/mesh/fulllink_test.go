package mesh

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

// A full queue that drops one packet four times in a row makes TCP silent for 3 s.
func TestHealthyPeerBehindAFullLinkIsNotLost(t *testing.T) {
	bug := testenv.KnownBug(t, "K17")
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		link := &stallingConn{Conn: far}
		caller, server := New(Config{}), New(Config{Serve: func(context.Context, string, []byte) []byte {
			link.until.Store(time.Now().Add(3 * time.Second).UnixNano())
			return nil
		}})
		defer time.Sleep(time.Minute)
		defer caller.Close()
		defer server.Close()
		go caller.Accept(near, "peer")
		go server.Accept(link, "caller")
		synctest.Wait()
		if _, err := caller.Call(t.Context(), "peer", time.Minute); err == ErrNoReply {
			bug.Errorf("the call was given up")
		} else if err != nil {
			t.Error(err)
		}
	})
}
