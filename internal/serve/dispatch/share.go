package dispatch

import (
	"context"
	"errors"
	"time"

	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/runtime/calls"
)

// ErrOverShare means that the node is overloaded, and that the client has had its
// share of the instances. The function has not seen the request.
var ErrOverShare = errors.New("the client has had its share")

// ProspectFor is Outlook for a client's request.
func (p *Pool) ProspectFor(ctx context.Context, client fair.Client) route.Prospect {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.makeWayFor(client)
	_, rank := calls.TermsOf(ctx)
	return p.rules.Prospect(client, rank, forStart(ctx))
}

// QuoteFor is the wait that the next request of the same rank would find.
func (p *Pool) QuoteFor(ctx context.Context) time.Duration {
	_, rank := calls.TermsOf(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rules.QuoteFor(rank)
}

// SetStartable takes route.Table.Startable.
func (p *Pool) SetStartable(instances int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.Startable = instances
}

// acquireFor is acquire within the client's share. Unless it fails, the caller must
// tell shares when the request leaves.
func (p *Pool) acquireFor(
	ctx context.Context, client fair.Client, bond *route.Bond, startBy time.Time,
) (_ *instance, _ *fair.Request, err error) {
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
		}
		p.rules.Abandon(r, err == ErrBusy && p.rules.Honours(bond))
	}()
	if in, err = p.acquire(ctx, bond, startBy); err != nil {
		return nil, nil, err
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	if err = p.awaitTurn(ctx, in, startBy); err != nil {
		return nil, nil, err
	}
	started = p.rules.Start(r, &in.Instance)
	if !started {
		return nil, nil, ErrOverShare
	}
	in.slow = in.slow || r.Long
	return in, r, nil
}

// join returns no request if the client's are held, or if it has had its share.
func (p *Pool) join(client fair.Client) (_ *fair.Request, held bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rules.Join(client)
}

// hold returns ErrRecheck once the client's requests are no longer held.
func (p *Pool) hold(ctx context.Context, client fair.Client, startBy time.Time) error {
	began := time.Now()
	for held := true; held; held = p.holds(client) {
		switch time.Sleep(instances.HoldStep(time.Since(began), time.Until(startBy))); {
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
	return p.rules.Holds(client)
}

// forStart reports whether a request is a call from an instance that is starting. Like a sample, that is no client's.
func forStart(ctx context.Context) bool {
	terms, _ := calls.TermsOf(ctx)
	return terms.Starting
}
