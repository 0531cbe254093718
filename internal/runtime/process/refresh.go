package process

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/outbound"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/egress"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// A refresh is a warm-up whose parent is restored from a snapshot, and is sent the refresh hook, in place of
// being started. All that follows is as at a deploy. See journal/decisions/server-refresh.md.

// mostGrowth is the part by which refreshes may grow a server's pages, beyond leastGrowth, before a fresh start is better.
const mostGrowth, leastGrowth = 4, 32 << 20

// A base is the snapshot that a refresh begins with.
type base struct {
	image    *image.Image // whole
	platform platform
	input    []byte
	answerer int // the process that took the hook
}

// Refresh implements runtime.Refresher.
func (r *processRuntime) Refresh(ctx context.Context, fn manifest.Function, img *image.Image, input []byte, progress runtime.Progress) (
	snapshot.Contents, io.Closer, error) {
	p, err := readPlatform(img.Manifest())
	if err == nil {
		err = r.canClone(p)
	}
	if err == nil && p.PagesBytes == 0 {
		err = criu.ErrNoOrigin
	}
	if err != nil {
		return snapshot.Contents{}, nil, fmt.Errorf("%w, since %w", runtime.ErrNeedsStart, err)
	}
	return (&warmup{runtime: r, fn: fn, base: &base{image: img, platform: p, input: input}}).snapshot(ctx, progress)
}

// restoreParent returns once the server has answered the hook, and is ready.
func (w *warmup) restoreParent(ctx context.Context, j *jail.Jail) (p parent, err error) {
	w.progress.Step("restoring the server")
	t := &template{jail: j}
	if err := cmp.Or(w.unpackBase(t), w.base.image.Err()); err != nil {
		return p, fmt.Errorf("unpacking the snapshot: %w", err)
	}
	// An overdue timer's call to another host would fail the refresh, and must do nothing there first.
	withholds := func(target string) bool { return !outbound.Lists(w.fn.Clone.WarmupHosts, target) }
	if p, err = w.openParent(ctx, j, egress.Config{Names: t.names, Tap: egress.Tap{Withholds: withholds}}); err != nil {
		return p, err
	}
	p.first, p.cost = t.checkpoint.PID, w.base.platform.Replica
	r := &criu.Restoration{Checkpoint: t.checkpoint, Jail: j, Cell: p.cell, SetUp: t.setUp(w.fn)}
	r.SetUp.ReadOnly, r.SetUp.Writable = nil, nil // the parent's writes are judged afterwards
	if _, err = t.tool.Restore(ctx, r); err == nil {
		err = cmp.Or(j.Root.RemoveAll(criu.Images), r.AgeSleeps())
	}
	if err == nil {
		_, err = p.cell.Run(ctx, warden.Order{Resume: true})
	}
	if err != nil {
		p.end()
		return p, fmt.Errorf("restoring the server: %w", err)
	}
	w.progress.Step("running the refresh hook")
	if err := w.runRefreshHook(ctx, p); err != nil {
		return p, p.postMortem("refreshing the server", err)
	}
	return p, nil
}

// unpackBase leaves the template's jail as the parent had it, and with a checkpoint to restore that from.
func (w *warmup) unpackBase(t *template) (err error) {
	img, root := w.base.image, t.jail.Root
	if t.tool, err = w.runtime.criu(); err != nil {
		return err
	}
	if err := cmp.Or(t.fill(codeOf(img)), writeForAll(root, warmupPath, nil)); err != nil {
		return err
	}
	// The server has the values of its start, whatever they are by now.
	w.given = t.secrets.given
	for _, values := range []map[string][]byte{w.given.Files, w.given.Env} {
		for name, value := range values {
			w.redactor.Hide(value)
			w.secrets["former "+name] = value
		}
	}
	if t.checkpoint, err = t.checkpoint.AsOriginal(root, img.MemoryFile()); err != nil || !w.base.platform.Image {
		return err
	}
	memory := io.NewSectionReader(img.MemoryFile(), 0, cmp.Or(int64(w.base.platform.Gathered.At), img.Manifest().MemoryBytes))
	if w.container, err = t.image.reopen(t.jail, memory, warden.AccountOf(w.fn.Name)); err != nil {
		return err
	}
	return w.container.serve(t.jail, []string{warmupPath}, w.container.recordParent)
}

