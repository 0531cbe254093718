package diskcache

import (
	"context"
	"errors"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// At most mostReaders goroutines load one image. Each takes runChunks at a time, which is a huge page's worth.
	mostReaders, runChunks = 4, 32

	// A load is looked at every lookEvery. It is behind after slowLooks in a row that find every reader waiting for the
	// disk, and under slowChunks read since the last: that is 330 MB/s of image. After hungLooks with none, it is given
	// up. Counting looks keeps the node's own freeze from passing for the disk's.
	lookEvery             = 25 * time.Millisecond
	slowLooks, slowChunks = 4, 128
	hungLooks             = 200
)

// A Load brings a copy into an image, beside whoever else may be filling that.
type Load struct {
	cache  *Cache
	img    *image.Image
	behind chan struct{}
	ended  chan struct{}
	lag    func() // closes behind

	working       atomic.Int64 // readers that are not waiting for the disk
	chunks, bytes atomic.Int64 // that have been read
	waited        atomic.Int64 // nanoseconds, of all readers together

	mu   sync.Mutex // guards left
	left []int
}

// Load starts to fill an image from its copy, and goes on until ctx ends. One that nobody waits for keeps to one core.
func (c *Cache) Load(ctx context.Context, img *image.Image, awaited bool) *Load {
	readers := 1
	if awaited {
		readers = min(mostReaders, runtime.GOMAXPROCS(0))
	}
	l := &Load{cache: c, img: img, behind: make(chan struct{}), ended: make(chan struct{})}
	l.lag = sync.OnceFunc(func() { close(l.behind) })
	ctx, cancel := context.WithCancel(ctx)
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		l.readAll(ctx, readers)
	}()
	go func() {
		hung := l.watch(returned)
		cancel()
		l.lag()
		close(l.ended)
		if hung {
			c.setAside(returned)
		}
	}()
	return l
}

// Behind is closed once the disk has turned out to be slow or a chunk to be bad, and at the latest with Ended.
func (l *Load) Behind() <-chan struct{} { return l.behind }

// Ended is closed once the disk has given all that it will.
func (l *Load) Ended() <-chan struct{} { return l.ended }

// watch waits until the readers have returned, or the disk has hung.
func (l *Load) watch(returned <-chan struct{}) (hung bool) {
	looks := time.NewTicker(lookEvery)
	defer looks.Stop()
	var slow, stuck int
	for before := int64(0); stuck < hungLooks; {
		select {
		case <-returned:
			return false
		case <-looks.C:
		}
		read := l.chunks.Load() - before
		before += read
		switch {
		case l.working.Load() > 0 || read >= slowChunks:
			slow, stuck = 0, 0
		case read > 0:
			slow, stuck = slow+1, 0
		default:
			slow, stuck = slow+1, stuck+1
		}
		if slow == slowLooks {
			l.lag()
		}
	}
	return true
}

// setAside takes the cache out of use until a read that hangs has ended, so that no more queue up behind it.
func (c *Cache) setAside(returned <-chan struct{}) {
	count := func(change int) {
		c.mu.Lock()
		c.hung += change
		c.mu.Unlock()
		c.config.Changed()
	}
	c.config.Log.Warn("the disk cache is out of use until its disk answers")
	count(1)
	<-returned
	count(-1)
}

func (l *Load) readAll(ctx context.Context, readers int) {
	file, err := l.cache.Open(l.img.ID())
	if err != nil {
		return
	}
	defer file.Close()
	wants := l.img.Wants()
	defer wants.Close()
	l.left = file.Order()
	file.WrapReads(func(disk io.ReaderAt) io.ReaderAt { return timedDisk{disk, l} })

	var running sync.WaitGroup
	for range readers {
		running.Go(func() { l.readRuns(ctx, file, wants) })
	}
	running.Wait()

	if readers > 1 && l.chunks.Load() >= slowChunks { // one reader does not keep a disk busy
		l.cache.mu.Lock()
		defer l.cache.mu.Unlock()
		l.cache.rate = float64(l.bytes.Load()) * float64(readers) / time.Duration(l.waited.Load()).Seconds()
	}
}

// readRuns takes the chunks that somebody waits for out of turn.
func (l *Load) readRuns(ctx context.Context, file *File, wants *image.Cursor) {
	l.working.Add(1)
	defer l.working.Add(-1)
	for run := l.nextRun(); len(run) > 0 && ctx.Err() == nil; {
		i, awaited := wants.Next()
		if !awaited {
			i, run = run[0], run[1:]
		}
		if err := l.read(file, i); errors.Is(err, snapshot.ErrBadFile) {
			file.Condemn(err)
			l.lag()
		} else if err != nil {
			return // the image is lost
		}
		if len(run) == 0 {
			run = l.nextRun()
		}
	}
}

// nextRun goes on from the file's end once the load is behind, since other nodes send the start first.
func (l *Load) nextRun() (run []int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := min(runChunks, len(l.left))
	if poll.Closed(l.behind) {
		l.left, run = l.left[:len(l.left)-n], l.left[len(l.left)-n:]
	} else {
		run, l.left = l.left[:n], l.left[n:]
	}
	return run
}

func (l *Load) read(file *File, i int) error {
	if l.img.Has(i) {
		return nil
	}
	return file.WithChunk(i, l.img.Add)
}

// A timedDisk tells the disk's time from the processor's. Other nodes are no help to a load that is short of that.
type timedDisk struct {
	disk io.ReaderAt
	load *Load
}

func (t timedDisk) ReadAt(p []byte, offset int64) (int, error) {
	l, began := t.load, time.Now()
	l.working.Add(-1)
	n, err := t.disk.ReadAt(p, offset)
	l.working.Add(1)
	l.waited.Add(int64(time.Since(began)))
	l.chunks.Add(1)
	l.bytes.Add(int64(n))
	return n, err
}
