package dispatch

import "time"

// RunTime is how long requests have lately run for, once they had an instance.
func (p *Pool) RunTime() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rules.Sizer.Duration()
}
