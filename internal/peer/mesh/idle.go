package mesh

import "time"

// idleAfter is the silence after which a connection is closed. An end that has a use for it pings long before. And no
// call is lost that way: after staleAfter the peer makes none until a ping is answered, which would end the silence.
const idleAfter = 15 * time.Second

// closeWhenIdle returns a function that calls it off.
func (c *conn) closeWhenIdle() (stop func() bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var timer *time.Timer
	timer = time.AfterFunc(idleAfter, func() {
		kept := !c.mesh.config.ClosesIdle(c.node)
		c.mu.Lock()
		inUse := kept || c.pinged || c.flushing || len(c.calls)+len(c.serving)+len(c.senders)+len(c.receivers) > 0
		idle := !inUse && c.age()-time.Duration(c.heardAt.Load()) >= idleAfter
		if c.closed = c.closed || idle; !c.closed { // from here on no ping is answered
			timer.Reset(idleAfter / 3)
		}
		c.mu.Unlock()
		if idle {
			c.close()
		}
	})
	return timer.Stop
}
