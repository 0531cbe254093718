package dispatch

import (
	"context"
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
		p.retryLater(time.Now(), true)
	}
}

// SetGateway takes the way to any of the function's instances in the fleet. ask returns nil if none answers.
func (p *Pool) SetGateway(ask func(ctx context.Context, request []byte) []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.gateway = ask
}

// askRunning implements runtime.CloneSpec.AskRunning.
func (p *Pool) askRunning(ctx context.Context, request []byte) (response []byte, anyRuns bool) {
	p.mu.Lock()
	ask, none := p.gateway, p.rules.Ready()+p.rules.Fleet.Running() == 0
	p.mu.Unlock()
	if ask == nil || none {
		return nil, false
	}
	return ask(ctx, request), true
}

// retryLater needs mu. The tries end after a whole pause with no provisional replica, since there may be none between one and its successor.
func (p *Pool) retryLater(began time.Time, hadAny bool) {
	pause := p.rules.RetryPause(time.Since(began))
	time.AfterFunc(pause+rand.N(pause/2), func() { // so that nodes take turns
		p.mu.Lock()
		defer p.mu.Unlock()
		hasAny := p.rules.HasProvisional()
		if p.retrying = hadAny || hasAny; p.retrying {
			p.retryLater(began, hasAny)
		}
		if hasAny {
			p.rules.Retry()
			p.node.Changed(p.function)
		}
	})
}
