package dispatch

import (
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A meter follows the processor time of a pool's ready instances.
type meter struct {
	at     time.Time
	clocks map[*instance]*clock
}

type clock struct {
	read func() time.Duration
	last time.Duration

	lightness int // that the instance has been given
}

func (c *clock) lighten(in *instance, times int) {
	if lightener, ok := in.process.(runtime.Lightener); ok && c.lightness != times && !poll.Closed(in.process.Gone()) {
		c.lightness = times
		lightener.Lighten(times)
	}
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

// Measure tells the sizer what the instances have computed since the last call, and gives them their weight. newClock returns
// a clock of a process's processor time. Only one goroutine may call it, about every pool.MeasureEvery.
func (p *Pool) Measure(newClock func(pid int) func() time.Duration) {
	before, used := p.meter, time.Duration(0)
	p.meter = meter{time.Now(), map[*instance]*clock{}}
	lightness := p.allowance().Lightness()
	for _, in := range p.readyInstances() {
		c := before.clocks[in]
		if c == nil {
			c = &clock{read: newClock(in.PID), lightness: 1}
			c.last = c.read()
		}
		c.lighten(in, lightness)
		now := c.read()
		used += max(0, now-c.last)
		c.last, p.meter.clocks[in] = now, c
	}
	for in, c := range before.clocks {
		if p.meter.clocks[in] == nil {
			c.lighten(in, 1) // a higher priority may be waiting for it to end
		}
	}
	if before.at.IsZero() {
		return
	}

	p.mu.Lock()
	defer p.mu.Unlock()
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
