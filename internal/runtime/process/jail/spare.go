package jail

import (
	"time"

	"github.com/forktree/forktree/internal/sys/poll"
)

// refillDelay keeps the making of spares out of the way of a wave of clones. It counts from the last.
const refillDelay = 500 * time.Millisecond

// KeepSpares has the jail keep so many cells ready for Open, each with its namespaces,
// its cgroup and a running warden, but nothing of any snapshot's memory. Only the first
// call counts. The jail must have all its mounts by then.
func (j *Jail) KeepSpares(count int) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.spares != nil || poll.Closed(j.closed) {
		return
	}
	spares := make(chan *Cell)
	j.spares = spares
	for range count {
		j.keeping.Go(func() { j.offerSpares(spares) })
	}
}

// offerSpares makes one cell after another, until the jail is closed or that fails.
func (j *Jail) offerSpares(to chan<- *Cell) {
	for {
		c, err := j.launch()
		if err != nil {
			return // Open will meet the same error, and has somebody to tell
		}
		select {
		case to <- c:
			j.opens.AwaitEnd(j.closed, refillDelay)
		case <-j.closed:
			c.Close()
			return
		}
	}
}

// blankCell returns a spare cell, or else a new one.
func (j *Jail) blankCell() (*Cell, error) {
	j.opens.Extend()
	j.mu.Lock()
	spares := j.spares
	j.mu.Unlock()
	select {
	case c := <-spares:
		if c.Err() == nil {
			return c, nil
		}
	default:
	}
	return j.launch()
}
