package room

import (
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/fair"
)

const (
	// LongestSleep is the most that a buyer is told to wait before asking again.
	LongestSleep = 20 * time.Second
	// A place is given anew once it is placeRenewal old, and ends PlaceLife after that. A phone may well sleep so long.
	placeRenewal, PlaceLife = time.Minute, 30 * time.Minute
	// While others wait, one pass is good for a request in each passInterval at a node, after a burst that suits a large page.
	passInterval, passBurst = 50 * time.Millisecond, 300
	// A buyer who has been called may try twice a second.
	knockInterval, knockBurst = 500 * time.Millisecond, 2
	// A badge may go to a new address once in moveInterval, after moveBurst. A node sees to that at once, and the lead for all nodes.
	moveInterval, moveBurst = time.Minute, 3
	// numberLag is about how old the count of numbers is when it reaches a node, at the least.
	numberLag = 100 * time.Millisecond
)

// A door is what a node keeps for the requests that come to it. None of it grows with the number of buyers.
type door struct {
	held int // requests of buyers who are in, and that wait for another try

	drawn   float64 // numbers, in about the last numberLag
	drawnAt time.Duration

	// Under a limit, the node admits its share of it.
	knocking      rate
	share, tokens float64
	tokensAt      time.Duration

	passes                                                expiries
	requests, knocks, admissions, moves, renewals, leaves fair.Limiter
}

// An Action is what to do with a request.
type Action uint8

const (
	Wait   Action = iota // answer that the buyer must wait
	Knock                // try the request as any other. Then call Admit if it is answered, or Unused
	Enter                // the buyer is in. If the request is refused, call Hold and try it again
	Refuse               // its pass is being used by more than one buyer could
)

// A Verdict is the room's answer to a request.
type Verdict struct {
	Action Action
	Give   bool // the badge has changed, and goes with the answer
	Drew   bool // it is a new place
	// For Wait: when to ask again, and how long it should all take, or 0 if nobody can tell.
	Sleep, Expected time.Duration
	// Delay is how long to keep that answer back. Buyers whose numbers are close came at the same moment, and sleep for whole seconds.
	// Without it a second's worth of them would knock at once.
	Delay time.Duration
}

// Meet judges a request from a home, and brings its badge up to date. With renew, that is given anew in any case.
func (r *Room) Meet(now time.Duration, b *Badge, home Home, renew bool) Verdict {
	moved, good := r.check(now, b, home)
	if !good {
		*b = Badge{Buyer: r.random.Uint64(), Homes: [3]Home{home, home, home}, Since: r.epoch + now}
	}
	renew = good && (renew || moved)
	if b.Kind == Pass {
		return r.enter(now, b, renew)
	}
	if b.Kind == Place && b.Mark.Seen > r.state.Seen {
		r.state.Mark, r.state.Closed = b.Mark.merged(r.state.Mark), true
	}
	if r.closed(now) && (b.Kind == None || !r.Called(now, b)) {
		r.own().Polls += int64(btoi(b.Kind == Place))
		return r.wait(now, b, renew)
	}
	if b.Kind == Place && !within(&r.door.knocks, now, b.Buyer, knockInterval, knockBurst) {
		return r.wait(now, b, renew) // uncounted, or one buyer could hold up the calling
	}
	if r.door.held > 0 || r.state.Strain > r.random.Float32() || !r.takeToken(now) {
		return r.TurnAway(now, b)
	}
	return Verdict{Action: Knock}
}

// Ask is Meet for a waiting page, which sends no request of the buyer's. It reports whether that may now be sent.
func (r *Room) Ask(now time.Duration, b *Badge, home Home, renew bool) (_ Verdict, send bool) {
	if b.Kind != Place || !slices.Contains(b.Homes[:], home) || !r.closed(now) || r.Called(now, b) || r.epoch+now > b.Given+r.Life(b) {
		return Verdict{}, true
	}
	v := r.Meet(now, b, home, renew)
	return v, v.Action != Wait
}

// Called reports whether a place's number has been.
func (r *Room) Called(now time.Duration, b *Badge) bool {
	s := &r.state
	return r.untilOpening(now) == 0 && (r.rank(b) <= s.Called || s.Called >= s.Issued && b.Mark.Seen < s.Seen)
}

