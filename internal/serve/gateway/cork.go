package gateway

import (
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// A cork holds back at most corkBytes, for at most corkTime.
const corkBytes, corkTime = 4 << 10, time.Millisecond

var corkBuffers = sync.Pool{New: func() any { return new([corkBytes]byte) }}

// A cork joins writes. net/http makes one for an answer's head, one for its body and one for its end.
// What is written while anybody holds the cork leaves with the first write after that.
type cork struct {
	to      io.Writer
	holders atomic.Int32

	mu    sync.Mutex
	held  []byte
	timer *time.Timer
	err   error
}

func (c *cork) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	holding := c.holders.Load() > 0
	if len(c.held)+len(p) > corkBytes || c.held == nil && !holding {
		if err := c.flush(); err != nil {
			return 0, err
		}
		return c.to.Write(p)
	}
	if c.held == nil {
		c.held, c.timer = corkBuffers.Get().(*[corkBytes]byte)[:0], time.AfterFunc(corkTime, c.expire)
	}
	c.held = append(c.held, p...)
	if holding {
		return len(p), c.err
	}
	return len(p), c.flush()
}

func (c *cork) expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.flush() // the next write reports it
}

func (c *cork) flush() error {
	if c.held != nil && c.err == nil {
		c.timer.Stop()
		_, c.err = c.to.Write(c.held)
		corkBuffers.Put((*[corkBytes]byte)(c.held[:corkBytes]))
		c.held = nil
	}
	return c.err
}
