package takeover

import "time"

// When releases come faster than a node can copy them, a node that always turned to the newest
// would never have one. So it finishes the copy in hand, serves that as an interim revision, and
// then takes the newest. journal/bugs/bug-j161-slow-releases-refuse-buyers.md has the measurements.

const (
	// mayWaste is how much copying a node throws away for newer releases before it counts as outpaced.
	// On fast links no copy lasts that long, so they go straight to the newest.
	mayWaste = 2 * time.Second
	// calmAfter is the time without a release after which an up-to-date node forgets that waste.
	calmAfter = 20 * time.Second
	// judgeAfter is how long a copy runs before its rate says when it will end.
	judgeAfter = 2 * time.Second
)

// An Image is what a node has of one revision. The zero value is nothing.
type Image struct {
	Arriving bool    // from other nodes, and not as a standby copy
	Arrived  float64 // the share of it, while it is Arriving
	Whole    bool
	Local    bool // it is in memory, in any state, or on the node's disk
}

// A transfer is an image on its way. The zero value is none.
type transfer[ID comparable] struct {
	id      ID
	began   time.Duration
	arrived float64
}

// endsBy reports whether the copy will be whole in time, at its rate so far. It errs towards yes early on,
// since a copy takes a moment to get going, and one that is given up is lost for good.
func (c transfer[ID]) endsBy(now, deadline time.Duration) bool {
	going := c.began + judgeAfter
	return now <= going || (now-going).Seconds() < c.arrived*(deadline-going).Seconds()
}

// Replaced says that a release, refresh or renewal has taken the place of the main revision.
func (t *Tracker[ID]) Replaced(now time.Duration) {
	var none ID
	overtaken := t.newest
	t.newest, t.replacedAt = transfer[ID]{}, now
	if overtaken.id == none {
		return
	}
	t.wasted += now - overtaken.began
	if t.Outpaced() && !t.cramped {
		t.inHand = overtaken
		t.noteWithdrawn(now, overtaken.id)
	}
}

// StandIn follows Replaced if the node has the replaced revision's whole image. That becomes the interim one, so that
// a node which runs nothing at the moment is as ready for a spike as it was before the release.
func (t *Tracker[ID]) StandIn(replaced ID) { t.interim, t.calm = replaced, true }

// Redirected says that the traffic has changed in any other way, as by a rollback. No replaced
// revision may start after that, so the caller must withdraw the interim one unless it already runs.
func (t *Tracker[ID]) Redirected() {
	var none ID
	t.newest, t.inHand, t.interim = transfer[ID]{}, transfer[ID]{}, none
}

// Follow takes in what the node has now. Call it before the pool is given its source.
func (t *Tracker[ID]) Follow(now time.Duration, main ID, has func(ID) Image) {
	var none ID
	newest := has(main)
	if id := t.inHand.id; id != none {
		image := has(id)
		t.inHand.arrived = image.Arrived
		switch {
		case newest.Local: // the pool may start that at any moment, and must not go back
			t.inHand = transfer[ID]{}
		case image.Whole:
			t.inHand, t.interim, t.calm = transfer[ID]{}, id, false
		case !image.Arriving || !t.inHand.endsBy(now, t.withdrawnAt[id]+t.Limit()):
			t.inHand = transfer[ID]{}
		}
	}
	if t.interim != none && (newest.Whole || !has(t.interim).Whole) {
		t.interim = none
	}
	if newest.Whole {
		t.cramped = false
	}
	if newest.Whole && now > t.replacedAt+calmAfter {
		t.wasted = 0
	}
	if !newest.Arriving {
		t.newest = transfer[ID]{}
	} else if t.newest.id != main {
		t.newest = transfer[ID]{id: main, began: now}
	}
}

// Outpaced reports whether releases keep overtaking the node's copies. It then breaks off a copy that it
// has given up, even one that feeds others: peers would keep each other's going, on the link that the next needs.
func (t *Tracker[ID]) Outpaced() bool { return t.wasted >= mayWaste }

// InHand returns the replaced revision whose copy the node is finishing. It begins no other meanwhile.
func (t *Tracker[ID]) InHand() (id ID, ok bool) { return t.inHand.id, t.inHand.id != id }

// Interim returns the replaced revision that the node serves until the main one is whole.
func (t *Tracker[ID]) Interim() (id ID, ok bool) { return t.interim, t.interim != id }

// MayStart lists the revisions of InHand and Interim.
func (t *Tracker[ID]) MayStart() (ids []ID) {
	if id, ok := t.Interim(); ok {
		ids = append(ids, id)
	}
	if id, ok := t.InHand(); ok {
		ids = append(ids, id)
	}
	return ids
}

// Stop says that the node has withdrawn a revision, or cannot run it.
func (t *Tracker[ID]) Stop(id ID) {
	var none ID
	if t.interim == id {
		t.interim = none
	}
	if t.inHand.id == id {
		t.inHand = transfer[ID]{}
	}
}
