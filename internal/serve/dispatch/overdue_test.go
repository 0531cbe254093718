package dispatch

import (
	"errors"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/telemetry/event"
)

func TestInstanceIsReplacedAfterATimeOutOnlyIfItDoesNotRecover(t *testing.T) {
	fn, module := wasmtest.Unruly(t)
	fn.Timeout, fn.Deadline = time.Minute, time.Minute
	img := imagetest.New(t, wasmtest.Warm(t, fn, module))
	fn.Timeout = 2 * time.Second
	reasons := make(chan string, 8)
	p := New(&Node{
		Runtime: wasmtest.Runtime(), Room: NewRoom(1), Changed: func(string) {},
		Acquire: func(snapshot.ID) (*image.Image, func(), bool) { return img, func() {}, true },
		Log: func(e event.Event) {
			if e.Kind == event.InstanceGone {
				reasons <- e.Reason
			}
		},
	}, fn.Name)
	defer p.Close()
	p.SetSource(snapshot.ID{}, &Source{Function: fn, Whole: true})
	p.SetRights([]quota.Parcel{{Count: 1}})
	p.SetTarget(1)
	expect := func(uri, want string, outcome error) {
		t.Helper()
		sent := exchange.Request{Head: abi.AppendRequest(nil, "GET", uri, "test", nil, nil)}
		answer, err := p.Exchange(t.Context(), 0, nil, sent, time.Now().Add(time.Minute), false)
		if got, _ := abi.ParseResponse(answer.Response); !errors.Is(err, outcome) || string(got.Body) != want {
			t.Fatalf("%s gave %q, %v", uri, got.Body, err)
		}
	}
	expect("/count", "1", nil)
	expect("/count", "2", nil)
	expect("/hang-up", "", runtime.ErrTimeout)
	expect("/count", "3", nil)
	expect("/spin", "", runtime.ErrTimeout)
	expect("/count", "1", nil)
	if why := <-reasons; why != runtime.ErrTimeout.Error() {
		t.Errorf("it ended because %s", why)
	}
}
