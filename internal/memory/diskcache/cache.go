// Package diskcache keeps copies of snapshots on a node's disk, so that an image which is not in memory need not cross
// the network. They have the format of stored copies, but nothing depends on them: any may be dropped at any time.
//
// Only Run, Open, Clear and the writing of a copy wait for the disk. The rest may be called while it hangs.
package diskcache

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// The cache leaves a tenth of its disk free, but no less than leastFree and no more than mostFree.
	leastFree, mostFree = 1 << 30, 8 << 30
	// sweepEvery is how soon it notices that others have filled the disk, or removed its files.
	sweepEvery = 2 * time.Second
)

// Config sets up a cache. Its functions must not block.
type Config struct {
	Dir   string
	Limit int64 // bytes; with 0 it only removes what it finds
	// Keys are as in snapshot.OpenStore. A copy that none opens is removed.
	Keys    []snapshot.Key
	Reserve func() int64 // further bytes to leave free; may be nil
	Changed func()       // a copy came or went
	Log     *slog.Logger

	// WrapReads, if set, stands between each open copy and the disk. Only the lab and tests set it.
	WrapReads func(io.ReaderAt) io.ReaderAt
}

// A Cache is safe for concurrent use. It holds nothing until Run has looked at the disk.
type Cache struct {
	config Config
	sweeps chan struct{}

	files sync.Mutex // held while files get or lose their names; taken before mu

	mu      sync.Mutex // guards the fields below
	store   *snapshot.Store
	copies  map[snapshot.ID]*cached
	wanted  []snapshot.ID // nil until Keep is called
	spare   []snapshot.ID
	limit   int64 // Config.Limit, or what the disk can spare
	writing *write
	hung    int     // loads that have been given up, and still wait for the disk
	rate    float64 // see Status
}

// A cached stands for one file. Late bad news about it does not count against its successor.
type cached struct {
	id    snapshot.ID
	bytes int64
}

// New returns a cache that has not yet touched the disk.
func New(config Config) *Cache {
	return &Cache{config: config, sweeps: make(chan struct{}, 1), copies: map[snapshot.ID]*cached{}}
}

// A Status describes a cache.
type Status struct {
	Copies  []snapshot.ID // in order
	Writing snapshot.ID   // zero if none is being written
	Bytes   int64         // of all those
	Limit   int64         // the configured one, or less if the disk is short of space
	Rate    float64       // bytes a second that the disk gave at the last load, or 0
}

// Status shows no copy and no room while the disk hangs.
func (c *Cache) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.summaryLocked()
	s.Bytes = c.bytesLocked()
	if c.hung == 0 {
		s.Copies = slices.SortedFunc(maps.Keys(c.copies), func(a, b snapshot.ID) int { return slices.Compare(a[:], b[:]) })
	}
	return s
}

// Summary is Status without Copies and Bytes, which take time for each copy.
func (c *Cache) Summary() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.summaryLocked()
}

func (c *Cache) summaryLocked() Status {
	s := Status{Rate: c.rate}
	if c.hung > 0 {
		return s
	}
	s.Limit = c.limit
	if c.writing != nil {
		s.Writing = c.writing.id
	}
	return s
}

// Has reports whether a copy is there to be read.
func (c *Cache) Has(id snapshot.ID) bool { return c.find(id) != nil }

func (c *Cache) find(id snapshot.ID) *cached {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hung > 0 {
		return nil
	}
	return c.copies[id]
}

// Keep removes every copy that is in neither list. Spare ones stay until their room is needed.
func (c *Cache) Keep(wanted, spare []snapshot.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wanted != nil && slices.Equal(wanted, c.wanted) && slices.Equal(spare, c.spare) {
		return
	}
	c.wanted, c.spare = append([]snapshot.ID{}, wanted...), slices.Clone(spare)
	c.dropUnwantedLocked()
	poll.Nudge(c.sweeps)
}

func (c *Cache) wantsLocked(id snapshot.ID) bool {
	return c.wanted == nil || slices.Contains(c.wanted, id)
}

func (c *Cache) dropUnwantedLocked() {
	maps.DeleteFunc(c.copies, func(id snapshot.ID, _ *cached) bool { return !c.wantsLocked(id) && !slices.Contains(c.spare, id) })
	if c.writing != nil && !c.wantsLocked(c.writing.id) {
		c.writing.stop()
	}
}

func (c *Cache) bytesLocked() (bytes int64) {
	for _, one := range c.copies {
		bytes += one.bytes
	}
	if c.writing != nil {
		bytes += c.writing.bytes
	}
	return bytes
}

// Clear gives all of the cache's space back to the disk, and reports whether it had any.
func (c *Cache) Clear() bool {
	c.mu.Lock()
	had, writing := c.bytesLocked() > 0, c.writing
	clear(c.copies)
	c.limit = 0
	c.mu.Unlock()
	if writing != nil {
		writing.stop()
		<-writing.ended
	}
	if had {
		_ = c.sweep() // Run logs what lasts
		c.config.Changed()
	}
	return had
}

// Run keeps the files within the limits until ctx ends.
func (c *Cache) Run(ctx context.Context) {
	ticker := time.NewTicker(sweepEvery)
	defer ticker.Stop()
	for failing := false; ; {
		err := c.sweep()
		if err != nil && !failing {
			c.config.Log.Warn("the disk cache is out of use for now", "err", err)
		}
		failing = err != nil
		if c.config.Limit == 0 && !failing {
			return
		}
		select {
		case <-ticker.C:
		case <-c.sweeps:
		case <-ctx.Done():
			return
		}
	}
}

