package room

import (
	"math"
	"time"

	"github.com/forktree/forktree/internal/plan/fair"
)

// This file says how fast numbers are called. It needs no figure for the function's capacity: a buyer who is called and finds
// no instance in time is turned away, and tries again in a second. The calling is kept at the speed at which a few are.

const (
	callMemory, fastMemory, slowMemory = 200 * time.Millisecond, 700 * time.Millisecond, 3 * time.Second
	// atDoor is how many should have been called and not be in, in seconds' worth of admissions. They keep every instance busy.
	atDoor = 0.7
	// eagerness is about how much faster than its cruise the calling is while the door is empty.
	eagerness = 1.3
	// echo is how long it takes to hear from a buyer who has been called or has just drawn a number.
	echo = 2 * time.Second
	// The calling may become headroom times as fast while a buyer sleeps, and always as fast as leastPace.
	headroom, leastPace = 4, 500
	// Callees are overloaded if more than this share of their calls is slow.
	slowCalls = 0.05
)

// A helm is what the node that calls numbers remembers. All of it can be lost.
type helm struct {
	steeredAt time.Duration

	admitted, returned, bounced, drawn rate    // with a fast memory
	usual, knocks                      rate    // admissions and tries, with a slow one
	served                             rate    // requests, with a fast memory
	full                               float64 // the most that were lately served while buyers were turned away
	calls, slowCalls                   rate

	cruise        float64       // numbers a second, if the door has as many as it should
	speed, recent rate          // at which they were in fact called: for long, and over the last echo
	fraction      float64       // of a number
	emptyAt       time.Duration // since when the door has had far too few
	calmAt        time.Duration // when calls were last quick
	wantedAt      time.Duration // when a buyer with a place was last heard of

	issued []reading // over the last echo
	paces  []reading // the lowest State.Pace of each stretch since a buyer may have fallen asleep

	moves fair.Limiter
}

type reading struct {
	at    time.Duration
	value float64
}

// steer takes what has happened over some time, at so many nodes.
func (r *Room) steer(now, over time.Duration, news Tally, active, nodes int) {
	s, h := &r.state, &r.helm
	if h.steeredAt == 0 || now > h.steeredAt+silence {
		r.takeHelm(now)
	}
	h.steeredAt = now
	s.Seen += news.Drawn + news.Polls + news.Admitted + news.TurnedAway + news.Moves
	s.Issued += news.Drawn
	h.admitted.add(float64(news.Admitted), over, fastMemory)
	h.returned.add(float64(news.Returned), over, fastMemory)
	h.bounced.add(float64(news.Bounced), over, fastMemory)
	h.drawn.add(float64(news.Drawn), over, fastMemory)
	h.usual.add(float64(news.Admitted), over, slowMemory)
	h.knocks.add(float64(news.Admitted+news.TurnedAway), over, slowMemory)
	if h.served.add(float64(news.Served+news.Admitted), over, fastMemory); news.TurnedAway > 0 {
		h.full = max(float64(h.served), h.full*math.Exp(-over.Seconds()/LongestSleep.Seconds()))
	}
	if news.Polls+news.Returned+news.Bounced > 0 {
		h.wantedAt = now
	}
	s.Active, s.Nodes = max(0, active), nodes
	s.Admitting, s.Knocking, s.AtDoor = float32(h.usual), float32(h.knocks), int(math.Round(float64(h.bounced)))
	r.setLimit()
	r.heedCallees(now, over, news)

	switch {
	case r.untilOpening(now) > 0:
		s.Closed, s.EarlyFrom, s.EarlyTo = true, s.Called, s.Issued
		r.setOut(now, max(r.rules.Capacity, leastPace)/headroom) // too many would only be shuffled again
	case s.Closed && s.Pace == 0: // a place has told of a queue that every node had forgotten
		r.setOut(now, r.rules.Capacity/headroom)
	case s.Closed:
		r.call(now, over)
	default:
		r.watch(now, news)
	}
}

// takeHelm goes on from where another node has left off.
func (r *Room) takeHelm(now time.Duration) {
	s := &r.state
	r.helm = helm{
		admitted: rate(s.Admitting), usual: rate(s.Admitting), bounced: rate(s.AtDoor), knocks: rate(s.Knocking), speed: rate(s.Speed), recent: rate(s.Speed),
		cruise: float64(s.Speed), emptyAt: now, wantedAt: now, calmAt: now,
	}
	if s.Pace > 0 {
		r.helm.paces = []reading{{now, float64(s.Pace)}}
	}
}

// watch is for an open room. It closes if those who were refused come back and are refused again, or sooner if most are refused,
// no instance can be added, and passes are coming back. So neither a burst that clones absorb closes it, nor clients that keep no cookies.
func (r *Room) watch(now time.Duration, news Tally) {
	s, h := &r.state, &r.helm
	h.issued = append(h.issued, reading{now, float64(s.Issued)})
	for ; h.issued[0].at <= now-echo; h.issued = h.issued[1:] {
		s.Called = max(s.Called, int64(h.issued[0].value))
	}
	hopeless := r.rules.AtMost && news.TurnedAway > 0 && h.drawn > h.admitted && h.served > 2*h.admitted
	if s.Speed, s.Pace = 0, 0; hopeless || news.Bounced > 0 && h.bounced > h.returned/2 {
		s.Closed, h.issued = true, nil
		r.setOut(now, float64(max(h.admitted, h.usual))/2)
	}
}

