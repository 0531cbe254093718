package room

import (
	"maps"
	"slices"
	"time"
)

const (
	// Whoever has had no word from above for so long calls numbers itself, as under a planner of a release without rooms.
	// A count from below that is so old has been passed on by another.
	silence = 2 * time.Second
	// A message names at most mostMoves buyers who have moved, and a State mostCopied whose badges were copied.
	mostMoves, mostCopied = 8, 32
)

// A Tally counts what has happened at some doors, from any fixed moment.
type Tally struct {
	Drawn int64 `cbor:",omitempty"` // numbers
	Polls int64 `cbor:",omitempty"` // by places that have yet to be called
	// Those who tried to get in, and of each the ones with a place.
	Admitted, Returned, TurnedAway, Bounced int64 `cbor:",omitempty"`
	Served                                  int64 `cbor:",omitempty"` // requests of buyers who are in
	// Calls to the function's callees, and those of them that were refused or had a long wait.
	Calls, SlowCalls int64 `cbor:",omitempty"`
	Moves            int64 `cbor:",omitempty"` // of badges, to new addresses
}

func (t Tally) plus(u Tally, sign int64) Tally {
	return Tally{
		t.Drawn + sign*u.Drawn, t.Polls + sign*u.Polls, t.Admitted + sign*u.Admitted, t.Returned + sign*u.Returned,
		t.TurnedAway + sign*u.TurnedAway, t.Bounced + sign*u.Bounced, t.Served + sign*u.Served,
		t.Calls + sign*u.Calls, t.SlowCalls + sign*u.SlowCalls, t.Moves + sign*u.Moves,
	}
}

func (t Tally) negative() bool {
	return min(t.Drawn, t.Polls, t.Admitted, t.Returned, t.TurnedAway, t.Bounced, t.Served, t.Calls, t.SlowCalls, t.Moves) < 0
}

// A Word is what one of the planners' messages says of one room. Its size does not depend on the number of buyers or of nodes.
type Word struct {
	Function string
	State    State
	// The rest only goes up.
	Tally         Tally `cbor:",omitzero"`
	Active, Nodes int   `cbor:",omitempty"`
	// Unheard are those of Tally.Drawn since the sender's last word from above. A receiver that is new to it counts them.
	Unheard int64    `cbor:",omitempty"`
	Moved   []uint64 `cbor:",omitempty"` // the last of Tally.Moves
}

// A Link is one of the four ways that planners' messages go.
type Link uint8

const (
	NodeToPlanner Link = iota
	PlannerToLead
	LeadToPlanner
	PlannerToNode
)

// A node sums the counts of up to three levels: its own, its site's as a planner, and the fleet's as the lead.
const ofNode, ofSite, ofFleet, levels = 0, 1, 2, 3

type level struct {
	sum, told Tally
	moved     []uint64 // replaced, never changed
	toldAt    time.Duration
	orderedAt time.Duration // of the last word from above, or of the room's beginning
	counted   int64         // of the numbers that were drawn, by then or by this node itself
	offered   int64         // of those, the ones told since a first word
	ordered   bool
	below     map[string]*child
}

type child struct {
	tally         Tally
	active, nodes int
	heardAt       time.Duration
}

func (r *Room) own() *Tally { return &r.levels[ofNode].sum }

func (l *level) noteMove(buyer uint64) {
	l.sum.Moves++
	l.moved = append(slices.Clone(l.moved[max(0, len(l.moved)+1-mostMoves):]), buyer)
}

// CountCalls adds calls that were made on this node to the function's callees, and to theirs.
func (r *Room) CountCalls(all, slow int64) {
	r.own().Calls += all
	r.own().SlowCalls += slow
}

