package dispatch

import (
	"math/rand/v2"
	"time"

	"github.com/forktree/forktree/internal/telemetry/event"
)

// judged implements runtime.CloneSpec.Judged.
func (p *Pool) judged(in *instance, lacks string) {
	if lacks != "" {
		p.log(in, event.Event{Kind: event.Provisional, Reason: lacks})
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.Judge(&in.Instance, lacks != "")
	if lacks != "" && !p.retrying {
		p.retrying = true
		go p.retryProvisional()
	}
}

// retryProvisional ends after a whole pause with no provisional replica, since there may be none between one and its successor.
func (p *Pool) retryProvisional() {
	began := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	for had := true; p.ctx.Err() == nil && (had || p.rules.HasProvisional()); {
		pause := p.rules.RetryPause(time.Since(began))
		p.mu.Unlock()
		select {
		case <-time.After(pause + rand.N(pause/2)): // so that nodes take turns
		case <-p.ctx.Done():
		}
		p.mu.Lock()
		had = p.rules.HasProvisional()
		p.rules.Retry()
		p.node.Changed(p.function)
	}
	p.retrying = false
}
