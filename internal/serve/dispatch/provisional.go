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
		p.retryLater(time.Now(), true)
	}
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
