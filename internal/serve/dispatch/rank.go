package dispatch

import (
	"context"

	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/runtime/calls"
)

// The queue is in the order of chain.Rank, and first come, first served within a rank. These methods need mu.

func (p *Pool) insert(w *waiter) {
	for e := p.queue.Back(); e != nil; e = e.Prev() {
		if !w.rank.Before(e.Value.(*waiter).rank) {
			w.place = p.queue.InsertAfter(w, e)
			return
		}
	}
	w.place = p.queue.PushFront(w)
}

// behind counts the queued requests that a new one would go ahead of.
func (p *Pool) behind(rank chain.Rank) (count int) {
	for e := p.queue.Back(); e != nil && rank.Before(e.Value.(*waiter).rank); e = e.Prev() {
		count++
	}
	return count
}

// makeRoom reports whether a request may join the queue. If that is full, the last is sent to be routed again for one that outranks it.
func (p *Pool) makeRoom(rank chain.Rank) bool {
	if p.queue.Len() < maxQueue {
		return true
	}
	last := p.queue.Back()
	if !rank.Before(last.Value.(*waiter).rank) {
		return false
	}
	p.queue.MoveToFront(last)
	p.grant(nil)
	return true
}

// forStart reports whether a request is a call from an instance that is starting. Like a sample, that is no client's.
func forStart(ctx context.Context) bool {
	terms, _ := calls.TermsOf(ctx)
	return terms.Starting
}
