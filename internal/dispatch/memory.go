package dispatch

// A Consumer is an instance, as whoever watches the node's memory sees it.
type Consumer struct {
	Info
	Budget int64 // the private bytes that are set aside for it
	// Kill ends it at once, with its requests.
	Kill func(why string)
}

// Consumers lists the instances that have a process.
func (p *Pool) Consumers() (all []Consumer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, in := range p.instances {
		if in.process != nil {
			all = append(all, Consumer{in.Info, in.privateBytes, func(why string) { p.kill(in, why) }})
		}
	}
	return all
}

func (p *Pool) kill(in *instance, why string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if in.Ready {
		p.retire(in, why)
	}
	in.process.Kill()
}
