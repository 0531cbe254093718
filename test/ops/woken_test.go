package ops

import (
	"context"
	"crypto/tls"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// A node gives a connection ten seconds to show a token, and those pass while it is frozen too.
func TestCallToANodeThatWakesIsNotLostOnASpareConnection(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, local.Config{Sites: []int{1}}).Node("s0-n0")
	api := node.Client()

	// A dial outlives the call that began it, and leaves a connection that has never been used.
	// The calls that take the idle connections keep them until one has had to dial.
	dialling, giveUp := context.WithCancel(t.Context())
	shaken := make(chan struct{}, 8)
	traced := httptrace.WithClientTrace(dialling, &httptrace.ClientTrace{
		GotConn:          func(httptrace.GotConnInfo) { <-dialling.Done() },
		ConnectStart:     func(_, _ string) { giveUp() },
		TLSHandshakeDone: func(tls.ConnectionState, error) { shaken <- struct{}{} },
	})
	for range cap(shaken) {
		go api.NodeStatus(traced, &apiv1.NodeStatusRequest{})
	}
	<-shaken
	time.Sleep(time.Second)

	if err := node.Pause(); err != nil {
		t.Fatal(err)
	}
	time.Sleep(11 * time.Second)
	answered := make(chan error)
	go func() {
		_, err := api.NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
		answered <- err
	}()
	time.Sleep(100 * time.Millisecond)
	if err := node.Resume(); err != nil {
		t.Fatal(err)
	}
	if err := <-answered; err != nil {
		t.Error(err)
	}
}
