package gateway

import (
	"sync"

	"github.com/forktree/forktree/internal/sys/h2frames"
)

// A frameQueue has the part of a request's body that has come and is not read yet. When empty it holds nothing.
type frameQueue struct {
	first, last *queuedBytes
	size        int
}

type queuedBytes struct {
	next       *queuedBytes
	start, end int
	room       *[h2frames.FrameBytes]byte
}

var spareQueued = sync.Pool{New: func() any { return &queuedBytes{room: new([h2frames.FrameBytes]byte)} }}

func (q *frameQueue) write(p []byte) {
	for q.size += len(p); len(p) > 0; {
		if q.last == nil || q.last.end == len(q.last.room) {
			more := spareQueued.Get().(*queuedBytes)
			if q.last == nil {
				q.first = more
			} else {
				q.last.next = more
			}
			q.last = more
		}
		n := copy(q.last.room[q.last.end:], p)
		q.last.end, p = q.last.end+n, p[n:]
	}
}

func (q *frameQueue) read(p []byte) (n int) {
	for q.first != nil && n < len(p) {
		part := q.first
		copied := copy(p[n:], part.room[part.start:part.end])
		n, part.start, q.size = n+copied, part.start+copied, q.size-copied
		if part.start == part.end {
			q.releaseFirst()
		}
	}
	return n
}

func (q *frameQueue) release() {
	for q.size = 0; q.first != nil; {
		q.releaseFirst()
	}
}

func (q *frameQueue) releaseFirst() {
	part := q.first
	if q.first = part.next; q.first == nil {
		q.last = nil
	}
	*part = queuedBytes{room: part.room}
	spareQueued.Put(part)
}
