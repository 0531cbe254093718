package dispatch

import (
	"context"
	"errors"
	"time"

	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/runtime/calls"
)

// ErrOverShare means that the node is overloaded, and that the client has had its
// share of the instances. The function has not seen the request.
var ErrOverShare = errors.New("the client has had its share")

// A Prospect is what a client's request would find here.
type Prospect struct {
	Wait, Service, Doubt      time.Duration
	Standing, Stranded, Grows bool // as in route.Question
	Admitted                  bool // it may join the queue
}

// ProspectFor is Outlook for a client's request.
func (p *Pool) ProspectFor(ctx context.Context, client fair.Client) (o Prospect) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.makeWayFor(client)
	_, rank := calls.TermsOf(ctx)
	state := p.state().Passing(p.behind(rank))
	o.Wait, o.Service = p.outlook(state)
	o.Standing, o.Stranded, o.Grows = p.sizer.Standing(state), p.sizer.Stranded(state), p.sizer.Grows(state)
	o.Doubt = p.sizer.Doubt(state)
	q := fair.Queue{Lanes: p.sizer.Shareable(state, p.startable)}
	if p.ready > 0 && o.Wait < pool.Never && !o.Grows {
		q.Wait = o.Wait
	}
	o.Admitted = forStart(ctx) || p.shares.Admits(time.Since(p.born), client, q)
	return o
}

// possibleLanes counts those of the starts that a queue would bring, with mu held.
func (p *Pool) possibleLanes() int { return p.sizer.Shareable(p.state(), p.startable) }

// SetStartable takes route.Table.Startable.
func (p *Pool) SetStartable(instances int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.startable = instances
}

// lanes is how many requests an instance takes at once, with mu held.
func (p *Pool) lanes() int {
	switch {
	case len(p.instances) > 0:
		return p.instances[len(p.instances)-1].lanes
	case p.source != nil:
		return p.source.Function.Lanes()
	}
	return 1
}

// acquireFor is acquire within the client's share. Unless it fails, the caller must
// tell shares when the request leaves.
func (p *Pool) acquireFor(ctx context.Context, client fair.Client, startBy time.Time) (_ *instance, _ *fair.Request, err error) {
	r, held := p.join(client)
	if held {
		return nil, nil, p.hold(ctx, client, startBy)
	} else if r == nil {
		return nil, nil, ErrOverShare
	}
	var in *instance
	started := false
	defer func() { // also after a panic
		if started {
			return
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		if in != nil {
			p.release(in)
		} else if err == ErrBusy && p.ready > 0 {
			p.shares.Overloaded(time.Since(p.born))
		}
		p.shares.Leave(time.Since(p.born), r, 0)
	}()
	if in, err = p.acquire(ctx, startBy); err != nil {
		return nil, nil, err
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	if started = p.shares.Start(time.Since(p.born), r, p.possibleLanes()); !started {
		return nil, nil, ErrOverShare
	}
	in.slow = in.slow || r.Long
	p.running = append(p.running, running{r, in, time.Now(), in.busy - 1})
	return in, r, nil
}

// join returns no request if the client's are held, or if it has had its share.
func (p *Pool) join(client fair.Client) (_ *fair.Request, held bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	lanes := p.possibleLanes()
	if p.shares.Holds(time.Since(p.born), client, lanes) {
		return nil, true
	}
	return p.shares.Join(time.Since(p.born), client, lanes), false
}

// holdStep is how often a held request looks again. It is held for about as long as one request takes.
const holdStep = time.Millisecond

// hold returns ErrRecheck once the client's requests are no longer held.
func (p *Pool) hold(ctx context.Context, client fair.Client, startBy time.Time) error {
	for held := true; held; held = p.holds(client) {
		switch time.Sleep(holdStep); {
		case ctx.Err() != nil:
			return ErrHungUp
		case time.Now().After(startBy):
			return ErrBusy
		}
	}
	return ErrRecheck
}

func (p *Pool) holds(client fair.Client) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.shares.Holds(time.Since(p.born), client, p.possibleLanes())
}
