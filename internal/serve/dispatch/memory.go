package dispatch

import (
	"errors"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/sys/ram"
)

// A Consumer is an instance, as whoever watches the node's memory sees it.
type Consumer struct {
	Info
	Budget int64 // the private bytes that are set aside for it
	Held   int64 // the bytes that the node holds for its open calls
	// Kill ends it at once, with its requests.
	Kill func(why string)
}

// Consumers lists the instances that have a process.
func (p *Pool) Consumers() (all []Consumer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for in := range p.instances {
		if in.process != nil {
			consumer := Consumer{Info: in.info(), Budget: in.PrivateBytes, Kill: func(why string) { p.kill(in, why) }}
			if caller, ok := in.process.(runtime.Caller); ok {
				consumer.Held = caller.HeldBytes()
			}
			all = append(all, consumer)
		}
	}
	return all
}

func (p *Pool) kill(in *instance, why string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.blameMemory(in, why)
	in.process.Kill()
}

// blameMemory outweighs any reason for which an instance was already ending, with mu held.
func (p *Pool) blameMemory(in *instance, why string) {
	if in.Ready {
		p.retire(in, why)
	} else if in.Retired != "" {
		in.Retired = why
	}
}

// noteFate records why a process that is gone has ended, unless the node ended it.
func (p *Pool) noteFate(in *instance) {
	mortal, ok := in.process.(runtime.Mortal)
	if !ok {
		return
	}
	fate := mortal.Fate()
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, starved := errors.AsType[ram.Kill](fate); starved {
		p.blameMemory(in, fate.Error())
	} else if in.Ready {
		p.retire(in, fate.Error())
	}
}

// ending counts the ready instances that will soon be replaced for their memory, with mu held.
func (p *Pool) ending() (count int) {
	for in := range p.instances {
		if in.Ready && p.source() != nil && in.growth.Ending(time.Since(p.born), p.grown(in), p.rules.Sizer.StartTime()) {
			count++
		}
	}
	return count
}

// grown goes by what an instance has asked the node for, unless its runtime knows better.
func (p *Pool) grown(in *instance) float64 {
	if grower, ok := in.process.(runtime.Grower); ok {
		return grower.Grown()
	}
	fn := &p.source().Function
	if in.PrivateBytes <= p.source().CopyBytes+fn.DirtyBudgetBytes {
		return 0
	}
	return float64(in.PrivateBytes) / (0.9 * float64(fn.MemoryLimitBytes))
}
