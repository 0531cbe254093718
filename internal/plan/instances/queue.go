package instances

import (
	"container/list"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/route"
)

// maxQueue bounds the queue whatever the estimates say.
const maxQueue = 4096

// lookAgain is how often a pool is sized while it has a queue. Behind slow requests nothing else happens that would do it.
const lookAgain = 10 * time.Millisecond

// unevenLingers is how long a pool expects further requests that pass others or are slow, once it has had one.
const unevenLingers = 5 * time.Second

// A Waiter is a request's place in the queue, which is in the order of Rank, and first come, first served within one.
type Waiter struct {
	Request Request
	Rank    chain.Rank
	Bond    *route.Bond // nil if any instance will do
	only    *Instance   // that Bond names
	since   time.Duration
	place   *list.Element // nil unless it is in the queue
}

// A Request is the host's side of a Waiter.
type Request interface {
	// Grant gives it a lane of the instance, or with nil sends it back to be routed again. It must not call the pool.
	Grant(*Instance)
}

// Queued counts the requests that wait, in the queue or at a busy instance.
func (p *Pool) Queued() int { return p.queue.Len() + p.lined }

// Waiting counts those in the queue.
func (p *Pool) Waiting() int { return p.queue.Len() }

// Waiters yields those in the queue, which must not change meanwhile.
func (p *Pool) Waiters(yield func(*Waiter) bool) {
	for e := p.queue.Front(); e != nil; e = e.Next() {
		if !yield(e.Value.(*Waiter)) {
			return
		}
	}
}

// Enqueue is for a request to which TakeIdle gave nothing. It reports false if the queue is full.
// The last in a full queue is sent to be routed again for one that outranks it.
func (p *Pool) Enqueue(w *Waiter) bool {
	if p.queue.Len() >= maxQueue {
		last := p.queue.Back()
		if !w.Rank.Before(last.Value.(*Waiter).Rank) {
			return false
		}
		p.queue.MoveToFront(last)
		p.grant(nil)
	}
	w.since = p.host.Now()
	ahead, passed := p.placeFor(w.Rank)
	if passed > 0 {
		p.unevenUntil = w.since + unevenLingers
	}
	if ahead != nil {
		w.place = p.queue.InsertAfter(w, ahead)
	} else {
		w.place = p.queue.PushFront(w)
	}
	p.countBond(w, 1)
	p.Reconcile()
	return true
}

// placeFor returns the last request that a new one would wait behind, or nil, and how many it would pass.
func (p *Pool) placeFor(rank chain.Rank) (ahead *list.Element, passed int) {
	for ahead = p.queue.Back(); ahead != nil && rank.Before(ahead.Value.(*Waiter).Rank); ahead = ahead.Prev() {
		passed++
	}
	return ahead, passed
}

// Dequeue takes a request out of the queue, and reports whether it was still there.
func (p *Pool) Dequeue(w *Waiter) bool {
	if w.place == nil {
		return false
	}
	p.queue.Remove(w.place)
	w.place = nil
	p.countBond(w, -1)
	return true
}

func (p *Pool) grant(in *Instance) {
	w := p.queue.Front().Value.(*Waiter)
	p.Dequeue(w)
	w.Request.Grant(in)
}

// SendBack has every request in the queue routed again.
func (p *Pool) SendBack() {
	for p.queue.Len() > 0 {
		p.grant(nil)
	}
}

// Parked reports whether requests wait here with no instance to count on.
func (p *Pool) Parked() bool { return p.queue.Len() > 0 && p.State().Parked() }

// Recheck sends parked requests back to be routed again.
func (p *Pool) Recheck() {
	if p.Parked() {
		p.SendBack()
	}
}

// Reroute sends up to that many requests back to be routed again, if they wait behind slow ones. The oldest go first.
func (p *Pool) Reroute(most int) {
	if p.queue.Len() > 0 && p.ready > 0 && p.Sizer.Standing(p.State()) {
		for e := p.queue.Front(); e != nil && most > 0; {
			w := e.Value.(*Waiter)
			if e = e.Next(); w.only == nil {
				p.Dequeue(w)
				w.Request.Grant(nil)
				most--
			}
		}
	}
}

// Release frees one of an instance's lanes.
func (p *Pool) Release(in *Instance) {
	in.Busy--
	if in.Busy >= in.Lanes {
		p.lined--
	}
	p.Offer(in)
}

// Offer finds work for an instance's free lanes.
func (p *Pool) Offer(in *Instance) {
	if in.Retired == "" && in.workers == WorkerFree {
		p.grantClaims(in)
		for in.Busy < in.Lanes && p.queue.Len() > 0 && p.mayKeepAll() && !p.split() && p.window() == 0 && p.bonds == 0 {
			in.Busy++
			p.grant(in)
		}
		for in.Busy >= in.Lanes && p.mayLineUp(in) {
			in.Busy++
			p.lined++
			p.grant(in)
		}
		if in.Busy >= in.Lanes {
			return
		}
		if !slices.Contains(p.idle, in) {
			p.idle = append(p.idle, in)
		}
	}
	in.Process.StopIfDone()
	p.Reconcile()
}

// mayLineUp says whether a busy instance is to be given a further request now.
func (p *Pool) mayLineUp(in *Instance) bool {
	return p.queue.Len() > 0 && len(in.claims) == 0 && in.Process.TakesNext() &&
		in.Busy-in.Lanes < p.followers() && p.mayKeepAll() && !p.Mixed() && p.window() == 0 && p.bonds == 0
}

// followers is how many requests may wait at each instance. Nothing passes those, and they have already been
// found to be within their clients' shares. So it is one at most while ranks are mixed, or some requests are slow.
func (p *Pool) followers() int {
	followers := p.Sizer.Followers(p.ready, p.Queued())
	if followers <= 1 {
		return followers
	}
	now := p.host.Now()
	if len(p.running) > 0 && now > p.running[0].since+pool.SlowRequest {
		p.unevenUntil = now + unevenLingers
	}
	if now < p.unevenUntil {
		return 1
	}
	return followers
}

func (p *Pool) setAlarm() {
	if !p.alarmed && p.queue.Len() > 0 && p.ready > 0 && !p.host.Closed() {
		p.alarmed = true
		p.host.SetAlarm(lookAgain)
	}
}

// Alarm follows Host.SetAlarm. It reports whether the planner should hear from the node.
func (p *Pool) Alarm() (pressing bool) {
	p.alarmed = false
	p.Reconcile()
	return p.queue.Len() > 0
}
