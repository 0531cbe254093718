// Package output keeps the newest lines that functions have printed on a node, and spools the node's own log.
package output

import (
	"sync"
	"time"
)

const (
	// Each function has its own lines, so a noisy one pushes out no other's.
	linesKept, bytesKept = 10_000, 4 << 20
	functionsKept        = 256
)

// A Line is one line of an instance's standard output or error.
type Line struct {
	Seq      uint64 // rises by one with each of the function's lines on this node
	Time     time.Time
	Instance string
	Text     string
}

// A Log is safe for concurrent use. Its zero value is ready to use.
type Log struct {
	mu    sync.Mutex
	rings map[string]*ring
	added uint64
}

type ring struct {
	lines       []Line // the newest, of which the last has the number last
	bytes       int
	first, last uint64
}

// Add keeps a line, whose length the caller has bounded.
func (l *Log) Add(function, instance, text string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.rings[function]
	if r == nil {
		r = l.newRing(function)
	}
	l.added++
	r.last++
	r.lines, r.bytes = append(r.lines, Line{r.last, time.Now(), instance, text}), r.bytes+len(text)
	for len(r.lines) > linesKept || r.bytes > bytesKept {
		r.bytes -= len(r.lines[0].Text)
		r.lines[0], r.lines = Line{}, r.lines[1:]
	}
}

// newRing numbers on from all lines so far, so that a reader's place stays good
// when a function has been forgotten and comes back.
func (l *Log) newRing(function string) *ring {
	if l.rings == nil {
		l.rings = map[string]*ring{}
	}
	if len(l.rings) == functionsKept {
		var quietest string
		var since time.Time
		for name, r := range l.rings {
			if at := r.lines[len(r.lines)-1].Time; quietest == "" || at.Before(since) {
				quietest, since = name, at
			}
		}
		delete(l.rings, quietest)
	}
	l.rings[function] = &ring{first: l.added + 1, last: l.added}
	return l.rings[function]
}

// After returns a function's newest lines whose Seq is above seq, oldest first
// and limit at most. missed counts the lines above seq that it leaves out.
func (l *Log) After(function string, seq uint64, limit int) (lines []Line, missed int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.rings[function]
	if r == nil || seq >= r.last {
		return nil, 0
	}
	wanted := r.last - max(seq, r.first-1)
	count := min(wanted, uint64(min(max(limit, 0), len(r.lines))))
	return append(lines, r.lines[len(r.lines)-int(count):]...), int(wanted - count)
}

// Forget drops a function's lines.
func (l *Log) Forget(function string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.rings, function)
}
