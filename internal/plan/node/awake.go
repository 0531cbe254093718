package node

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/standby"
)

// A node's work must not grow with the functions that are idle. So it looks only at those that are awake. A function
// wakes when something is known to have changed, and sleeps again once an observation finds it at rest.
// What changes unannounced, as the time of day and the node's free room do, is seen by waking the sleepers in turn.
const (
	// It takes shortestRound to wake them all, or turnTakes for each if that is longer.
	shortestRound, turnTakes = time.Second, 2 * time.Millisecond
	// requestsLinger outlasts the gaps between requests after which the gateway does not announce the next.
	requestsLinger = time.Second
)

// visits says which functions the node looks at.
type visits struct {
	awake   []*Function // by name
	next    int         // in Node.functions: the next whose turn it is
	wokenAt time.Duration
}

// activity is a function's part in that.
type activity struct {
	awake       bool
	requests    uint64
	activeUntil time.Duration
}

// Touch says that a function's requests, instances or rights have changed.
func (n *Node) Touch(function string) {
	if f := n.byName[function]; f != nil {
		f.touch()
	}
}

// TouchSnapshot says that the depot's copies of a snapshot have changed.
func (n *Node) TouchSnapshot(snapshot string) {
	for _, f := range n.bySnapshot[snapshot] {
		f.touch()
	}
}

// TouchAll is for a change that may concern any function.
func (n *Node) TouchAll() {
	for _, f := range n.functions {
		f.touch()
	}
}

func (f *Function) touch() {
	if !f.awake {
		f.awake, f.node.awake = true, insertByName(f.node.awake, f)
	}
}

// wakeInTurn wakes the sleepers whose turn has come since the last observation.
func (n *Node) wakeInTurn() {
	roundTakes := max(shortestRound, time.Duration(len(n.functions))*turnTakes)
	elapsed := min(n.now-n.wokenAt, roundTakes)
	count := 1 + int(time.Duration(len(n.functions))*elapsed/roundTakes)
	n.wokenAt = n.now
	for goal := min(len(n.awake)+count, len(n.functions)); len(n.awake) < goal; n.next++ {
		n.next %= len(n.functions)
		n.functions[n.next].touch()
	}
}

// letRest ends an observation, and returns the functions that it covered.
func (n *Node) letRest() (visited []*Function) {
	visited = slices.Clone(n.awake)
	for _, f := range visited {
		f.awake = f.active()
	}
	n.awake = slices.DeleteFunc(n.awake, func(f *Function) bool { return !f.awake })
	return visited
}

// active reports whether the function's state may go on changing with nobody to announce it.
func (f *Function) active() bool {
	s := &f.status
	if requests := s.Entered + s.FromOtherSites; requests != f.requests {
		f.requests, f.activeUntil = requests, f.node.now+requestsLinger
	}
	switch {
	case s.Live != s.Ready || s.Spares+s.Leaving > 0 || len(f.retired) > 0:
		return true
	case !f.Deployed():
		return s.Rights+s.Live > 0
	}
	hasRequests := f.node.now < f.activeUntil || s.Open > 0
	copying := f.main.arriving() || f.canary.arriving() || f.disk == standby.Filling
	return hasRequests || copying || s.Failure != "" || !f.main.fit.Known
}
