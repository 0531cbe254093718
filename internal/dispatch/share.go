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
func (p *Pool) acquireFor(ctx context.Context, client fair.Client, startBy time.Time) (_ *instance, _ *fair.Request, err error) {
	r, lanes, held := p.join(client)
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
	if started = p.shares.Start(time.Since(p.born), r, lanes); !started {
		return nil, nil, ErrOverShare
	}
	in.slow = in.slow || r.Long
	return in, r, nil
}

// join returns no request if the client's are held, or if it has had its share.
func (p *Pool) join(client fair.Client) (_ *fair.Request, lanes int, held bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if lanes = p.possibleLanes(); p.shares.Holds(time.Since(p.born), client, lanes) {
		return nil, lanes, true
	}
	return p.shares.Join(time.Since(p.born), client, lanes), lanes, false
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
