package process

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/pager"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/egress"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
	"github.com/forktree/forktree/internal/runtime/process/warden"
	"github.com/forktree/forktree/internal/sys/poll"
)

func (r *processRuntime) Clone(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	img := spec.Image
	select {
	case <-img.CodeReady():
	case <-img.Lost():
		return nil, img.Err()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	t, err := r.template(img)
	if err != nil {
		return nil, err
	}
	in := r.newInstance(spec.ID, spec.Function)
	in.kept.echoed = t.platform.Echoes
	files := jail.Files{Memory: img.ServersMemoryFile(), Mark: img.CodeFile()}
	b := birth{memory: img, trace: traceOf(spec), hot: hotChunks(img), files: files, premaps: img.IsQuickToMap()}
	if !poll.Closed(img.Whole()) {
		b.arriving = img
	}
	if spec.Hold != nil {
		b.hold = func() error {
			if !t.hadSpare.Swap(true) {
				t.image.readAhead(ctx, in.cell, b.hot)
			}
			return cmp.Or(spec.Hold(in.gone), t.secrets.rotate(r.secrets))
		}
	}
	b.overdue = guardCalls(spec, &b.tap)
	if err := in.start(ctx, t, b); err != nil {
		if in.calls.LackedPermit() {
			err = fmt.Errorf("%w; %w", err, runtime.ErrNoPermit)
		}
		return nil, cmp.Or(img.Err(), err)
	}
	go in.watch(img, newBudget(spec, t.platform))
	go in.watchFiles()
	in.stopWith(t.platform.InputHolder)
	return in, nil
}

// hotChunks tells the chunks of memory that the deploy's trial clone touched first, as far as they have come.
func hotChunks(img *image.Image) func(chunk int) bool {
	m := img.Manifest()
	return func(chunk int) bool { return m.Hot.Has(m.CodeChunks()+chunk) && img.Has(m.CodeChunks()+chunk) }
}

func traceOf(spec runtime.CloneSpec) *snapshot.Manifest {
	if !spec.Trace {
		return nil
	}
	return new(spec.Image.Manifest())
}

// Touched implements runtime.Tracer.
func (in *instance) Touched() snapshot.Bitmap { return in.pages.Touched() }

// A birth says what a clone is restored from. One without a mark is a trial, and
// only a trial has ahead and whileStopped.
type birth struct {
	memory  pager.Source
	hot     func(chunk int) bool
	files   jail.Files
	trace   *snapshot.Manifest // if the clone is to show what it touches
	premaps bool               // see Pager.Premap
	hold    func() error       // see runtime.CloneSpec
	overdue *overdueCalls

	arriving *image.Image // unless it was whole

	tap          egress.Tap
	ahead        time.Duration // its monotonic clocks show that much more than the snapshot's age
	whileStopped func()
}

// start returns once the clone has had its hook, has run its overdue timers and says that
// it is ready, so that no request finds what they were to replace. After an error no
// process is left.
func (in *instance) start(ctx context.Context, t *template, b birth) error {
	supervised := false
	if in.fn.AfterClone != "" && len(t.checkpoint.Extents) > 1 { // which has an entry for each process
		b.whileStopped = func() { supervised = in.listeners().supervised(in.cell) }
	}
	if err := in.restore(ctx, t, b); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { in.dismiss(context.Cause(ctx)) })()
	in.awaitReconnections(ctx, t.platform.Reconnects)
	if err := b.overdue.judge(ctx, in); err != nil {
		return err
	}
	err := in.afterClone(ctx, supervised)
	if err == nil {
		err = in.catchUp(ctx)
	}
	var waited bool
	if err == nil {
		waited, err = in.awaitReady(ctx, readyLimit)
	}
	if err == nil && waited && !in.restless {
		err = in.catchUp(ctx) // for what follows a reconnection
	}
	if err != nil {
		return in.postMortem("starting a clone", err)
	}
	return nil
}

// awaitReconnections is for a restored server, whose calls might fail until it has them.
func (in *instance) awaitReconnections(ctx context.Context, reconnects hostCounts) {
	if len(reconnects) > 0 {
		in.awaitConnections(ctx, reconnects, longestPause)
		in.awaitRest(ctx, longestPause) // for the handshakes
	}
}

