package publish

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/poll"
)

var errDiskHangs = errors.New("its disk hangs")

// storeDir is the folder of the stored copies.
func (p *Publisher) storeDir() string { return filepath.Dir(p.config.Depot.Path(snapshot.ID{})) }

// syncScratch returns once the disk has answered a write, with whatever outcome.
func (p *Publisher) syncScratch() {
	if file, err := os.OpenFile(p.storeDir(), os.O_WRONLY|unix.O_TMPFILE, 0o600); err == nil {
		_ = errors.Join(file.Sync(), file.Close())
	}
}

// unlessDiskHangs waits for work, which may take any time, as long as this node's disk
// answers. Nothing interrupts a write that hangs, so work is then left to end by itself.
// Its context outlasts a success, for what it goes on with in the background.
func (p *Publisher) unlessDiskHangs(ctx context.Context, work func(context.Context) error) (failure error) {
	ctx, abandon := context.WithCancel(ctx)
	probing, stopProbing := context.WithCancel(ctx)
	defer func() {
		if stopProbing(); failure != nil {
			abandon()
		}
	}()
	ended, answered := make(chan error, 1), make(chan struct{}, 1)
	go func() {
		var err error
		defer func() { ended <- err }()
		defer p.survive("a write to the disk", &err)
		err = work(ctx)
	}()
	go func() {
		for poll.Sleep(probing, p.timing.idle) {
			p.probeDisk()
			poll.Nudge(answered)
		}
	}()
	// It counts ticks, so that this node's own freeze counts as one.
	for silent := time.Duration(0); silent < p.timing.hung; silent += p.timing.tick {
		select {
		case err := <-ended:
			return err
		case <-answered:
			silent = 0
		case <-time.After(p.timing.tick):
		}
	}
	return fmt.Errorf("%w; deploy through another node", errDiskHangs)
}