// runRefreshHook takes the server through a clone's start, but for the after-clone hook: what that begins would be in the snapshot.
func (w *warmup) runRefreshHook(ctx context.Context, p parent) error {
	defer w.limit(ctx, p.instance, "see what its refresh hook waits for")()
	p.wakeLoop()
	p.awaitReconnections(ctx, w.base.platform.Reconnects)
	if err := p.runCallbacks(ctx, "afterRestore"); err != nil {
		return err
	}
	p.awaitRest(ctx, restLimit) // or an overdue reload could overwrite what the hook brings
	if _, err := p.awaitReady(ctx, readyLimit); err != nil {
		return err
	}
	var err error
	if w.base.answerer, err = p.onlyAnswerer(); err != nil {
		return err
	}
	if holder := w.base.platform.InputHolder; holder != 0 && holder != w.base.answerer {
		return errInputLost
	}
	header := http.Header{}
	if input := w.base.input; len(input) > 0 && !w.fn.SpeaksH2C() {
		header.Set("Content-Type", http.DetectContentType(input))
		if json.Valid(input) {
			header.Set("Content-Type", "application/json")
		}
	}
	c := p.client
	c.timeout = w.fn.WarmupTimeout
	if err := p.callHook(c, "refresh", w.fn.Refresh, header, w.base.input, w.fn.WarmupTimeout); err != nil {
		return err
	}
	_, err = p.awaitReady(ctx, w.fn.WarmupTimeout)
	return err
}

var errInputLost = errors.New("the process that had been given the input has ended")

// onlyAnswerer returns the process that answers all requests. With more, or with a supervisor that holds the
// port, a worker could be forked at any time from memory that the hook has not changed.
func (in *instance) onlyAnswerer() (pid int, _ error) {
	l := in.listeners()
	pids := slices.Concat(slices.Collect(maps.Keys(l.onPort)), slices.Collect(maps.Keys(l.behind)))
	if l.proxied(in.cell) {
		pids = slices.Collect(maps.Keys(l.behind))
	}
	if len(pids) != 1 {
		return 0, fmt.Errorf("the refresh hook needs one process that answers all requests, and %d listen. A worker that replaces another "+
			"would have the old data; use threads and one process, or do without refresh", len(pids))
	}
	return pids[0], nil
}

// checkRefreshReaches tells the author at the deploy.
func (in *instance) checkRefreshReaches() (err error) {
	if in.fn.Refresh != "" {
		_, err = in.onlyAnswerer()
	}
	return err
}

// describe adds to a snapshot's state what it has from the base. It may be called on nil.
func (b *base) describe(p *platform) {
	if b == nil {
		return
	}
	p.StartBytes = cmp.Or(b.platform.StartBytes, b.platform.PagesBytes)
	if len(b.input) > 0 || b.platform.InputHolder != 0 {
		p.Format, p.InputHolder = inputFormat, b.answerer
	}
}

// checkGrowth keeps what refreshes leak, or leave in pieces, from piling up.
func (w *warmup) checkGrowth() error {
	var p platform
	if err := json.Unmarshal(w.state, &p); err != nil || w.base == nil || p.PagesBytes <= p.StartBytes+max(p.StartBytes/mostGrowth, leastGrowth) {
		return err
	}
	grown := fmt.Sprintf("refreshes have grown the server from %d to %d MB", p.StartBytes>>20, p.PagesBytes>>20)
	if p.InputHolder == 0 {
		return fmt.Errorf("%w, since %s", runtime.ErrNeedsStart, grown)
	}
	w.warn(grown + "; a deploy starts it afresh, without the input that they were given")
	return nil
}

// checkNoInput is for whoever would start the server afresh.
func (p platform) checkNoInput() error {
	if p.InputHolder != 0 {
		return errors.New("a fresh start would lack the input that the snapshot's refresh was given; deploy the function again")
	}
	return nil
}

// stopWith has a clone take no more requests once a process has ended, since a script may start that again without its input.
func (in *instance) stopWith(holder int) {
	if holder == 0 {
		return
	}
	pid, err := in.cell.OuterPID(holder)
	var fd int
	if err == nil {
		fd, err = unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	}
	if err != nil {
		in.cell.Kill(fmt.Errorf("%w: %w", errInputLost, err))
		return
	}
	process := os.NewFile(uintptr(fd), "pidfd")
	raw, _ := process.SyscallConn() // fails only for a nil file
	go func() {
		defer process.Close()
		_ = raw.Read(func(fd uintptr) bool { // it is readable once the process has ended, as it does with its cell
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			return ready > 0
		})
		in.Stop()
	}()
}
