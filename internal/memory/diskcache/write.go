package diskcache

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// A copy goes to the disk flushChunks at a time.
	flushChunks = 16
	// It takes no more than packedPace bytes a second from the link, and checks no more than unpackedPace.
	packedPace, unpackedPace = 100e6, 200e6
)

var (
	// ErrFull means that a copy does not fit, even in place of those that it may displace.
	ErrFull = errors.New("the disk cache has no room for the copy")
	// ErrBusy means that another copy is being written.
	ErrBusy = errors.New("the disk cache is writing another copy")
	// ErrUnwanted means that Keep would remove the copy.
	ErrUnwanted = errors.New("the disk cache may not keep the snapshot")
)

// A write is a copy that has its room, and is not whole yet.
type write struct {
	cached
	stop  context.CancelFunc
	ended chan struct{}
}

// A Writer takes a new copy's chunks, slowly, from several goroutines at once.
type Writer struct {
	file *snapshot.Writer

	mu        sync.Mutex // guards the fields below
	unflushed int
	packed    int // their bytes
	flushedAt time.Time
}

// Add writes a verified chunk.
func (w *Writer) Add(c snapshot.Chunk) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.file.Add(c); err != nil {
		return err
	}
	w.unflushed++
	w.packed += len(c.Payload)
	if w.unflushed < flushChunks {
		return nil
	}
	err := w.file.Flush()
	time.Sleep(flushTime(w.packed) - time.Since(w.flushedAt))
	w.unflushed, w.packed, w.flushedAt = 0, 0, time.Now()
	return err
}

// flushTime is the least that flushChunks of so many packed bytes take.
func flushTime(packed int) time.Duration {
	return max(time.Duration(packed)*time.Second/packedPace, flushChunks*snapshot.ChunkSize*time.Second/unpackedPace)
}

// Bitmap returns the set of chunks written so far.
func (w *Writer) Bitmap() snapshot.Bitmap { return w.file.Bitmap() }

// A Fill gives a Writer every chunk, or gives up once ctx has ended.
type Fill func(ctx context.Context, w *Writer) error

// Prepare makes room for a copy, in place of spare ones and then of those named, as far as need be. The caller must
// then call finish, which writes it.
func (c *Cache) Prepare(ctx context.Context, m snapshot.Manifest, displace []snapshot.ID) (finish func(Fill) error, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := &write{cached: cached{id: m.ID(), bytes: m.FileBytes()}, ended: make(chan struct{})}
	victims, enough := c.victimsLocked(c.bytesLocked()+w.bytes-c.limit, slices.Concat(c.spare, displace))
	switch {
	case c.writing != nil:
		return nil, ErrBusy
	case !c.wantsLocked(w.id):
		return nil, ErrUnwanted
	case !enough || c.hung > 0:
		return nil, ErrFull
	}
	for _, id := range victims {
		delete(c.copies, id)
	}
	ctx, w.stop = context.WithCancel(ctx)
	c.writing = w
	return func(fill Fill) error {
		defer c.config.Changed()
		defer close(w.ended)
		defer w.stop()
		err := c.write(ctx, m, fill)
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.writing == w {
			c.writing = nil
		}
		return err
	}, nil
}

func (c *Cache) write(ctx context.Context, m snapshot.Manifest, fill Fill) error {
	if err := c.sweep(); err != nil { // what it displaces goes first
		return err
	}
	file, err := c.store.Create(m)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := fill(ctx, &Writer{file: file}); err != nil {
		return err
	}
	c.files.Lock()
	defer c.files.Unlock()
	defer poll.Nudge(c.sweeps)
	if err := file.Commit(); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if ctx.Err() == nil {
		c.copies[c.writing.id] = &c.writing.cached
		c.writing = nil
	}
	return ctx.Err()
}

// StopWriting gives up the copy that is being written, if any is.
func (c *Cache) StopWriting() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writing != nil {
		c.writing.stop()
	}
}
