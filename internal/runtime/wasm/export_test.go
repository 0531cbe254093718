package wasm

import (
	"context"
	"io"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// WarmAndVisit is Warm, with a turn for the test at the cold-started parent
// before it is captured. It says how long the start took, compiling aside.
func WarmAndVisit(r runtime.Runtime, fn manifest.Function, module []byte, visit func(parent runtime.Instance, took time.Duration)) (snapshot.Contents, io.Closer, error) {
	w := &warmup{runtime: r.(*wasmRuntime), ctx: context.Background(), fn: fn, module: module, progress: func(string) {}}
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

// SlipIntoMailbox gives the worker a request that the node does not know of, as a
// fault of order would. taken reports when the worker has it.
func SlipIntoMailbox(in runtime.Instance, request []byte) (taken func() bool) {
	mailbox := in.(*instance).line.mailbox
	mailbox.put(wire.Ticket{1}, request)
	return func() bool { return mailbox.read(unix.MSG_PEEK) == unix.EAGAIN }
}

// HoldTurn stands for a request that the worker has been sent. followed reports when
// the next one is in the mailbox, and answer passes the turn on to that.
func HoldTurn(clone runtime.Instance) (followed func() bool, answer func()) {
	in := clone.(*instance)
	in.line.join(nil)
	in.turn.Lock()
	in.line.noteSent()
	return func() bool { return in.line.mailbox.read(unix.MSG_PEEK) == nil }, in.passTurn
}
