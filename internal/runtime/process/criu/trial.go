package criu

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/memory/image/pager"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime/process/criu/specimen"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

const (
	trialLimit  = time.Minute
	trialMemory = 1 << 30
	// Tries allows for ErrNothingLazy, which strikes one checkpoint in some hundreds.
	Tries = 4
)

var specimenAccount = warden.AccountOf(specimen.Path)

// try clones a threaded, listening process as a function would be cloned.
// `criu check` proves little: it passes where no such process can be saved.
func (t *Tool) try(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, trialLimit, fmt.Errorf("it had not finished after %v", trialLimit))
	defer cancel()
	err := ErrNothingLazy
	for n := 0; n < Tries && errors.Is(err, ErrNothingLazy); n++ {
		err = t.tryOnce(ctx)
	}
	return err
}

func (t *Tool) tryOnce(ctx context.Context) error {
	j, err := t.NewJail()
	if err != nil {
		return err
	}
	defer j.Close()
	defer context.AfterFunc(ctx, j.Close)()
	if err := installSpecimen(j); err != nil {
		return err
	}
	var memory bytes.Buffer
	checkpoint, err := t.saveSpecimen(ctx, j, &memory)
	if err != nil {
		return fmt.Errorf("checkpointing: %w", err)
	}
	if err := t.restoreSpecimen(ctx, j, checkpoint, memory.Bytes()); err != nil {
		return fmt.Errorf("restoring: %w", err)
	}
	t.facts, _ = j.Root.ReadFile(factsPath) // a CRIU that keeps them elsewhere finds them once for each jail
	return nil
}

// installSpecimen copies this program, whose file may have been replaced since it started.
func installSpecimen(j *jail.Jail) error {
	self, err := os.Open("/proc/self/exe")
	if err != nil {
		return err
	}
	defer self.Close()
	if err := errors.Join(j.Root.Mkdir("app", 0o755), j.Root.Chmod("app", 0o755)); err != nil {
		return err
	}
	// A child that was forked meanwhile would have the file open for writing until its
	// exec, and nothing could run it.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	file, err := j.Root.Create(specimen.Path[1:])
	if err != nil {
		return err
	}
	_, err = io.Copy(file, self)
	return errors.Join(err, file.Chmod(0o755), file.Close())
}

func (t *Tool) saveSpecimen(ctx context.Context, j *jail.Jail, memory io.Writer) (Checkpoint, error) {
	cell, err := j.Open(io.Discard, jail.Files{})
	if err != nil {
		return Checkpoint{}, err
	}
	defer cell.Close()
	pid, err := cell.Run(ctx, warden.Order{Argv: []string{specimen.Path}, Server: true, Account: specimenAccount, MemoryLimit: trialMemory})
	if err == nil {
		err = askSpecimen(cell)
	}
	if err != nil {
		return Checkpoint{}, err
	}
	return t.dump(ctx, j, cell, pid, memory, false)
}

func (t *Tool) restoreSpecimen(ctx context.Context, j *jail.Jail, checkpoint Checkpoint, memory inMemory) error {
	failed, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	pages, err := pager.New(memory, fail)
	if err != nil {
		return err
	}
	defer pages.Close()
	cell, err := j.Open(io.Discard, jail.Files{Anchor: pages.Anchor()})
	if err != nil {
		return err
	}
	defer cell.Close()
	defer context.AfterFunc(failed, func() { cell.Kill(context.Cause(failed)) })()
	checkpoint.Account = specimenAccount
	setUp := warden.Order{Account: specimenAccount, MemoryLimit: trialMemory}
	_, err = t.Restore(ctx, &Restoration{Checkpoint: checkpoint, Jail: j, Cell: cell, Pager: pages, SetUp: setUp})
	if err == nil {
		_, err = cell.Run(ctx, warden.Order{Resume: true})
	}
	if err != nil {
		return err
	}
	return askSpecimen(cell)
}

// askSpecimen waits for it to listen, and then has it check itself.
func askSpecimen(cell *jail.Cell) error {
	for ; cell.Err() == nil; time.Sleep(2 * time.Millisecond) {
		conn, err := cell.Dial(specimen.Port, time.Time{})
		if err != nil {
			continue
		}
		answer, _ := io.ReadAll(conn)
		conn.Close()
		if string(answer) == specimen.Sound {
			return nil
		} else if len(answer) > 0 {
			return errors.New(string(answer))
		}
	}
	return cell.Err()
}

// inMemory is a pager.Source.
type inMemory []byte

func (m inMemory) Whole() <-chan struct{} { return nil }

func (m inMemory) WithMemory(_ context.Context, chunk int, use func([]byte)) error {
	use(m[min(len(m), chunk*snapshot.ChunkSize):min(len(m), (chunk+1)*snapshot.ChunkSize)])
	return nil
}
