package dispatch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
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

// Requests are lined up at real instances, which are reborn, frozen, killed,
// retired and replaced by another revision.
func TestCountsComeOutEvenAfterRequestsWereLinedUp(t *testing.T) {
	const instances = 3
	fn, module := wasmtest.Unruly(t)
	fn.Timeout, fn.Deadline = time.Minute, time.Minute
	img := imagetest.New(t, wasmtest.Warm(t, fn, module))
	p := New(&Node{
		Runtime: wasmtest.Runtime(), Room: NewRoom(instances), Changed: func(string) {}, Log: func(event.Event) {},
		Acquire: func(snapshot.ID) (*image.Image, func(), bool) { return img, func() {}, true },
	}, fn.Name)
	defer p.Close()
	release := func(id snapshot.ID) { p.SetSource(id, &Source{Function: fn, Snapshot: id, Whole: true}) }
	release(snapshot.ID{})
	p.SetRights([]quota.Parcel{{Count: instances}})
	p.SetTarget(instances)
	await := func(what string, done func() bool) {
		t.Helper()
		for end := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			p.mu.Lock()
			ok := done()
			p.mu.Unlock()
			if ok {
				return
			}
			if time.Now().After(end) {
				t.Fatalf("gave up waiting until %s: %+v", what, p.Status())
			}
		}
	}

	var over atomic.Bool
	var mayHaveRun atomic.Uint64
	var callers sync.WaitGroup
	defer callers.Wait()
	defer over.Store(true)
	for caller := range 16 {
		callers.Go(func() {
			for i := 0; !over.Load(); i++ {
				uri := fmt.Sprint("/", caller, "-", i)
				want := "GET test " + uri + "\n"
				if rand.N(300) == 0 {
					uri, want = "/garbage?kb=40000", ""
				}
				sent := exchange.Request{Head: abi.AppendRequest(nil, "GET", uri, "test", nil, nil)}
				answer, err := p.Exchange(t.Context(), 0, nil, sent, time.Now().Add(time.Second), false)
				if errors.Is(err, ErrBusy) || errors.Is(err, ErrRecheck) || errors.Is(err, runtime.ErrNotStarted) {
					continue
				}
				mayHaveRun.Add(1)
				if got, _ := abi.ParseResponse(answer.Response); err == nil && string(got.Body) != want {
					t.Errorf("%s was answered with %q", uri, got.Body)
				}
			}
		})
	}
	for round := range 20 {
		var victim runtime.Instance
		await("a request is lined up", func() bool {
			for in := range p.instances {
				if in.Busy > in.Lanes {
					victim = in.process
				}
			}
			return victim != nil
		})
		switch round % 4 {
		case 0:
			syscall.Kill(victim.PID(), syscall.SIGSTOP)
			time.Sleep(60 * time.Millisecond) // longer than a request waits in line
			syscall.Kill(victim.PID(), syscall.SIGCONT)
		case 1:
			victim.Kill()
		case 2:
			p.Dismiss("the test")
			p.SetTarget(instances)
			fallthrough
		case 3:
			release(snapshot.ID{byte(round)})
		}
		time.Sleep(20 * time.Millisecond)
	}
	over.Store(true)
	callers.Wait()
	await("all are idle", func() bool { return p.rules.Ready() > 0 && p.rules.Counts() == atRest })
	if got := p.Status().Executed; got != mayHaveRun.Load() {
		t.Errorf("%d are counted as run, but callers saw %d", got, mayHaveRun.Load())
	}
	p.Dismiss("the test")
	await("all are gone", func() bool { return p.rules.Ready() == 0 && p.node.Room.Free() == instances })
}
