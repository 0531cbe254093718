package source

import (
	"math"
	"slices"
	"time"
)

const (
	// queueTime is how much work a parent is given beyond what its path holds. It
	// covers a parent or child that is briefly kept from its cores, and is also the
	// longest that a chunk which has become urgent waits behind others.
	queueTime = 40 * time.Millisecond
	// In a group of more than fewPeers the others fill the link while one is kept from its cores.
	// There the queue is shorter, so that chunks cross the site sooner.
	fewPeers       = 4
	leastQueueTime = 8 * time.Millisecond

	// A window starts at firstWindowBytes, or at what firstRate needs on a long path.
	firstWindowBytes = 512 << 10
	firstRate        = 50e6 // bytes a second

	maxWindowBytes = 32 << 20
)

// A window is the chunks that one parent has been asked for, and how many it should be.
// It doubles in each round trip in which chunks come promptly, and shrinks while they
// queue, so it settles at what the parent delivers in one and a half round trips and queueTime.
type window struct {
	asks              []ask // oldest first
	size, least, most float64

	queue     time.Duration // see queueFor
	roundTrip time.Duration // the shortest seen
	latency   time.Duration // from asking to receiving, smoothed
	waited    time.Duration // the same, for chunks that were asked for ahead of their offer
	rate      float64       // chunks a second while it has work, smoothed; 0 until one has come
}

type ask struct {
	chunk int
	at    time.Duration
	depth int  // the asks that were outstanding then, with this one
	ahead bool // the parent had not offered it, so its time says little of the path
}

func queueFor(peers int) time.Duration {
	return max(leastQueueTime, queueTime*fewPeers/time.Duration(max(peers+1, fewPeers)))
}

// fit sizes a window that has delivered nothing yet for its path.
func (w *window) fit(roundTrip time.Duration, chunkBytes int) {
	w.least, w.most, w.roundTrip, w.latency = 2, max(2, float64(maxWindowBytes/chunkBytes)), roundTrip, roundTrip
	w.size = min(max(w.least, max(float64(firstWindowBytes), firstRate*roundTrip.Seconds())/float64(chunkBytes)), w.most)
}

func (w *window) add(now time.Duration, chunk int, ahead bool) {
	w.asks = append(w.asks, ask{chunk, now, len(w.asks) + 1, ahead})
}

func (w *window) holds(chunk int) bool {
	return slices.ContainsFunc(w.asks, func(a ask) bool { return a.chunk == chunk })
}

func (w *window) deliver(now time.Duration, chunk int) {
	at := slices.IndexFunc(w.asks, func(a ask) bool { return a.chunk == chunk })
	if at < 0 {
		return
	}
	a := w.asks[at]
	copy(w.asks[1:], w.asks[:at])
	w.asks = w.asks[1:]

	took := max(now-a.at, time.Microsecond)
	if a.ahead {
		// One long gap in the parent's supply must not make it patient for the rest of the fetch.
		if w.waited += (min(took, claimLasts) - w.waited) / 8; took <= w.prompt() {
			w.grow(a)
		}
		return
	}
	w.roundTrip = min(w.roundTrip, took)
	if rate := float64(a.depth) / took.Seconds(); w.rate == 0 {
		w.rate, w.latency = rate, took
	} else {
		w.rate += (rate - w.rate) / 8
		w.latency += (took - w.latency) / 8
	}
	if took > w.prompt() {
		w.size = max(w.size-0.5, w.least)
	} else {
		w.grow(a)
	}
}

func (w *window) grow(delivered ask) {
	if float64(2*delivered.depth) >= w.size { // a window that is not used says nothing of a larger one
		w.size = min(w.size+1, w.most)
	}
}

// prompt is the longest that a chunk takes from a parent that is not overloaded.
func (w *window) prompt() time.Duration { return w.roundTrip*3/2 + w.queue }

// limit is the most chunks a second that the parent seems able to send. Only a parent
// that has fallen behind shows one.
func (w *window) limit(now time.Duration) float64 {
	switch {
	case len(w.asks) > 0 && now-w.asks[0].at > max(stallAfter, w.patience()):
		return float64(w.asks[0].depth) / (now - w.asks[0].at).Seconds()
	case w.rate > 0 && w.latency > w.prompt():
		return w.rate
	}
	return math.Inf(1)
}

// patience is how long another parent may have had an ask before this one gets it too:
// twice what this one would take now.
func (w *window) patience() time.Duration {
	queued := w.latency
	if w.rate > 0 {
		queued = w.roundTrip + time.Duration(float64(len(w.asks))/w.rate*float64(time.Second))
	}
	return 2*max(queued, w.waited) + queueTime
}
