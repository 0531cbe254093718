package dispatch

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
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

// A hanger's instances take one request at a time, and one for /hang keeps the lane for a minute past its timeout.
type hanger struct{ *freezer }

type hangingProcess struct{ runtime.Instance }

func (h hanger) Clone(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	process, err := h.freezer.Clone(ctx, spec)
	return hangingProcess{process}, err
}

func (hangingProcess) InvokePipelined(_ context.Context, _, request []byte, _ time.Duration) (exchange.Answer, time.Duration, error) {
	if asked, _ := abi.ParseRequest(request); asked.URI != "/hang" {
		return exchange.Answer{}, time.Millisecond, nil
	}
	const timeout = 5 * time.Second
	time.Sleep(timeout)
	over := make(chan struct{})
	time.AfterFunc(time.Minute, func() { close(over) })
	return exchange.Answer{}, timeout, &runtime.Overdue{Over: over}
}

func TestAnotherInstanceServesWhileAHungHandlerHasTheOnlyLane(t *testing.T) {
	img := smallImage(t)
	synctest.Test(t, func(t *testing.T) {
		f := newFreezer(t, img, 2)
		f.node.Runtime, f.node.Spares = hanger{f}, false
		p := f.serving(serverSource("shop", 1), 2)
		defer p.Shutdown()
		ask := func(uri string) error {
			sent := exchange.Request{Head: abi.AppendRequest(nil, "GET", uri, "test", nil, nil)}
			_, err := p.Exchange(t.Context(), 0, nil, sent, time.Now().Add(restoreTime/2), false)
			return err
		}
		if err := ask("/hang"); !errors.Is(err, runtime.ErrTimeout) {
			t.Fatal(err)
		}
		for range 80 { // as a planner would
			time.Sleep(time.Second / 8)
			p.SetTarget(1)
		}
		if err := ask("/"); err != nil {
			t.Errorf("ten seconds later a buyer gets: %v", err)
		}
		time.Sleep(2 * time.Minute)
		if err := ask("/"); err != nil {
			t.Errorf("after the handler has been set aside a buyer gets: %v", err)
		}
	})
}
