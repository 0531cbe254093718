package gateway

import (
	"encoding/binary"
	"sync"
	"time"
)

const (
	// h2MostLinger bounds the wait for a client that was told to go away, and may still be reading.
	h2MostLinger = 2 * time.Minute
	// h2PingEvery is how many bytes may go without a ping. They are worth a wait of 2 s.
	h2PingEvery = 2 * steadyRate
)

// h2Unread tells for how long a client may still be reading, which buffers and proxies hide. A ping follows an answer's
// end in the same write, so that even a client that reads only while it waits for an answer says that it has it all.
type h2Unread struct {
	mu                         sync.Mutex
	written, pinged, confirmed uint64 // bytes; a ping carries the first
	readBy                     time.Time
}

func (u *h2Unread) wrote(bytes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.written += uint64(bytes)
	now := time.Now()
	u.readBy = now.Add(min(max(0, u.readBy.Sub(now))+timeToRead(uint64(bytes)), h2MostLinger))
}

// ping follows an answer's end, and returns the ping to send if one is due.
func (u *h2Unread) ping() (data [8]byte, due bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if due = u.written-u.pinged >= h2PingEvery; due {
		u.pinged = u.written
		binary.BigEndian.PutUint64(data[:], u.written)
	}
	return data, due
}

// confirm takes what a ping has brought back, and reports whether that is news.
func (u *h2Unread) confirm(bytes uint64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if bytes > u.pinged || bytes < u.confirmed+h2PingEvery {
		return false
	}
	u.confirmed = bytes
	u.readBy = time.Now().Add(min(time.Until(u.readBy), timeToRead(u.written-bytes)))
	return true
}

// forget is for a client that is not waited for.
func (u *h2Unread) forget() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.readBy = time.Now()
}

// patience is how long a client that keeps to steadyRate may need for what it has not confirmed.
func (u *h2Unread) patience() time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	return max(0, time.Until(u.readBy))
}

func timeToRead(bytes uint64) time.Duration { return time.Duration(bytes) * (time.Second / steadyRate) }
