package dispatch

import (
	"context"
	"errors"
	"time"

	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/pool"
)

// ErrOverShare means that the node is overloaded, and that the client has had its
// share of the instances. The function has not seen the request.
var ErrOverShare = errors.New("the client has had its share")

// OutlookFor is Outlook for a client's request, and also says whether that may join the queue.
func (p *Pool) OutlookFor(client fair.Client) (wait, service time.Duration, admitted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	wait, service = p.outlook()
	q := fair.Queue{Lanes: p.possibleLanes()}
	if p.ready > 0 && wait < pool.Never {
		q.Wait = wait
	}
	return wait, service, p.shares.Admits(time.Since(p.born), client, q)
}

// possibleLanes counts those of the forks that a queue would bring, with mu held.
func (p *Pool) possibleLanes() int { return p.sizer.Capacity(p.state()) * p.lanes() }

// lanes is how many requests an instance takes at once, with mu held.
func (p *Pool) lanes() int {
	if len(p.instances) == 0 {
		return 1
	}
	return p.instances[len(p.instances)-1].lanes
}

// acquireFor is acquire within the client's share. Unless it fails, the caller must
// tell shares when the request leaves.
func (p *Pool) acquireFor(ctx context.Context, client fair.Client, startBy time.Time) (*instance, *fair.Request, error) {
	p.mu.Lock()
	lanes := p.possibleLanes()
	if p.shares.Holds(time.Since(p.born), client, lanes) {
		p.mu.Unlock()
		return nil, nil, p.hold(ctx, client, startBy)
	}
	r := p.shares.Join(time.Since(p.born), client, lanes)
	p.mu.Unlock()
	if r == nil {
		return nil, nil, ErrOverShare
	}
	in, err := p.acquire(ctx, startBy)

	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Since(p.born)
	switch {
	case err == nil && p.shares.Start(now, r, lanes):
		in.slow = in.slow || r.Long
		return in, r, nil
	case err == nil:
		p.release(in)
		err = ErrOverShare
	case err == ErrBusy && p.ready > 0:
		p.shares.Overloaded(now)
	}
	p.shares.Leave(now, r, 0)
	return nil, nil, err
}

// holdStep is how often a held request looks again. It is held for about as long as one request takes.
const holdStep = time.Millisecond

// hold returns ErrRecheck once the client's requests are no longer held.
func (p *Pool) hold(ctx context.Context, client fair.Client, startBy time.Time) error {
	for held := true; held; {
		switch time.Sleep(holdStep); {
		case ctx.Err() != nil:
			return ErrHungUp
		case time.Now().After(startBy):
			return ErrBusy
		}
		p.mu.Lock()
		held = p.shares.Holds(time.Since(p.born), client, p.possibleLanes())
		p.mu.Unlock()
	}
	return ErrRecheck
}