// rank is a place's number, after the draw. The lots depend on how many came early, so nobody knows theirs before the opening.
func (r *Room) rank(b *Badge) int64 {
	s := &r.state
	if b.Since >= r.rules.Opens {
		return max(b.Number, s.EarlyTo)
	}
	lot := (b.Buyer ^ uint64(s.EarlyTo)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	lot = (lot ^ lot>>31) * 0x94d049bb133111eb
	return s.EarlyFrom + 1 + int64(lot>>11)%max(1, s.EarlyTo-s.EarlyFrom)
}

// Life is how long a badge is good after it was given.
func (r *Room) Life(b *Badge) time.Duration {
	if b.Kind == Pass {
		return r.rules.Idle + r.passRenewal()
	}
	return PlaceLife + placeRenewal
}

func (r *Room) passRenewal() time.Duration { return r.rules.Idle / 10 }

// check reports whether a badge is good here and now, and whether it has just been moved to this home.
func (r *Room) check(now time.Duration, b *Badge, home Home) (moved, good bool) {
	switch {
	case b.Kind == None, r.epoch+now > b.Given+r.Life(b):
		return false, false
	case b.Kind == Pass && b.Since < r.rules.Opens: // from before the opening was set
		return false, false
	case home == b.Homes[0]:
		return false, true
	case slices.Contains(r.state.Copied, b.Buyer):
		return false, false
	case slices.Contains(b.Homes[1:], home):
		return false, true
	}
	r.levels[ofNode].noteMove(b.Buyer)
	b.Homes[1], b.Homes[2] = home, b.Homes[1]
	return true, within(&r.door.moves, now, b.Buyer, moveInterval, moveBurst)
}

func within(l *fair.Limiter, now time.Duration, buyer uint64, interval time.Duration, burst int) bool {
	_, ok := l.Reserve(now, fair.Client(buyer), interval, time.Duration(burst-1)*interval+1)
	return ok
}

func (r *Room) enter(now time.Duration, b *Badge, renew bool) Verdict {
	d := &r.door
	if r.state.Closed && !within(&d.requests, now, b.Buyer, passInterval, passBurst) {
		return Verdict{Action: Refuse}
	}
	r.own().Served++
	// A page's requests come together, and each would count the buyer anew.
	if renew || r.epoch+now >= b.Given+r.passRenewal() && within(&d.renewals, now, b.Buyer, r.passRenewal()/2, 1) {
		r.countPass(now, b, -1)
		b.Given = (r.epoch + now).Truncate(time.Millisecond)
		r.countPass(now, b, 1)
		return Verdict{Action: Enter, Give: true}
	}
	return Verdict{Action: Enter}
}

// Hold counts a request of a buyer who is in, from its first refusal until Release. Meanwhile this node lets nobody else in.
func (r *Room) Hold() { r.door.held++ }

// Release follows Hold.
func (r *Room) Release() { r.door.held-- }

// Admit follows Knock, and makes the badge a pass. It returns how long the buyer has waited.
func (r *Room) Admit(now time.Duration, b *Badge) (waited time.Duration) {
	at := (r.epoch + now).Truncate(time.Millisecond)
	if r.own().Admitted++; b.Kind == Place {
		r.own().Returned++
		waited = max(0, at-b.Since)
	}
	again := b.Kind == Place && !within(&r.door.admissions, now, b.Buyer, r.rules.Idle, 1) // or one place could fill the room
	*b = Badge{Kind: Pass, Buyer: b.Buyer, Homes: b.Homes, Since: max(at, r.rules.Opens), Given: at}
	if again {
		r.Unused()
	} else {
		r.countPass(now, b, 1)
	}
	return waited
}

// Unused follows a Knock whose request has not run, and leaves its turn under a cap to another.
func (r *Room) Unused() { r.door.tokens++ }

// TurnAway follows Unused, if the request was refused for want of an instance.
func (r *Room) TurnAway(now time.Duration, b *Badge) Verdict {
	if b.Kind == Place {
		r.own().Bounced++
	}
	r.own().TurnedAway++
	return r.wait(now, b, false)
}

// Leave ends a pass. A client may show it again, which must not make room for another buyer each time.
func (r *Room) Leave(now time.Duration, b *Badge) {
	if within(&r.door.leaves, now, b.Buyer, r.Life(b), 1) {
		r.countPass(now, b, -1)
	}
}

func (r *Room) wait(now time.Duration, b *Badge, renew bool) (v Verdict) {
	if v.Drew = b.Kind == None; v.Drew {
		b.Kind, b.Number = Place, r.draw(now)
	}
	s, rank, renewal := &r.state, r.rank(b), placeRenewal
	if soon := float64(rank-s.Called) / float64(max(1, s.Speed)); s.Closed && r.untilOpening(now) == 0 && soon < 4 {
		renewal = echo // so that the marks which are out include a recent one
		if soon > 2 || soon <= 0 {
			v.Delay = time.Duration(r.random.Int64N(int64(time.Second)))
		}
	}
	if v.Give = renew || v.Drew || r.epoch+now >= b.Given+renewal; v.Give {
		b.Given, b.Mark = r.epoch+now, s.Mark
	}
	pace := max(float64(s.Pace), leastPace)
	if until := r.untilOpening(now); until > 0 { // not all at its first second
		v.Sleep = until + time.Duration(r.random.Float64()*min(float64(s.Issued-s.Called)/pace, LongestSleep.Seconds())*float64(time.Second))
		v.Sleep += time.Second - 1
	} else if s.Closed {
		v.Sleep = time.Duration(min(float64(rank-s.Called)/pace, LongestSleep.Seconds()) * float64(time.Second))
	}
	if v.Sleep >= LongestSleep { // or those who came together would ask together for good
		v.Sleep = LongestSleep - time.Duration(r.random.Int64N(int64(LongestSleep/2)))
	}
	v.Sleep, v.Expected = max(time.Second, v.Sleep.Truncate(time.Second)), r.expected(now, rank)
	return v
}

// draw returns the next number, which is the last that this node has heard of and a guess at those that were drawn since.
// A guess that is too high would put later buyers first, and one that is too low only gives several the same number.
func (r *Room) draw(now time.Duration) int64 {
	d := &r.door
	d.drawn, d.drawnAt = d.drawn*math.Exp(float64(d.drawnAt-now)/float64(numberLag))+1, now
	r.own().Drawn++
	return r.state.Issued + int64(math.Ceil(d.drawn*float64(max(1, r.state.Nodes/2))))
}

// takeToken reports whether the node may admit one more. It can always save up for one, however small its share.
func (r *Room) takeToken(now time.Duration) bool {
	limit, limited := float64(r.state.Limit), r.state.Limited
	if !limited { // or the lead has yet to hear of the caps
		limit, limited = r.capped(r.state.Active)
	}
	if !limited {
		return true
	}
	d := &r.door
	each := limit * max(d.share, 1/float64(8*r.rules.Nodes))
	if d.tokensAt == 0 {
		d.tokens = math.Inf(1)
	}
	d.tokens, d.tokensAt = min(d.tokens+each*(now-d.tokensAt).Seconds(), 1+each), max(now, 1)
	if limit == 0 || d.tokens < 1 {
		return false
	}
	d.tokens--
	return true
}

// capped returns the buyers a second that the seller's caps allow.
func (r *Room) capped(active int) (limit float64, limited bool) {
	limit = math.Inf(1)
	if r.rules.MaxRate > 0 {
		limit = r.rules.MaxRate
	}
	if r.rules.MaxActive > 0 {
		const toFill = 3 // seconds; the count is up to one old, and nodes save up for another
		limit = min(limit, float64(max(0, r.rules.MaxActive-active))/toFill)
	}
	return limit, !math.IsInf(limit, 1)
}

// learnShare follows the part of all who try that come to this node. It rises slowly, since the whole is heard of later than the part.
func (r *Room) learnShare(own Tally, over time.Duration) {
	d, even := &r.door, 1/float64(r.rules.Nodes)
	d.knocking.add(float64(own.Admitted+own.TurnedAway), over, slowMemory)
	want := even
	if all := max(float64(r.state.Knocking), float64(d.knocking)); all > 0 {
		want = float64(d.knocking) / all
	}
	d.share = min(want, max(even, d.share*math.Exp2(over.Seconds())))
}

// expiries count passes by when they end. A pass may be given at one node and renewed at another, so only the sum over all nodes means anything.
type expiries struct {
	width time.Duration
	slots [32]struct {
		index int64
		count int
	}
}

func (r *Room) countPass(now time.Duration, b *Badge, n int) {
	e := &r.door.passes
	if width := r.rules.Idle / 25; e.width != width {
		*e = expiries{width: width}
	}
	index := int64((b.Given + r.Life(b)) / e.width)
	if ahead := index - int64((r.epoch+now)/e.width); ahead < 0 || ahead >= int64(len(e.slots)) {
		return
	}
	slot := &e.slots[index%int64(len(e.slots))]
	if slot.index != index {
		slot.index, slot.count = index, 0
	}
	slot.count += n
}

func (e *expiries) live(sinceEpoch time.Duration) (passes int) {
	for _, slot := range e.slots {
		if time.Duration(slot.index+1)*e.width > sinceEpoch {
			passes += slot.count
		}
	}
	return passes
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}
