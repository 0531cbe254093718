package rawio

import (
	"io"
	"sync"
	"time"
)

// A socket waits for up to closeTime to be closed, with up to closeBatch others.
const closeTime, closeBatch = 100 * time.Millisecond, 64

// A Closer closes sockets that are done with, many at once. Go has no close that
// leaves its monitor thread asleep, and to wake that for each costs more than the close.
type Closer struct {
	closing sync.Mutex
	mu      sync.Mutex // guards waiting
	waiting []io.Closer
}

// CloseSoon is for a socket whose sending half has been shut, so that its peer sees no delay.
func (c *Closer) CloseSoon(socket io.Closer) {
	c.mu.Lock()
	c.waiting = append(c.waiting, socket)
	count := len(c.waiting)
	c.mu.Unlock()
	if count == 1 {
		time.AfterFunc(closeTime, c.CloseAll)
	} else if count >= closeBatch {
		c.CloseAll()
	}
}

// CloseAll returns once all that were given are closed.
func (c *Closer) CloseAll() {
	c.closing.Lock()
	defer c.closing.Unlock()
	c.mu.Lock()
	sockets := c.waiting
	c.waiting = nil
	c.mu.Unlock()
	for _, socket := range sockets {
		socket.Close()
	}
}
