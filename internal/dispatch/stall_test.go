package dispatch

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/event"
	"github.com/forktree/forktree/internal/image"
	"github.com/forktree/forktree/internal/image/imagetest"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/snapshot"
)

func TestMain(m *testing.M) {
	wasm.RunWorkerIfAsked()
	os.Exit(m.Run())
}

func TestAStalledCloneGetsNoRequest(t *testing.T) {
	fn, module := wasmtest.Checkout(t, 4)
	fn.Deadline, fn.Timeout = 20*time.Second, time.Minute
	img := imagetest.New(t, wasmtest.Warm(t, fn, module))
	p := New(&Node{
		Runtime: wasmtest.Runtime(), Room: NewRoom(1), Changed: func() {}, Log: func(event.Event) {},
		Acquire: func(snapshot.ID) (*image.Image, func(), bool) { return img, func() {}, true },
	}, fn.Name)
	defer p.Close()
	stall := func(d time.Duration) {
		p.SetSource(img.ID(), &Source{Function: fn, Snapshot: img.ID(), Missing: 0.5, Stall: d})
	}
	await := func(ok func(Status) bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); !ok(p.Status()); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("gave up waiting, at %+v", p.Status())
			}
		}
	}
	stall(2 * fn.Deadline)
	p.SetRights([]quota.Parcel{{ID: "a", Count: 1}})
	ended := make(chan error, 1)
	go func() {
		_, err := p.Run(nil, fn.SampleRequest(), time.Now().Add(2*time.Minute))
		ended <- err
	}()
	await(func(s Status) bool { return s.Queued == 1 })
	p.SetTarget(1)
	await(func(s Status) bool { return s.Ready == 1 })

	if wait, _ := p.Outlook(); wait < 2*fn.Deadline {
		t.Errorf("the node quotes only %v", wait)
	}
	if _, err := p.Run(nil, fn.SampleRequest(), time.Now()); !errors.Is(err, ErrBusy) {
		t.Errorf("a request that cannot wait ended with %v", err)
	}
	if s := p.Status(); s.Queued != 1 || s.Executed != 0 {
		t.Errorf("the request that can wait has left the queue: %+v", s)
	}
	stall(0)
	if err := <-ended; err != nil {
		t.Errorf("once faults were quick again: %v", err)
	}
}
