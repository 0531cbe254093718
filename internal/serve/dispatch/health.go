package dispatch

import (
	"errors"
	"net/http"
	"time"

	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// This file tells the rules how instances fare. All but examine run with mu held.

// examineEvery is the pause between two questions to an instance that fails.
const examineEvery = time.Second

// A chart is what the pool keeps of an instance's health.
type chart struct {
	examining bool
	logged    instances.Ailment
}

func (p *Pool) noteAnswer(in *instance, status int, took time.Duration) {
	switch {
	case status >= http.StatusInternalServerError:
		p.noteFailure(in)
	case status != http.StatusTooManyRequests:
		p.rules.Succeeded(&in.Instance, took)
		p.logHealth(in)
	}
}

// noteError takes one that costs only its request.
func (p *Pool) noteError(in *instance, err error) {
	switch {
	case errors.Is(err, runtime.ErrCancelled):
		p.rules.TimedOut(&in.Instance, errors.Is(err, runtime.ErrLeftRunning))
		p.logHealth(in)
	case errors.Is(err, runtime.ErrBadResponse):
		p.noteFailure(in)
	}
}

func (p *Pool) noteFailure(in *instance) {
	if patient, ok := in.process.(runtime.Patient); ok && p.rules.Failed(&in.Instance) && !in.examining {
		in.examining = true
		go p.examine(in, patient)
	}
}

// examine asks an instance whether it is ready, until it no longer denies it.
func (p *Pool) examine(in *instance, patient runtime.Patient) {
	for again := true; again; {
		fails := patient.FailsReady(time.Now().Add(in.limits.timeout))
		p.mu.Lock()
		if again = in.Ready; again {
			p.rules.Examined(&in.Instance, fails)
			p.logHealth(in)
		}
		p.mu.Unlock()
		again = poll.Sleep(p.ctx, examineEvery) && again && fails
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	in.examining = false
}

func (p *Pool) notePermits(in *instance) {
	if patient, ok := in.process.(runtime.Patient); ok && in.Ready {
		p.rules.AwaitsPermit(&in.Instance, patient.AwaitsPermit())
		p.logHealth(in)
	}
}

// logHealth says nothing of a recovery, nor of the same ailment again, so that one which comes and goes cannot fill the log.
func (p *Pool) logHealth(in *instance) {
	if ailment := in.Ailment(); ailment != "" && ailment != in.logged {
		in.logged = ailment
		p.log(in, event.Event{Kind: event.InstanceAiling, Reason: string(ailment)})
		p.node.Changed(p.function)
	}
}
