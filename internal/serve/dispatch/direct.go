package dispatch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// After these a direct request has not run.
var (
	ErrNoInstance = errors.New("no such instance is in service")
	ErrNoPlace    = errors.New("the node has no quota or room free for another instance")
	ErrNoStart    = errors.New("the instance failed to start")
)

// A claimant hears whether it has got its lane.
type claimant chan bool

func (c claimant) Grant(in *instances.Instance) {
	if in != nil {
		instanceOf(in).beginDirect()
	}
	c <- in != nil
}

// directPatience is how long a direct request may keep clients' requests waiting, before the pool does without its instance.
const directPatience = 25 * time.Millisecond

// beginDirect needs mu. The sizer knows nothing of a direct request, and would go on expecting an instance's only lane to come free.
func (in *instance) beginDirect() {
	in.slow = true
	if in.Lanes > 1 {
		return
	}
	var watch *time.Timer
	watch = time.AfterFunc(directPatience, func() {
		p := in.pool
		p.mu.Lock()
		defer p.mu.Unlock()
		switch {
		case in.directWatch != watch:
		case p.rules.Waiting() == 0:
			watch.Reset(directPatience)
		default:
			p.rules.DoWithout(&in.Instance)
			p.node.Changed(p.function)
		}
	})
	in.directWatch = watch
}

// claim waits for a lane of one instance. The caller must release it.
func (p *Pool) claim(ctx context.Context, in *instance) error {
	w := make(claimant, 1)
	p.mu.Lock()
	p.rules.Claim(&in.Instance, w)
	p.mu.Unlock()
	defer context.AfterFunc(ctx, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.rules.Unclaim(&in.Instance, w) {
			w.Grant(nil)
		}
	})()
	switch {
	case <-w:
		return nil
	case ctx.Err() != nil:
		return ErrBusy
	}
	return ErrNoInstance
}

func (p *Pool) inService(match func(*instance) bool) (found []*instance) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for in := range p.instances {
		if in.InService() && match(in) {
			found = append(found, in)
		}
	}
	return found
}

// endDirect frees the lane of a direct request.
func (p *Pool) endDirect(in *instance, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.judge(in, err)
	if in.directWatch != nil {
		in.directWatch = nil
		p.heardFrom(in)
	}
	p.releaseWhenOver(in, err)
}

// AskInstance sends a whole request to one instance, if that has a lane free within wait.
func (p *Pool) AskInstance(ctx context.Context, id string, request []byte, wait time.Duration) (answer Answer, err error) {
	found := p.inService(func(in *instance) bool { return in.ID == id })
	if len(found) == 0 {
		return answer, ErrNoInstance
	}
	waiting, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if err := p.claim(waiting, found[0]); err != nil {
		return answer, err
	}
	defer func() { p.endDirect(found[0], err) }()
	return found[0].ask(ctx, request)
}

func (in *instance) ask(ctx context.Context, request []byte) (Answer, error) {
	response, err := in.process.Invoke(ctx, nil, request)
	return Answer{Instance: in.ID, Snapshot: in.Snapshot, Response: response}, err
}

// AskNew starts an instance that no client can reach, sends it a whole request, and stops it.
// The instance counts against the quota and the room like any other. The image must be in memory.
func (p *Pool) AskNew(ctx context.Context, source Source, request []byte) (Answer, error) {
	in := p.startAside(source)
	if in == nil {
		return Answer{}, ErrNoPlace
	}
	keepStarting := context.AfterFunc(ctx, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		in.Abandon()
	})
	err := <-in.aside
	keepStarting()
	if err != nil {
		return Answer{}, fmt.Errorf("%w: %v", ErrNoStart, err)
	}
	defer in.process.Stop()
	return in.ask(ctx, request)
}

func (p *Pool) startAside(source Source) *instance {
	in := p.newInstance(source)
	in.Mode, in.Parent, in.Started = event.ModeLocal, p.node.Name, time.Now()
	if source.Cold {
		in.Mode, in.Parent = event.ModeCold, ""
	}
	in.aside = make(chan error, 1)
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.rules.AddAside(&in.Instance) {
		return nil
	}
	p.log(in, event.Event{Kind: event.InstanceStarted, Mode: in.Mode, Parent: in.Parent})
	p.launch(in, source.Function, false)
	p.node.Changed(p.function)
	return in
}
