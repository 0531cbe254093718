package gateway

import (
	"testing"

	"golang.org/x/net/http2"

	"github.com/forktree/forktree/internal/abi"
)

func TestCancelledRequestsThatStillRunHoldUpNoOtherOnTheirConnection(t *testing.T) {
	running, finish, ended := make(chan struct{}), make(chan struct{}), make(chan struct{}, h2Streams)
	f := frameTo(t, serve(t, func(x *Exchange) {
		if uri, _ := x.Target(); uri == "/slow" {
			defer func() { ended <- struct{}{} }()
			running <- struct{}{}
			<-finish
		}
		x.answer(abi.Response{Status: 200, Body: []byte("done")}, testID)
	}), 1<<20)
	for range h2Streams {
		f.ask("GET", "/slow", true)
		<-running
		f.WriteRSTStream(f.lastID, http2.ErrCodeCancel)
	}
	f.ask("GET", "/", true)
	during := f.outcome()
	close(finish)
	for range h2Streams {
		<-ended
	}
	f.ask("GET", "/", true)
	if after := f.outcome(); during != "200" || after != "200" {
		t.Errorf("a request got %s while they ran, and one got %s after their late answers", during, after)
	}
}
