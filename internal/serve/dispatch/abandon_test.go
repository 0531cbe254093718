package dispatch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/runtime"
)

// A waitingCaller is a runtime of servers whose sample waits for a callee until its timeout, whoever hangs up.
type waitingCaller struct{ *freezer }

type waitingServer struct{ runtime.Instance }

func (c waitingCaller) Clone(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	in, err := c.freezer.Clone(ctx, spec)
	return waitingServer{in}, err
}

func (s waitingServer) Hurry() { s.Kill() }

func (s waitingServer) Invoke(context.Context, []byte, []byte) ([]byte, error) {
	select {
	case <-s.Gone():
		return nil, runtime.ErrCrashed
	case <-time.After(time.Minute):
		return nil, runtime.ErrTimeout
	}
}

func TestStartMakesWayThoughItsSampleWaits(t *testing.T) {
	img := smallImage(t)
	for _, calls := range [][]string{nil, {"store"}} {
		synctest.Test(t, func(t *testing.T) {
			f := newFreezer(t, img, 1)
			f.node.Runtime, f.node.Spares = waitingCaller{f}, false
			source := serverSource("shop", 1)
			source.Function.Calls = calls
			p := f.serving(source, 1)
			defer p.Close()
			if time.Sleep(time.Second); p.Status().Live != 1 {
				t.Fatal("no instance is starting")
			}
			p.SetAllotment(allot.Allotment{Capped: true})
			p.SetTarget(0)
			if time.Sleep(time.Second); p.Status().Live != 0 {
				t.Errorf("with calls to %v, the start keeps its room", calls)
			}
		})
	}
}
