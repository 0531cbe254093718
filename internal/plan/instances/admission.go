package instances

import (
	"time"

	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/route"
)

// A request that is to run here goes through Join, TakeIdle or Enqueue, Start and Finish, and then its lane is Released.
// One that gets no further than Join, or that Start turns down, ends with Abandon.

// HoldStep is how soon a request that has been held for so long looks again. It is held for about as long as one
// request takes. The steps grow, or a flood that is held for its whole deadline would cost hundreds of wake-ups each.
func HoldStep(held, left time.Duration) time.Duration {
	return max(time.Millisecond, min(held/8, left))
}

// Outlook returns how long a request would wait here, and then run.
func (p *Pool) Outlook() (wait, service time.Duration) { return p.outlook(p.State()) }

func (p *Pool) outlook(state pool.State) (wait, service time.Duration) {
	if p.canaryAlone() {
		return pool.Never, p.Sizer.Duration()
	}
	return p.Sizer.Wait(state), p.Sizer.Duration()
}

// Prospect is what a client's request would find here. One that is exempt is admitted whatever the client's share.
func (p *Pool) Prospect(client fair.Client, rank chain.Rank, exempt bool) (o route.Prospect) {
	state := p.stateFor(rank)
	o.Wait, o.Service = p.outlook(state)
	o.Standing, o.Stranded, o.Grows = p.Sizer.Standing(state), p.Sizer.Stranded(state), p.Sizer.Grows(state)
	o.Doubt, o.Deadline, o.FullFor = p.Sizer.Doubt(state), p.Sizer.Deadline, p.fullFor(state, o.Wait)
	o.Overflowed = o.FullFor > 0 && p.spiltAt > p.calmAt
	o.AtLimit = p.ready >= state.Limit || state.Window > 0
	q := fair.Queue{Lanes: p.Sizer.Shareable(state, p.Startable)}
	if p.ready > 0 && o.Wait < pool.Never && !o.Grows {
		q.Wait = o.Wait
	}
	o.Admitted = exempt || p.shares.Admits(p.host.Now(), client, q)
	return o
}

// fullFor is route.Prospect.FullFor, for a request that would wait so long.
func (p *Pool) fullFor(state pool.State, wait time.Duration) time.Duration {
	now := p.host.Now()
	if wait == 0 || p.ready == 0 {
		p.calmAt = now
	}
	if p.starting > 0 || p.Sizer.Reach(state) > p.ready {
		return 0
	}
	return now - p.calmAt
}

// QuoteFor is the wait that a request of that rank would find here.
func (p *Pool) QuoteFor(rank chain.Rank) time.Duration {
	wait, _ := p.outlook(p.stateFor(rank))
	return wait
}

func (p *Pool) stateFor(rank chain.Rank) pool.State {
	_, passed := p.placeFor(rank)
	return p.State().Passing(passed)
}

// possibleLanes counts those of the starts that a queue would bring.
func (p *Pool) possibleLanes() int { return p.Sizer.Shareable(p.State(), p.Startable) }

// Holds reports whether the client's requests must wait before they may Join.
func (p *Pool) Holds(client fair.Client) bool {
	return p.shares.Holds(p.host.Now(), client, p.possibleLanes())
}

// Join returns no request if the client's are held, or if it has had its share.
func (p *Pool) Join(client fair.Client) (_ *fair.Request, held bool) {
	now, lanes := p.host.Now(), p.possibleLanes()
	if p.shares.Holds(now, client, lanes) {
		return nil, true
	}
	return p.shares.Join(now, client, lanes), false
}

// Start reports whether a request may use the lane that it was given.
func (p *Pool) Start(r *fair.Request, in *Instance) bool {
	now := p.host.Now()
	if !p.shares.Start(now, r, p.possibleLanes()) {
		return false
	}
	p.running = append(p.running, running{r, in, now, in.Busy - 1})
	return true
}

// Abandon ends a request that has not run. busy says that no lane came free for it in time.
func (p *Pool) Abandon(r *fair.Request, busy bool) {
	if busy && p.ready > 0 {
		p.spiltAt = p.host.Now()
		p.Overloaded()
	}
	p.shares.Leave(p.host.Now(), r, 0)
}

// Overloaded says that the node could not serve a request in time.
func (p *Pool) Overloaded() { p.shares.Overloaded(p.host.Now()) }
