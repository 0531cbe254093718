package event

import (
	"sync"
	"time"
)

const logCapacity = 4096

// A Log keeps a node's newest events. Its zero value is ready to use.
type Log struct {
	mu   sync.Mutex
	ring []Event // event n is at (n-1) % logCapacity
	last uint64

	counts map[Class]uint64
}

// Add stamps the event and keeps it, in place of the oldest if the log is full.
func (l *Log) Add(e Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.last++
	e.Reason = Text(e.Reason)
	l.count(e)
	e.Seq, e.Time = l.last, time.Now()
	if len(l.ring) < logCapacity {
		l.ring = append(l.ring, e)
		return
	}
	l.ring[(l.last-1)%logCapacity] = e
}

// After returns the events still kept whose Seq is above seq, oldest first.
func (l *Log) After(seq uint64) []Event {
	l.mu.Lock()
	defer l.mu.Unlock()
	var events []Event
	for n := max(seq, l.last-uint64(len(l.ring))); n < l.last; n++ {
		events = append(events, l.ring[n%logCapacity])
	}
	return events
}