// sweep makes the files and the list of copies agree, and fits both to the disk.
func (c *Cache) sweep() error {
	c.files.Lock()
	defer c.files.Unlock()
	if _, err := os.Stat(c.config.Dir); c.config.Limit == 0 && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	files, headroom, err := c.survey()

	c.mu.Lock()
	before := len(c.copies)
	maps.DeleteFunc(c.copies, func(id snapshot.ID, _ *cached) bool { return !slices.Contains(files, id) })
	c.dropUnwantedLocked()
	c.limit = max(0, min(c.config.Limit, c.bytesLocked()+headroom))
	c.shrinkLocked()
	files = slices.DeleteFunc(files, func(id snapshot.ID) bool { return c.copies[id] != nil })
	changed := len(c.copies) != before
	c.mu.Unlock()

	if changed {
		c.config.Changed()
	}
	for _, id := range files {
		err = errors.Join(err, c.store.Remove(id))
	}
	return err
}

// shrinkLocked gives up what is over the limit: the copy that is being written, then spare ones, then the largest.
func (c *Cache) shrinkLocked() {
	over := c.bytesLocked() - c.limit
	if over > 0 && c.writing != nil {
		c.writing.stop()
		over -= c.writing.bytes
	}
	largestFirst := slices.SortedFunc(maps.Keys(c.copies), func(a, b snapshot.ID) int {
		return cmp.Compare(c.copies[b].bytes, c.copies[a].bytes)
	})
	victims, _ := c.victimsLocked(over, slices.Concat(c.spare, largestFirst))
	for _, id := range victims {
		delete(c.copies, id)
	}
}

// victimsLocked returns the first few candidates whose copies come to so many bytes, and whether they do.
func (c *Cache) victimsLocked(bytes int64, candidates []snapshot.ID) (victims []snapshot.ID, enough bool) {
	for _, id := range candidates {
		if one := c.copies[id]; bytes > 0 && one != nil && !slices.Contains(victims, id) {
			victims, bytes = append(victims, id), bytes-one.bytes
		}
	}
	return victims, bytes <= 0
}

// survey lists the files, and says how many more bytes the disk can spare, which may be less than none.
func (c *Cache) survey() (files []snapshot.ID, headroom int64, err error) {
	if err := os.MkdirAll(c.config.Dir, 0o700); err != nil {
		return nil, 0, err
	}
	if c.store == nil {
		if err := c.openStore(); err != nil {
			return nil, 0, err
		}
	}
	var disk unix.Statfs_t
	if err := unix.Statfs(c.config.Dir, &disk); err != nil {
		return nil, 0, err
	}
	headroom = int64(disk.Bavail)*disk.Frsize - min(max(int64(disk.Blocks)*disk.Frsize/10, leastFree), mostFree)
	if c.config.Reserve != nil {
		headroom -= c.config.Reserve()
	}
	files, err = c.store.List()
	return files, headroom, err
}

// openStore takes up the copies from before a restart. Their chunks are verified when they are read.
func (c *Cache) openStore() error {
	store, err := snapshot.OpenStore(c.config.Dir, nil, c.config.Keys...)
	if err != nil {
		return err
	}
	ids, err := store.List()
	if err != nil {
		return err
	}
	copies := map[snapshot.ID]*cached{}
	for _, id := range ids {
		if file, err := store.Open(id); err == nil {
			copies[id] = &cached{id: id, bytes: file.Manifest().FileBytes()}
			file.Close()
		}
	}
	c.mu.Lock()
	c.store, c.copies = store, copies
	c.dropUnwantedLocked()
	c.mu.Unlock()
	if len(copies) > 0 {
		c.config.Changed()
	}
	return nil
}

// condemn drops a copy if err shows that it is bad or gone.
func (c *Cache) condemn(one *cached, err error) {
	if !errors.Is(err, snapshot.ErrBadFile) && !errors.Is(err, fs.ErrNotExist) && !snapshot.Unreadable(err) {
		return
	}
	c.mu.Lock()
	current := c.copies[one.id] == one
	if current {
		delete(c.copies, one.id)
	}
	c.mu.Unlock()
	if current {
		c.config.Log.Warn("dropping a cached copy", "snapshot", one.id.Short(), "err", err)
		poll.Nudge(c.sweeps)
		c.config.Changed()
	}
}

// A File is an open copy.
type File struct {
	*snapshot.File
	cache *Cache
	of    *cached
}

// Open fails with fs.ErrNotExist if there is no copy.
func (c *Cache) Open(id snapshot.ID) (*File, error) {
	one := c.find(id)
	if one == nil {
		return nil, fs.ErrNotExist
	}
	file, err := c.store.Open(id)
	if err != nil {
		c.condemn(one, err)
		return nil, err
	}
	file.TrustCipher()
	if c.config.WrapReads != nil {
		file.WrapReads(c.config.WrapReads)
	}
	return &File{file, c, one}, nil
}

// Condemn drops the copy from the cache if err shows that it is bad. Its sound chunks can still be read from f.
func (f *File) Condemn(err error) { f.cache.condemn(f.of, err) }
