package depot

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// A disk has hung once reads have waited, and none has ended, for hungLooks looks in a
// row. Counting looks keeps the node's own freeze from passing for the disk's.
const (
	diskLook  = 500 * time.Millisecond
	hungLooks = 10
)

var errDiskHung = errors.New("the disk does not answer")

// A watchedFile counts the reads of a stored copy as they begin and end.
type watchedFile struct {
	*snapshot.File
	begun, ended atomic.Int64
}

// WithChunk does not count the time in use, where a standby copy rests.
func (f *watchedFile) WithChunk(i int, use func(snapshot.Chunk) error) error {
	f.begun.Add(1)
	end := sync.OnceFunc(func() { f.ended.Add(1) })
	defer end()
	return f.File.WithChunk(i, func(c snapshot.Chunk) error {
		end()
		return use(c)
	})
}

// readCopy calls read with a stored copy's file. Nothing can interrupt a call to a disk,
// so if that hangs, read is left behind with a context that has ended.
func (d *Depot) readCopy(ctx context.Context, c *storedCopy, read func(context.Context, *watchedFile) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	file, done := &watchedFile{}, make(chan error, 1)
	file.begun.Add(1)
	go func() {
		var err error
		file.File, err = d.openCopy(c)
		if file.ended.Add(1); err == nil {
			err = read(ctx, file)
			file.Close()
		}
		done <- err
	}()
	looks := time.NewTicker(diskLook)
	defer looks.Stop()
	for stuck, last := 0, int64(0); stuck < hungLooks; {
		select {
		case err := <-done:
			return err
		case <-looks.C:
		}
		ended := file.ended.Load()
		if stuck++; ended != last || ended == file.begun.Load() {
			stuck, last = 0, ended
		}
	}
	d.setAside(c, done)
	return errDiskHung
}

// setAside stops counting and serving a copy until the read that hangs has ended,
// so that no more reads queue up behind it. Meanwhile it may be rebuilt, or removed.
func (d *Depot) setAside(c *storedCopy, ended <-chan error) {
	if !d.withdraw(c, "a stored copy cannot be read for now", errDiskHung) {
		return
	}
	go func() {
		<-ended
		unlock, err := d.lockCopy(d.ctx, c.id)
		if err != nil {
			return
		}
		defer unlock()
		if _, err := os.Stat(d.Path(c.id)); err != nil || d.hasCopy(c.id) {
			return
		}
		d.mu.Lock()
		d.copies[c.id] = &storedCopy{id: c.id} // unverified, as after a restart
		delete(d.damaged, c.id)
		d.mu.Unlock()
		_ = d.Verify(c.id) // it logs what is bad
	}()
}

// NeedsVerifying opens a copy's file, since the kernel goes on describing those of a disk that has failed, and reports
// whether that failed or hung. It waits as long as the disk does, so nothing that answers a probe or a status calls it.
func (d *Depot) NeedsVerifying(id snapshot.ID) bool {
	c := d.copyOf(id)
	if c == nil {
		return true
	}
	hung, err := d.checkCopy(c, func(func()) error {
		file, err := os.OpenFile(d.Path(id), os.O_RDONLY|unix.O_NONBLOCK, 0)
		if err == nil {
			file.Close()
		}
		return err
	})
	return hung || snapshot.Unreadable(err)
}

// checkCopy runs a check, which calls step whenever the disk has answered. If the disk hangs, the copy stops counting until
// it has been verified, so that its keepers make another. The check goes on waiting, since the disk may only be slow.
func (d *Depot) checkCopy(c *storedCopy, check func(step func()) error) (hung bool, err error) {
	var steps atomic.Int64
	var watching sync.WaitGroup
	ended := make(chan struct{})
	watching.Go(func() {
		looks := time.NewTicker(diskLook)
		defer looks.Stop()
		for stuck, last := 0, int64(0); stuck < hungLooks; {
			select {
			case <-ended:
				return
			case <-looks.C:
			}
			now := steps.Load()
			if stuck++; now != last {
				stuck, last = 0, now
			}
		}
		d.mu.Lock()
		c.hung, hung = true, true
		d.mu.Unlock()
		d.config.Log.Warn("a stored copy does not count until its check ends", "snapshot", c.id.Short(), "err", errDiskHung)
		d.config.Changed(c.id)
	})
	err = check(func() { steps.Add(1) })
	close(ended)
	watching.Wait()
	return hung, err
}
