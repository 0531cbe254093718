package image

import (
	"slices"

	"github.com/forktree/forktree/internal/sys/poll"
)

// A chunkLog lists chunks in the order in which something happened to them. A
// chunk appears at most once, which bounds it. The image's mutex guards it.
type chunkLog struct {
	chunks  []int
	cursors []*Cursor
}

func (l *chunkLog) append(i int) {
	l.chunks = append(l.chunks, i)
	for _, c := range l.cursors {
		if c.only < 0 || c.only == i {
			poll.Nudge(c.more)
		}
	}
}

// A Cursor follows a growing list of chunks from its start. Call Next until it
// has nothing, wait on More, and repeat. Close it when done.
type Cursor struct {
	img  *Image
	log  *chunkLog
	only int // the one chunk that More is for, or -1
	next int
	more chan struct{}
}

// Arrivals follows the chunks in the order in which they came.
func (img *Image) Arrivals() *Cursor { return img.follow(&img.arrivals, -1) }

// Wants follows the chunks that somebody had to wait for, oldest first. Some
// will have arrived since.
func (img *Image) Wants() *Cursor { return img.follow(&img.wants, -1) }

// Want says that somebody is waiting for chunk i, unless it is here already.
// It reports whether it is.
func (img *Image) Want(i int) (present bool) {
	img.mu.Lock()
	defer img.mu.Unlock()
	return img.wantLocked(i)
}

func (img *Image) wantLocked(i int) (present bool) {
	if img.present.Has(i) {
		return true
	}
	if !img.wanted.Has(i) {
		img.wanted.Set(i)
		img.wants.append(i)
	}
	return false
}

// Faults returns the number of chunks that somebody had to wait for.
func (img *Image) Faults() int {
	img.mu.Lock()
	defer img.mu.Unlock()
	return len(img.wants.chunks)
}

func (img *Image) follow(log *chunkLog, only int) *Cursor {
	c := &Cursor{img: img, log: log, only: only, more: make(chan struct{}, 1)}
	img.mu.Lock()
	defer img.mu.Unlock()
	log.cursors = append(log.cursors, c)
	return c
}

// Next returns the next chunk, if there is one yet. It is safe for concurrent use.
func (c *Cursor) Next() (i int, ok bool) {
	c.img.mu.Lock()
	defer c.img.mu.Unlock()
	if c.next == len(c.log.chunks) {
		return 0, false
	}
	c.next++
	return c.log.chunks[c.next-1], true
}

// More receives a value when Next may have something new.
func (c *Cursor) More() <-chan struct{} { return c.more }

// Close stops following.
func (c *Cursor) Close() {
	c.img.mu.Lock()
	defer c.img.mu.Unlock()
	c.log.cursors = slices.DeleteFunc(c.log.cursors, func(other *Cursor) bool { return other == c })
}
