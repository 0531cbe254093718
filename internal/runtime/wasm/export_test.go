package wasm

import (
	"context"
	"io"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
	"github.com/forktree/forktree/internal/snapshot"
)

// WarmAndVisit is Warm, with a turn for the test at the cold-started parent
// before it is captured. It says how long the start took, compiling aside.
func WarmAndVisit(r runtime.Runtime, fn manifest.Function, module []byte, visit func(parent runtime.Instance, took time.Duration)) (snapshot.Contents, io.Closer, error) {
	w := &warmup{runtime: r.(*wasmRuntime), ctx: context.Background(), fn: fn, module: module}
	if err := w.inNewProcess(w.compile); err != nil {
		return snapshot.Contents{}, w, err
	}
	began := time.Now()
	err := w.inNewProcess(func(parent *instance) error {
		deadline := began.Add(fn.WarmupTimeout)
		if err := w.boot(parent, deadline); err != nil {
			return err
		}
		if err := w.sample(parent, deadline); err != nil {
			return err
		}
		visit(parent, time.Since(began))
		return w.capture(parent, deadline)
	})
	if err != nil {
		return snapshot.Contents{}, w, err
	}
	contents, err := w.contents()
	return contents, w, err
}

// SlipIntoTray gives the worker a request that the node does not know of, as a
// fault of order would. taken reports when the worker has it.
func SlipIntoTray(in runtime.Instance, request []byte) (taken func() bool) {
	tray := in.(*instance).line.tray
	tray.put(wire.Ticket{1}, request)
	return func() bool { return tray.read(unix.MSG_PEEK) == unix.EAGAIN }
}

// HoldTurn stands for a request that the worker has been sent. followed reports when
// the next one is in the tray, and answer passes the turn on to that.
func HoldTurn(clone runtime.Instance) (followed func() bool, answer func()) {
	in := clone.(*instance)
	in.line.join(nil)
	in.turn.Lock()
	in.line.noteSent()
	return func() bool { return in.line.tray.read(unix.MSG_PEEK) == nil }, in.passTurn
}
