package gateway

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/forktree/forktree/internal/sys/panics"
)

// mostIdleWorkers bounds the goroutines that wait for a job. Any number may have one.
const mostIdleWorkers = 32

// A crew runs jobs on goroutines whose stacks have grown already. So a job need not
// grow one, and the goroutine that each connection has for its life can keep a small one.
type crew struct {
	log       *slog.Logger
	jobs      chan func()
	dismissed chan struct{}
	dismiss   func() // ends each worker once it is idle
	idle      atomic.Int32
}

func newCrew(log *slog.Logger) *crew {
	c := &crew{log: log, jobs: make(chan func()), dismissed: make(chan struct{})}
	c.dismiss = sync.OnceFunc(func() { close(c.dismissed) })
	return c
}

// start never waits.
func (c *crew) start(job func()) {
	select {
	case c.jobs <- job:
	default:
		go c.work(job)
	}
}

func (c *crew) work(job func()) {
	defer func() {
		if bug := recover(); bug != nil {
			panics.Report(c.log, "work for a client", bug)
		}
	}()
	for ; job != nil; job = c.next() {
		job()
	}
}

// next returns nil if the worker is not needed.
func (c *crew) next() (job func()) {
	defer c.idle.Add(-1)
	if c.idle.Add(1) <= mostIdleWorkers {
		select {
		case job = <-c.jobs:
		case <-c.dismissed:
		}
	}
	return job
}
