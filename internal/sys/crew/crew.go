// Package crew runs short jobs on goroutines that have grown their stacks already.
package crew

import "sync/atomic"

// mostIdle bounds the goroutines that wait for a job. Those at work are as many as the jobs.
const mostIdle = 64

// A Crew is safe for concurrent use.
type Crew struct {
	jobs chan func()
	done <-chan struct{}
	idle atomic.Int32
}

// New returns a crew that keeps no goroutine waiting once done is closed.
func New(done <-chan struct{}) *Crew { return &Crew{jobs: make(chan func()), done: done} }

// Go is the go statement.
func (c *Crew) Go(job func()) {
	select {
	case c.jobs <- job:
	default:
		first := job // only this copy is moved to the heap
		go c.work(&first)
	}
}

// work lets go of each job once it has begun, or an idle goroutine would keep what that holds.
func (c *Crew) work(first *func()) {
	job := *first
	for *first = nil; job != nil; job = c.await() {
		job()
	}
}

func (c *Crew) await() (job func()) {
	defer c.idle.Add(-1)
	if c.idle.Add(1) <= mostIdle {
		select {
		case job = <-c.jobs:
		case <-c.done:
		}
	}
	return job
}