// Tell returns the word for a message. Nobody may change it.
func (r *Room) Tell(now time.Duration, link Link) Word {
	if link == PlannerToNode {
		return Word{State: r.state}
	}
	l := &r.levels[link]
	var w Word
	// The lead tells all its planners at once.
	if over := now - l.toldAt; link != LeadToPlanner || over >= 20*time.Millisecond {
		w.Active, w.Nodes = r.census(now, l)
		news := l.sum.plus(l.told, -1)
		l.told, l.toldAt, over = l.sum, now, min(over, time.Second)
		if link == NodeToPlanner {
			r.learnShare(news, over)
		}
		if link == LeadToPlanner || now > l.orderedAt+silence {
			r.steer(now, over, news, w.Active, w.Nodes)
			l.counted = l.sum.Drawn
			r.judgeMoves(now, lastOf(l.moved, news.Moves))
		}
	}
	if link == LeadToPlanner {
		return Word{State: r.state}
	}
	if l.ordered {
		l.offered = l.sum.Drawn
	}
	w.State, w.Tally, w.Moved, w.Unheard = r.state, l.sum, l.moved, l.sum.Drawn-l.counted
	return w
}

func lastOf(moved []uint64, n int64) []uint64 { return moved[max(0, int64(len(moved))-n):] }

// census counts the passes and the nodes of a level. The passes that a silent node had counted end one by one.
func (r *Room) census(now time.Duration, l *level) (active, nodes int) {
	if l == &r.levels[ofNode] {
		return r.door.passes.live(r.epoch + now), 1
	}
	maps.DeleteFunc(l.below, func(_ string, c *child) bool { return now > c.heardAt+silence+r.rules.Idle })
	heard, silent := 0, 0.0
	for _, c := range l.below {
		if age := now - c.heardAt - silence; age <= 0 {
			heard, nodes = heard+c.active, nodes+c.nodes
		} else {
			silent += float64(c.active) * (1 - age.Seconds()/r.rules.Idle.Seconds())
		}
	}
	if nodes >= r.rules.Nodes { // their nodes report by way of others
		silent = 0
	}
	return heard + int(silent), nodes
}

// Hear takes the word of a message from a node.
func (r *Room) Hear(now time.Duration, from string, link Link, w *Word) {
	s := &r.state
	fromAbove := link == LeadToPlanner || link == PlannerToNode
	if w.State.Seen > s.Seen || fromAbove && w.State.Seen == s.Seen {
		mark := w.State.merged(s.Mark)
		*s = w.State
		s.Mark = mark
	}
	s.Issued = max(s.Issued, w.State.Issued)
	switch link {
	case LeadToPlanner:
		r.levels[ofSite].noteOrder(now)
	case PlannerToNode:
		r.levels[ofNode].noteOrder(now)
	case NodeToPlanner:
		r.levels[ofSite].gather(now, from, w)
	case PlannerToLead:
		r.levels[ofFleet].gather(now, from, w)
	}
}

func (l *level) noteOrder(now time.Duration) {
	// The first word may come from a planner that has only now heard of the function, and dropped what it was told before.
	l.orderedAt, l.counted, l.ordered = now, max(l.counted, l.offered), true
}

// merged is m, with every number that the other account knows to have been drawn.
func (m Mark) merged(other Mark) Mark {
	m.Issued = max(m.Issued, other.Issued)
	return m
}

func (l *level) gather(now time.Duration, from string, w *Word) {
	c := l.below[from]
	if c == nil {
		if l.below == nil {
			l.below = map[string]*child{}
		}
		c = &child{heardAt: now - 2*silence}
		l.below[from] = c
	}
	// A node that has restarted counts from 0 again.
	if news := w.Tally.plus(c.tally, -1); now <= c.heardAt+silence && !news.negative() {
		for _, buyer := range lastOf(w.Moved, news.Moves) {
			l.noteMove(buyer)
		}
		news.Moves = 0
		l.sum = l.sum.plus(news, 1)
	} else {
		l.sum.Drawn += w.Unheard
	}
	*c = child{w.Tally, w.Active, w.Nodes, now}
}

// judgeMoves finds the badges that have been shown at more addresses than one buyer has, at whatever nodes.
func (r *Room) judgeMoves(now time.Duration, moved []uint64) {
	for _, buyer := range moved {
		if copied := r.state.Copied; !within(&r.helm.moves, now, buyer, moveInterval, moveBurst) && !slices.Contains(copied, buyer) {
			r.state.Copied = append(slices.Clone(copied[max(0, len(copied)+1-mostCopied):]), buyer)
		}
	}
}