// setOut begins the calling, at a guess of its speed.
func (r *Room) setOut(now time.Duration, speed float64) {
	h := &r.helm
	if r.state.Limited {
		speed = min(speed, float64(r.state.Limit))
	}
	h.cruise, h.speed, h.recent, h.emptyAt, h.wantedAt, h.paces = max(1, speed), rate(speed), rate(speed), now, now, nil
	r.promisePace(now)
}

// call moves the queue on, and opens the room when it is empty.
func (r *Room) call(now, over time.Duration) {
	s, h := &r.state, &r.helm
	usual := max(float64(h.usual), 1)
	few := atDoor*usual + 1
	if float64(h.bounced) > few/4 {
		h.emptyAt = now
	} else if now > h.emptyAt+echo/2 {
		h.cruise = max(h.cruise, min(h.cruise*math.Exp2(over.Seconds()), h.likelyMost(now)))
	}
	most := r.promisePace(now)
	speed := min(most, h.cruise*max(0, 1+(few-float64(h.bounced))/(usual+few)))
	h.cruise += (speed - h.cruise) * (1 - math.Exp(-over.Seconds()/slowMemory.Seconds()))
	h.cruise = min(max(h.cruise, min(float64(h.usual), float64(h.admitted)), 1), most)

	h.fraction += speed * over.Seconds()
	called := min(int64(h.fraction), s.Issued-s.Called)
	s.Called, h.fraction = s.Called+called, math.Mod(h.fraction, 1)
	h.speed.add(float64(called), over, 2*slowMemory)
	h.recent.add(float64(called), over, echo)
	s.Speed = max(float32(h.speed), s.Admitting)

	drained := s.Called >= s.Issued && float64(h.bounced) <= max(float64(h.returned)/10, 0.1)
	if deserted := now > h.wantedAt+LongestSleep+echo; drained || deserted {
		s.Closed, s.Called = false, s.Issued
	}
}

// likelyMost is the speed that would make the function as busy as it was when it last turned buyers away. Doubling goes on
// for an echo after it has gone too far, and would shuffle those seconds' buyers. The bound fades, since there may be more instances now.
func (h *helm) likelyMost(now time.Duration) float64 {
	if h.full == 0 || h.served == 0 {
		return math.Inf(1)
	}
	return float64(h.recent) * max(1, h.full/float64(h.served)/eagerness) * math.Exp2(max(0, float64(now-h.emptyAt-2*echo)/float64(echo)))
}

// promisePace sets the pace by which buyers are told to sleep, and returns the lowest by which any may still be sleeping.
// Numbers that are called faster go unanswered. That looks like room for more, and the calling would run through the whole queue.
func (r *Room) promisePace(now time.Duration) (lowest float64) {
	h := &r.helm
	pace := max(headroom*h.cruise, leastPace, min(r.rules.Capacity, headroom*leastPace), 2*min(float64(h.drawn), headroom*headroom*h.cruise))
	r.state.Pace = float32(math.Exp2(math.Ceil(2*math.Log2(pace)) / 2)) // in steps, since each change costs bytes
	if last := len(h.paces) - 1; last >= 0 && now < h.paces[last].at+time.Second {
		h.paces[last].value = min(h.paces[last].value, float64(r.state.Pace))
	} else {
		h.paces = append(h.paces, reading{now, float64(r.state.Pace)})
	}
	for h.paces[0].at < now-LongestSleep {
		h.paces = h.paces[1:]
	}
	lowest = math.Inf(1)
	for _, p := range h.paces {
		lowest = min(lowest, p.value)
	}
	return lowest
}

// setLimit follows the seller's caps, of which nodes that are cut off get their share.
func (r *Room) setLimit() {
	s := &r.state
	share := min(1, float64(max(1, s.Nodes))/float64(r.rules.Nodes))
	limit, limited := r.capped(int(float64(s.Active) / share))
	if s.Limited, s.Limit = limited, 0; limited {
		s.Limit = float32(limit * share)
	}
}

// heedCallees turns buyers away while calls wait. The function may have room for requests that its callees cannot finish.
func (r *Room) heedCallees(now, over time.Duration, news Tally) {
	s, h := &r.state, &r.helm
	h.calls.add(float64(news.Calls), over, callMemory)
	h.slowCalls.add(float64(news.SlowCalls), over, callMemory)
	if s.Strain = 0; h.slowCalls <= slowCalls*h.calls || h.slowCalls < 1 {
		h.calmAt = now
	} else if s.Closed || now > h.calmAt+echo/2 {
		s.Strain = float32(min(1, 2*h.slowCalls/h.calls))
	}
}
