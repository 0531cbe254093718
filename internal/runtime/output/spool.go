package output

import (
	"io"
	"sync"
	"time"
)

const (
	// spoolPatience is how long lines wait to be written, in all, in any one second. Then their writers go on.
	spoolPatience = 50 * time.Millisecond
	maxSpooled    = 4 << 20
)

// A Spool keeps a log that is not being read from holding up those who write to it.
// While the reader keeps up, each line is out before Write returns, so a crash loses none.
// Otherwise lines queue, and those that do not fit are dropped.
type Spool struct {
	to      io.Writer
	dropped func(lines int)

	mu      sync.Mutex // guards the fields below
	queue   [][]byte
	bytes   int
	lost    int
	behind  bool      // a line has waited in vain, and the queue has not been empty since
	second  time.Time // when the waits now being added up began
	waited  time.Duration
	emptied chan struct{} // nil while nothing is being written
}

// NewSpool returns a spool that calls dropped once it has caught up after a loss.
func NewSpool(to io.Writer, dropped func(lines int)) *Spool { return &Spool{to: to, dropped: dropped} }

// Write takes one whole line, and never fails.
func (s *Spool) Write(line []byte) (int, error) {
	s.mu.Lock()
	if s.bytes > maxSpooled {
		s.lost++
	} else {
		s.queue, s.bytes = append(s.queue, append([]byte(nil), line...)), s.bytes+len(line)
	}
	if s.emptied == nil {
		s.emptied = make(chan struct{})
		go s.drain()
	}
	began := time.Now()
	if began.Sub(s.second) > time.Second {
		s.second, s.waited = began, 0
	}
	behind, patience := s.behind, spoolPatience-s.waited
	s.mu.Unlock()
	if !behind && patience > 0 {
		s.Flush(patience)
		s.mu.Lock()
		s.waited += time.Since(began)
		s.mu.Unlock()
	}
	return len(line), nil
}

// Flush waits at most that long for all lines to be written.
func (s *Spool) Flush(patience time.Duration) {
	s.mu.Lock()
	emptied := s.emptied
	s.mu.Unlock()
	if emptied == nil {
		return
	}
	select {
	case <-emptied:
	case <-time.After(patience):
		s.mu.Lock()
		s.behind = s.behind || s.emptied == emptied
		s.mu.Unlock()
	}
}

func (s *Spool) drain() {
	s.mu.Lock()
	for len(s.queue) > 0 {
		line := s.queue[0]
		s.queue[0], s.queue = nil, s.queue[1:]
		s.mu.Unlock()
		_, _ = s.to.Write(line) // there is nowhere to tell of a failure
		s.mu.Lock()
		s.bytes -= len(line)
	}
	lost := s.lost
	close(s.emptied)
	s.emptied, s.behind, s.lost = nil, false, 0
	s.mu.Unlock()
	if lost > 0 {
		s.dropped(lost)
	}
}
