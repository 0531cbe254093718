package process

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/archive"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
	"github.com/forktree/forktree/internal/runtime/process/warden"
	"github.com/forktree/forktree/internal/runtime/reads"
)

// parentRestLimit is how long the parent may go on working after its last request.
const parentRestLimit = 10 * time.Second

// captureSurely tries again after what is chance: a checkpoint with no lazy page, or one that came in the middle of a timer's call.
// Each has its own tries. If the last has such a call too, checkConnections judges its connection.
func (w *warmup) captureSurely(ctx context.Context) (parentEvidence, error) {
	var fragile bool
	for nothingLazy, lateCalls := 1, 1; ; {
		e, err := w.capture(ctx, fragile)
		switch {
		case errors.Is(err, errDiedOfSevering) && !fragile:
			w.progress.Step("the server ended when its connections were closed, so it is started again, and given time to close them itself")
			fragile = true
		case errors.Is(err, criu.ErrNothingLazy) && nothingLazy < criu.Tries:
			w.runtime.log.Warn("warming the server up again", "function", w.fn.Name, "err", err)
			nothingLazy++
		case err == nil && e.lateCall && lateCalls < criu.Tries:
			w.progress.Step("the server called a host just as its checkpoint was taken, so it is started again")
			lateCalls++
		default:
			return e, err
		}
		w.code.Reset()
		if _, err := w.memory.Seek(0, io.SeekStart); err != nil {
			return e, err
		}
		if err := w.memory.Truncate(0); err != nil {
			return e, err
		}
	}
}

// A parent is the start of a server that its snapshot is taken of.
type parent struct {
	*instance
	jail     *jail.Jail
	first    int // its first process, by the cell's number
	cost     runtime.StartCost
	log      *callLog
	sleepers *criu.Sleepers
}

// capture runs a parent, fills the snapshot's contents, and returns only when the parent is gone. That gets SIGTERM
// and its grace if it can reach a host, so a job that it had taken is done, also if the deploy is refused or cancelled.
// After an error the evidence is what had been seen by then.
func (w *warmup) capture(ctx context.Context, fragile bool) (e parentEvidence, err error) {
	tool, err := w.runtime.criu()
	if err != nil {
		return e, err
	}
	j, err := tool.NewJail()
	if err != nil {
		return e, err
	}
	defer j.Close()
	p, err := w.startParent(ctx, j)
	if err != nil {
		if w.base != nil && p.log != nil { // its calls may have been held back
			e.called = p.log.soFar()
		}
		return e, err
	}
	defer p.letFinish()
	files := writtenFiles(p.cell)
	e.workload, err = w.exercise(ctx, p)
	if err == nil {
		err = w.settle(ctx, p, fragile, &e)
	}
	if e.called = p.log.soFar(); err != nil {
		return e, w.adviseOnSecrets(p.postMortem("warming up", err))
	}
	e.written, e.strays = stateFiles(p.cell, files), p.cell.Strays(p.first)
	e.findings = preflight.Join(e.findings, w.judgeVolumes(e.written), checkNamesake(w.exposedUser()))

	w.progress.Step("checkpointing")
	ctx, cancel := w.within(ctx, "see whether the machine is short of memory")
	defer cancel()
	checkpoint, err := tool.Dump(ctx, j, p.cell, p.first, w.memory, !w.fn.CopyMemory)
	if err != nil {
		return e, err
	}
	checkpoint.Sleeps, checkpoint.Account = p.sleepers.Shorten(checkpoint.Sleeps), w.container.accountOr(w.fn)
	p.cell.KillStrays(ctx, func(pid int) bool { _, saved := checkpoint.Extents[pid]; return saved }) // they could change its files
	atRest := e.called
	e.called, e.held = p.log.soFar(), p.heldConnections()
	e.lateCall = e.rested && len(e.called.since(atRest).lowered(e.held)) > 0
	if e.files, err = p.cell.HeldFiles(ctx); err != nil {
		return e, err
	}
	if err := w.keepFiles(p, e.files); err != nil {
		return e, err
	}
	pids := slices.Collect(maps.Keys(checkpoint.Extents))
	server := reseed.Server{Name: serversName, Proc: p.cell.Path("/proc"), PIDs: pids, Memory: w.memory, Function: w.fn}
	e.findings = preflight.Join(e.findings, reseed.Examine(server, w.warn))
	return e, w.packCode(p, checkpoint)
}

// settle lets the server finish what it is doing, or each clone would do the rest. It also ends the server's connections.
// One that is fragile has died of that before.
func (w *warmup) settle(ctx context.Context, p parent, fragile bool, e *parentEvidence) (err error) {
	defer w.limit(ctx, p.instance, "see what it does when it has no request")()
	if e.findings = cmp.Or(p.checkHooksReach(ctx), p.checkRefreshReaches()); e.findings == nil {
		if err := p.beforeCheckpoint(); err != nil {
			return err
		}
	}
	if err := w.dropGarbage(ctx, p.instance, e.workload.compiledAt); err != nil {
		return err
	}
	p.awaitRest(ctx, parentRestLimit) // or it waits for an answer that no clone would get
	reads.From(ctx).Seal()
	e.inUse = p.calls.Open()
	if fragile {
		p.awaitIdleClose(ctx)
	}
	e.reopened, e.rested, err = p.sever(ctx)
	if cause := p.dismissal.Load(); cause != nil {
		return *cause
	}
	return err
}

// keepFiles takes a parent that its checkpoint has left stopped.
func (w *warmup) keepFiles(p parent, held []warden.HeldFile) error {
	if w.container != nil {
		if err := w.container.save(p.jail, p.cell, w.memory, held, w.fn.MemoryLimitBytes, w.warn); err != nil {
			return fmt.Errorf("keeping the files that the server has written: %w", err)
		}
	}
	return cmp.Or(criu.PlaceSockets(p.jail, p.cell), p.jail.Root.WriteFile(namesPath, []byte(strings.Join(p.calls.Names(), "\n")), 0o600))
}

func (w *warmup) packCode(p parent, checkpoint criu.Checkpoint) (err error) {
	if w.state, err = w.describe(p, checkpoint); err != nil {
		return err
	}
	tmp, err := os.OpenRoot(p.cell.Path(warden.Scratch))
	if err != nil {
		return err
	}
	defer tmp.Close()
	var packedTmp bytes.Buffer
	if err := archive.PackInUse(&packedTmp, tmp, w.fn.MemoryLimitBytes); err != nil {
		return fmt.Errorf("packing the server's /tmp: %w", err)
	}
	root := p.jail.Root
	if err := w.packSecrets(root, checkpoint); err != nil {
		return err
	}
	text, err := json.Marshal(checkpoint)
	err = errors.Join(err, root.WriteFile(checkpointPath, text, 0o600), root.WriteFile(scratchPath, packedTmp.Bytes(), 0o600))
	if err != nil {
		return err
	}
	return archive.Pack(&w.code, root, func(h *tar.Header) { h.Mode &^= 0o022 }, codePaths...)
}
