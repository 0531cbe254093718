package wasm

import (
	"context"
	"io"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// WarmAndVisit is Warm, with a turn for the test at the cold-started parent
// before it is captured. It says how long the start took, compiling aside.
func WarmAndVisit(r runtime.Runtime, fn manifest.Function, module []byte, visit func(parent runtime.Instance, took time.Duration)) (snapshot.Contents, io.Closer, error) {
	w := &warmup{runtime: r.(*wasmRuntime), ctx: context.Background(), fn: fn, module: module}
	if err := w.inNewProcess(parentID, w.compile); err != nil {
		return snapshot.Contents{}, w, err
	}
	began := time.Now()
	err := w.inNewProcess(parentID, func(parent *instance) error {
		deadline := began.Add(fn.WarmupTimeout)
		if err := w.startParent(parent, deadline); err != nil {
			return err
		}
		visit(parent, time.Since(began))
		return w.capture(parent, deadline)
	})
	if err != nil {
		return snapshot.Contents{}, w, err
	}
	contents, err := w.contents(w.memory)
	return contents, w, err
}

// SendStray gives the worker a request that the node does not know of, with the place that the next will have.
func SendStray(clone runtime.Instance, request []byte) {
	in, ticket := clone.(*instance), wire.NewTicket(1<<40, 0)
	in.line.claims.Offer(ticket)
	in.traffic.sending <- struct{}{}
	in.traffic.sendInTurn(wire.Request, uint64(ticket), request)
}

// HoldLane stands for a request that the worker has been sent. followed reports when
// the next one is in line, and answer passes the lane on to that.
func HoldLane(clone runtime.Instance) (followed func() bool, answer func()) {
	l := &clone.(*instance).line
	r, _ := l.join(nil, nil)
	return func() bool { return Followers(clone) > 0 }, func() { _ = l.answer(r.ticket, nil) }
}

// Followers counts the requests that wait for a lane.
func Followers(clone runtime.Instance) int {
	l := &clone.(*instance).line
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.followers)
}

// Overrun sends one request with a timeout of its own, which it is to run past.
func Overrun(clone runtime.Instance, request []byte, timeout time.Duration) error {
	in := clone.(*instance)
	r, err := in.post(context.Background(), nil, request, 0, in.fn.Timeout) // a notice may still have the pipe
	if err != nil {
		return err
	}
	time.Sleep(timeout)
	if _, overdue := in.line.review(r, 0, timeout); !overdue {
		<-r.done
		return r.err
	}
	return in.awaitLateAnswer(r, in.fn.Grace)
}
