package dispatch

// Dismiss forgets every source, and ends each instance as soon as it has
// answered the request that it has. The pool can be given a source again.
func (p *Pool) Dismiss(why string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.source, p.canary, p.sizer.Target = nil, nil, 0
	for _, in := range p.instances {
		if in.Ready {
			p.retire(in, why)
		}
	}
}