// awaitReady asks at the manifest's ready path until the answer says so.
func (in *instance) awaitReady(ctx context.Context, limit time.Duration) (waited bool, err error) {
	until, last := time.Now().Add(limit), "no answer"
	for pause := readyPeriod; ; pause, waited = min(2*pause, longestReadyPeriod), true {
		response, _, _ := in.client.do(ctx, nil, in.fn.ReadyRequest(), until)
		if answer, err := abi.ParseResponse(response); err == nil && in.fn.MeansReady(answer.Status) {
			return waited, nil
		} else if err == nil {
			last = fmt.Sprint("the answer ", answer.Status)
		}
		if in.cell.Err() != nil || time.Until(until) <= pause || !poll.Sleep(ctx, pause) {
			return true, cmp.Or(in.cell.Err(), context.Cause(ctx),
				fmt.Errorf("it was not ready after %v: GET %s got %s", limit, in.fn.ReadyPath(), last))
		}
	}
}

// Settle lets a cache that answered the sample with an old value fetch the new one.
func (in *instance) Settle(ctx context.Context) error {
	if len(in.fn.ReachableHosts()) == 0 || in.restless {
		return nil
	}
	in.calls.ForgetAnswered()
	return in.catchUp(ctx)
}

// catchUp waits for rest, within a limit, since a long poll never ends. It returns an error only if the instance or ctx has ended.
func (in *instance) catchUp(ctx context.Context) error {
	if in.awaitRest(ctx, restLimit) {
		return nil
	}
	if err := cmp.Or(in.cell.Err(), context.Cause(ctx)); err != nil {
		return err
	}
	in.restless = true
	fmt.Fprintf(in.output, "forktree: this instance takes requests although it is still busy %v after its start\n", restLimit)
	return nil
}

func (in *instance) restore(ctx context.Context, t *template, b birth) error {
	pages, err := pager.New(b.memory, func(err error) { in.cell.Kill(fmt.Errorf("its pages cannot be had: %w", err)) })
	if err != nil {
		return err
	}
	pages.UseGathered(t.platform.Gathered)
	if in.pages = pages; b.trace != nil {
		pages.Trace(*b.trace)
	} else if b.premaps {
		pages.Premap()
	}
	leave, err := t.secrets.admit(in.runtime.secrets, in.fn.Secrets, in.output)
	if err != nil {
		pages.Close()
		return err
	}
	in.secrets, b.files.Anchor = t.secrets, pages.Anchor()
	if err := in.open(t.jail, b.files, egress.Config{Tap: b.tap, Names: t.names}, func() { pages.Close(); leave() }); err != nil {
		return err
	}
	if _, err := in.takeAddress(); err != nil {
		return err
	}
	restoration := &criu.Restoration{
		Checkpoint: t.checkpoint, Jail: t.jail, Cell: in.cell, Pager: pages, Hot: b.hot, Ahead: b.ahead, SetUp: t.setUp(in.fn),
	}
	restoration.SetUp.Mark = b.files.Mark != nil
	if in.pid, err = t.tool.Restore(ctx, restoration); err == nil && b.hold != nil {
		err = b.hold()
	}
	if err == nil {
		err = in.resume(ctx, t, b, restoration)
	}
	if err != nil {
		in.end()
		return fmt.Errorf("restoring: %w", err)
	}
	if b.arriving != nil {
		go in.followArrivals(b.arriving)
	}
	in.wakeLoop()
	return nil
}

// setUp returns the settings of a cell in which the template's server is restored.
func (t *template) setUp(fn manifest.Function) warden.Order {
	return warden.Order{
		Account: t.checkpoint.Account, Inodes: t.image.Inodes, Copies: t.image.Copies, ReadOnly: t.image.ReadOnly, Writable: t.image.Writable,
		StopSignal: t.image.StopSignal, MemoryLimit: fn.MemoryLimitBytes, Scratch: "/" + scratchPath, Notes: reseed.Notes(t.platform.Seeds),
	}
}

// wakeLoop wakes an event loop that has miscounted its sleep. libuv's does, after
// more milliseconds than 31 bits hold, and would serve before it ran its timers.
func (in *instance) wakeLoop() {
	if conn, err := in.cell.Dial(in.fn.Port, time.Now()); err == nil {
		conn.Close()
	}
}

// resume lets a restored clone run for the first time.
func (in *instance) resume(ctx context.Context, t *template, b birth, r *criu.Restoration) error {
	defer context.AfterFunc(ctx, func() { in.cell.Kill(context.Cause(ctx)) })() // each step may wait for a page
	if err := r.AgeSleeps(); err != nil {
		return cmp.Or(in.cell.Err(), err)
	}
	if err := reseed.RenewTwisters(t.platform.Twisters, in.cell.OuterPID); err != nil {
		return cmp.Or(in.cell.Err(), fmt.Errorf("renewing its generators: %w", err))
	}
	if b.whileStopped != nil {
		b.whileStopped()
	}
	in.cell.GiveShortTurns()
	_, err := in.cell.Run(ctx, warden.Order{Resume: true})
	return err
}
