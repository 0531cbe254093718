package dispatch

import (
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
)

// A meter follows the processor time of a pool's ready instances.
type meter struct {
	at     time.Time
	clocks map[string]*clock // by id, since they outlast the last instance
}

type clock struct {
	read func() time.Duration
	last time.Duration
}

// SetAllowance takes the planner's word on the node's cores. It takes effect with the next SetTarget.
func (p *Pool) SetAllowance(a pool.Allowance) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.Sizer.Allowance = a
}

func (p *Pool) allowance() pool.Allowance {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rules.Sizer.Allowance
}

// Measure tells the sizer what the instances have computed since the last call, and which lack permits. newClock returns a clock
// of a process's processor time. Only one goroutine may call it, about every pool.MeasureEvery.
func (p *Pool) Measure(newClock func(pid int) func() time.Duration) {
	before, used := p.meter, time.Duration(0)
	p.meter = meter{time.Now(), map[string]*clock{}}
	ready := p.readyInstances()
	for _, in := range ready {
		c := before.clocks[in.ID]
		if c == nil {
			c = &clock{read: newClock(in.PID)}
			c.last = c.read()
		}
		now := c.read()
		used += max(0, now-c.last)
		c.last, p.meter.clocks[in.ID] = now, c
	}
	if before.at.IsZero() {
		return
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	for _, in := range ready {
		p.notePermits(in)
	}
	p.rules.Computed(p.meter.at.Sub(before.at), used)
}

func (p *Pool) readyInstances() (ready []*instance) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for in := range p.instances {
		if in.Ready {
			ready = append(ready, in)
		}
	}
	return ready
}
