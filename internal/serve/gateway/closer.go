package gateway

import (
	"io"
	"sync"
	"time"
)

// A socket waits for up to closeTime to be closed, with up to closeBatch others.
const closeTime, closeBatch = 100 * time.Millisecond, 64

// A closer closes the sockets of clients that have left, many at once. Go has no close that
// leaves its monitor thread asleep, and to wake that for each costs more than the close.
type closer struct {
	mu      sync.Mutex
	waiting []io.Closer
}

func (c *closer) closeSoon(socket io.Closer) {
	c.mu.Lock()
	c.waiting = append(c.waiting, socket)
	count := len(c.waiting)
	c.mu.Unlock()
	if count == 1 {
		time.AfterFunc(closeTime, c.closeAll)
	} else if count >= closeBatch {
		c.closeAll()
	}
}

func (c *closer) closeAll() {
	c.mu.Lock()
	sockets := c.waiting
	c.waiting = nil
	c.mu.Unlock()
	for _, socket := range sockets {
		socket.Close()
	}
}
