package site

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/share"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// Each function is first sized as if it had the site to itself. Package allot then divides the room between them all,
// and what it leaves to each is the room by which that function's images, rights and instances are planned.

// claimState is what a planner remembers of a function's claim.
type claimState struct {
	foresight    demand.Foresight
	level        demand.Level
	need, want   demand.Steady
	presentLevel demand.Level
	present      demand.Steady

	imported, inflow, claimed demand.Lasting // see lastingLoad

	slowUntil    time.Duration // see endsSlowly
	crampedUntil time.Duration // a node's refusal may be for want of memory
	lent         bool          // see allot.Claim.Lender

	endTime time.Duration     // that its instances have lately taken to make way
	ending  map[string]ending // by node

	logged   [2]int // the need and the total of the last event
	loggedAt time.Duration
}

// ending is since when a node has had so many instances, which is more than its allotment.
type ending struct {
	live  int
	since time.Duration
}

// rivals sums up the functions that have or want instances in the site, beyond their minimums.
type rivals struct {
	lowest int           // priority
	end    time.Duration // the longest that one takes to make way
	start  time.Duration // and to come back
}

// divideRoom sizes the surveys, which are in order of priority, and sets each one's room and allotment on every node.
func (p *step) divideRoom(all []*survey) {
	// A canary's instances are counted with its function's.
	surveys := slices.DeleteFunc(slices.Clone(all), func(s *survey) bool { return plan.FunctionOf(s.fn.Name) != s.fn.Name })
	live := make([]int, len(p.Nodes))
	for _, s := range surveys {
		for _, n := range s.members {
			live[n.index] += n.Live
		}
	}
	free := make([]allot.Free, len(p.Nodes))
	for i, n := range p.Nodes {
		free[i] = allot.Free{Room: max(0, n.Heat.Room-live[i]), Bytes: n.Heat.FreeMemory}
		if p.Now-n.HeatAt <= tuning.SiteSlack {
			free[i].Room = min(free[i].Room, n.Heat.FreeRoom)
		}
	}
	for _, s := range surveys {
		for _, n := range s.members {
			if live[n.index] > n.Live && !n.Stalled {
				n.room = max(n.room, n.withinCeiling(live[n.index]+free[n.index].Room))
			}
		}
	}
	p.confineSlowEnders(surveys)
	p.rankCores(surveys)
	for _, s := range all {
		s.measure()
	}
	if len(surveys) > 1 || slices.ContainsFunc(surveys, (*survey).confined) {
		p.allot(surveys, free)
	}
	calledFromDrains := p.calleesOf(surveys, (*survey).drains)
	for _, s := range surveys {
		for _, n := range s.members {
			n.confine()
			n.allotment.CallersDrain = calledFromDrains[s.fn.Name]
		}
	}
}

// withinCeiling leaves out a ceiling that other functions' memory has set.
func (n *surveyed) withinCeiling(instances int) int {
	if n.Ceiling == nil || n.MemoryBound {
		return instances
	}
	return min(instances, *n.Ceiling)
}

func (p *step) allot(surveys []*survey, free []allot.Free) {
	against := rivalsByPriority(surveys)
	for _, s := range surveys {
		s.makeClaim(against[s.fn.Priority])
	}
	linkCallees(surveys)
	site := p.divideSparingCallees(surveys, free)
	awaited := make([]bool, len(free)) // some function has yet to start what it is allotted there
	for _, s := range surveys {
		for _, n := range s.members {
			awaited[n.index] = awaited[n.index] || s.claim.Places[n.index].Allotted > n.Live
		}
	}
	lastCalls := slices.ContainsFunc(surveys, func(s *survey) bool { return s.claim.LastCalls })
	for _, s := range surveys {
		s.takeAllotment(site, free, awaited)
		s.claims.lent = lastCalls && s.claim.Lender
		p.roomReturns = p.roomReturns || s.claim.LastCalls && s.claim.Total() > 0
		s.timeEndings()
		s.explainAllotment(surveys)
	}
}

func divide(surveys []*survey, free []allot.Free) *allot.Site {
	var claims []*allot.Claim
	for _, s := range surveys {
		if s.claim.Want > 0 || s.claim.Awaited || s.claim.Stranded() || s.live() > 0 || len(s.pins) > 0 {
			claims = append(claims, &s.claim)
		}
	}
	return allot.Divide(slices.Clone(free), claims)
}

func (s *survey) live() int { return s.total(func(n *surveyed) int { return n.Live }) }

// rivalsByPriority returns, for each priority, those that it may take room from.
func rivalsByPriority(surveys []*survey) map[int]rivals {
	all, r := map[int]rivals{}, rivals{lowest: math.MaxInt}
	for _, s := range slices.Backward(surveys) {
		if s.live() > s.plan.Min || s.want > s.plan.Min {
			r = rivals{min(r.lowest, s.fn.Priority), max(r.end, s.endTime()), max(r.start, s.startTime)}
		}
		all[s.fn.Priority] = r
	}
	return all
}

func (s *survey) makeClaim(r rivals) {
	o := s.plan.Outlook
	s.claim = allot.Claim{
		Priority: s.fn.Priority, Min: max(s.plan.Min, s.plan.Due), Held: o.Floor, Places: make([]allot.Place, len(s.Nodes)),
		// The lead gives a function that runs nowhere a floor in a single site, so that no two sites take a last instance for it.
		RunsNowhere: o.NoneReady && o.Floor > 0, RunsElsewhere: o.Lasting > 1,
		Slow: s.Now < s.claims.slowUntil, Cornered: s.plan.Cornered, Down: o.NoneReady,
		MayBorrow: s.plan.MayBorrow, EarlierLoans: s.plan.EarlierLoans, OtherSitesRun: s.plan.OtherSitesRun, Lender: s.claims.lent,
		Quiet: s.open+s.claimed == 0 && !s.entry.Add(s.imported).Active(), BelowMin: s.shortOfMin() > 0,
	}
	c, minimum := &s.claim, s.divideMinimum()
	for i, n := range s.members {
		place := allot.Place{
			Allotted: n.Live, Lasting: n.lasting(), Min: minimum[i], Held: n.kept(), Named: s.pins[n.Name], Most: n.room,
			Usable: (n.Rights - n.Leaving) * btoi(n.equipped()), InstanceBytes: n.InstanceBytes,
			Canary: n.Canaries > 0, WithSuccessor: s.forSuccessor(n) * btoi(o.Lasting < o.FleetHeld && r.lowest < c.Priority),
		}
		if n.Copy != plan.Arriving { // or it is paid for
			place.ImageBytes = s.fn.ImageBytes
		}
		if n.Live == 0 && n.Heat.FreeMemory < place.ImageBytes {
			s.claims.crampedUntil = s.Now + tuning.RefusalLasts
		}
		if n.Refusal != "" && s.Now >= s.claims.crampedUntil { // or it is the allotment that will cure it
			place.Most = min(place.Most, n.Live)
		}
		c.Places[n.index] = place
	}

	lasting := s.lastingLoad()
	need := s.foreseeNeed(lasting, r.end)
	want := need
	switch {
	case s.startsSlowly(): // it is sized with headroom
	case r.end > demand.NearFuture:
		want /= tuning.SlowStartFill
	default:
		want /= tuning.Utilization
	}
	if need == 0 && s.want == 0 { // an idle function's last order stands for long
		s.claims.present, s.claims.need, s.claims.want = demand.Steady{}, demand.Steady{}, demand.Steady{}
	}
	// Room is given back no sooner than it is worth another's starting in it, and ending again.
	patience := max(r.start+r.end, tuning.ClaimPatience)
	rights := s.total(func(n *surveyed) int { return n.Rights - n.Leaving })
	c.Min = min(c.Min, rights)
	demanded := s.claims.need.Update(s.Now, need, patience) + s.total(func(n *surveyed) int { return n.Ending })
	c.Demand = min(demanded, max(1, s.claims.present.Update(s.Now, s.presentNeed(lasting), patience)))
	c.Urgent, c.Need = min(s.want, demanded), min(max(o.Floor, s.plan.Due, demanded), rights)
	c.Want = min(max(c.Need, s.claims.want.Update(s.Now, want, patience)), rights)
	if r.lowest >= c.Priority {
		c.Want = c.Need
	}
	c.Reserve = max(0, min(s.want, rights)-c.Want) * btoi(s.reserve > 0)
}

// unmet is the instances that the whole fleet lacks for its requests.
func (s *survey) unmet() int { return s.plan.Outlook.Busy - s.plan.Outlook.Running() }

// shortOfMin is the lasting instances that the whole fleet lacks for the minimum.
func (s *survey) shortOfMin() int {
	return min(max(s.fn.Min, s.fn.Due), s.fn.Quota) - s.plan.Outlook.Lasting
}

// divideMinimum returns, for each member, the ready instances that make up the site's part of the minimum.
func (s *survey) divideMinimum() []int {
	claims := make([]share.Claim, len(s.members))
	for i, n := range s.members {
		claims[i].Cap = n.kept()
	}
	if s.fn.KeepsOnlyMinimum(s.hold) {
		return share.Divide(share.Everything, claims)
	}
	if s.plan.Keep == nil { // the lead cannot tell what other sites have
		return share.Divide(s.fn.Min, claims)
	}
	return share.Divide(s.plan.Min, claims)
}

// A bunched load is what does not come from a site's own buyers, one by one.
type bunched struct {
	imported demand.Trend
	inflow   float64 // busy instances that the lead expects other sites to need here
	claimed  float64
}

// lastingLoad is the part of that which is worth ending another function's instances for. While the fleet has instances enough,
// a queue that spills or a few requests that run long are over before any could make way. journal/decisions/lasting-claims.md has the evidence.
func (s *survey) lastingLoad() bunched {
	state := &s.claims
	rate := state.imported.Update(s.Now, s.imported.Once, tuning.InflowPatience)
	b := bunched{
		imported: demand.Trend{Once: rate, Twice: min(rate, s.imported.Twice)},
		inflow:   state.inflow.Update(s.Now, max(s.plan.Overflow, s.plan.Inflow), tuning.InflowPatience),
		claimed:  state.claimed.Update(s.Now, s.claimed, pool.SlowRequest),
	}
	overflow := s.plan.Overflow
	switch {
	case s.service > pool.SlowRequest:
	case s.unmet() > 0: // by chance it lacks one for a moment, which is no reason to end four
		overflow = min(overflow, b.inflow+float64(s.unmet()))
	default:
		return b
	}
	return bunched{s.imported, max(b.inflow, overflow), s.claimed}
}

// presentNeed is the instances that the requests which come now call for. It leaves out calls that are yet to be made.
func (s *survey) presentNeed(b bunched) float64 {
	load := b.imported
	for _, n := range s.members {
		load = load.Add(n.Entry)
	}
	rate := s.claims.presentLevel.Believed(s.Now, load, load.Once)
	return demand.Staff(demand.Busy(rate, s.service, tuning.MaxLookahead, s.open, b.claimed))
}

// foreseeNeed is the instances that demand will call for by the time that another function's have ended, and its own have started.
func (s *survey) foreseeNeed(b bunched, endTime time.Duration) float64 {
	load := s.entry.Add(b.imported)
	ahead := 2*tuning.ReactionTime + endTime + s.startTime
	rate := s.claims.level.Believed(s.Now, load, s.claims.foresight.Rate(s.Now, load, ahead))
	busy := demand.Busy(rate, s.service, ahead, s.open, b.claimed) + max(0, b.inflow-b.imported.Once*s.service.Seconds())

	servedElsewhere := len(s.plan.Spill) > 0 && busy < tuning.ImportThreshold && !slices.ContainsFunc(s.members, (*surveyed).equipped)
	switch {
	case !s.policy.Automatic() || servedElsewhere:
		return 0
	case s.coresFull:
		return s.need - s.reserve
	case s.startsSlowly():
		return min(max(demand.Staff(busy), min(busy/tuning.SlowStartFill, s.need-s.reserve)), float64(s.fn.Quota))
	}
	return min(demand.Staff(busy), float64(s.fn.Quota))
}

// takeAllotment takes what was free before the division too.
func (s *survey) takeAllotment(site *allot.Site, free []allot.Free, awaited []bool) {
	o, prospect := s.plan.Outlook, &s.claim
	// The lead gives a site no more of a floor than it has room for, so that room must show first.
	prospect.RunsNowhere = o.NoneReady
	if short := s.shortOfMin(); short > 0 {
		prospect.Min = max(prospect.Min, s.total((*surveyed).lasting)+short)
	}
	// Nor does it send a site requests that others have no room for, until that shows what they could take from an equal.
	demanded := prospect.Demand
	if s.unmet() > 0 {
		prospect.Demand = max(demanded, s.live()+s.unmet())
	}
	forImages, _ := s.withSpare(float64(s.prepare))
	planned := min(max(int(math.Ceil(forImages)), s.prepare, s.claim.Want, 1), s.fn.Quota)
	reach, within := site.Reach(prospect, planned)
	if asked := min(2*o.FleetWanted, s.fn.Quota); asked > within && within >= planned {
		_, most := site.Reach(prospect, asked)
		s.furtherRoom = max(0, most-within)
	}
	s.vacant, prospect.Demand = false, demanded
	for _, n := range s.members {
		place, left := s.claim.Places[n.index], site.Free[n.index]
		s.vacant = s.vacant || left.Fits(&place) > 0
		n.allotment = allot.Allotment{Capped: place.Meanwhile < n.Live, MayTake: reach[n.index] > 0 && n.vacant == 0}
		n.allotment.Outranked, n.allotment.Lent = n.allotment.Capped && place.Outranked, n.allotment.Capped && place.Lent
		// A node keeps room for whoever is allotted it, but not memory.
		lacksMemory := left.Fits(&place) < min(left.Room, place.Most-place.Allotted)
		if lacksMemory && awaited[n.index] && s.claim.Want > s.claim.Min && !n.allotment.Capped {
			n.allotment.Capped, n.allotment.Extra = true, left.Fits(&place)
		}
		if s.claim.Want > 0 || s.claim.Awaited || n.allotment.Capped {
			n.allotment.Room = place.Meanwhile
		}
		if unopposed := place.Allotted + left.Room; unopposed < n.Live+free[n.index].Room {
			n.vacant = min(n.vacant, unopposed)
		}
		n.vacant = n.allotment.Limit(n.vacant)
		n.room = max(n.vacant, reach[n.index])
		n.runnable = min(n.runnable, float64(n.room))
	}
	room, vacant := s.total(func(n *surveyed) int { return n.room }), s.total(func(n *surveyed) int { return n.vacant })
	s.unbounded, s.want = s.want, min(s.want, room, max(vacant, s.claim.Total(), s.claim.Urgent, 1))
}

// limit is Limit, with the room that other functions' instances are about to leave.
func (n *surveyed) limit() int {
	return n.allotment.Limit(max(n.Limit, min(n.allotment.Room, n.room, n.Rights-n.Leaving)))
}

// endTime goes by a request's time until some instance has had to make way.
func (s *survey) endTime() time.Duration {
	return min(cmp.Or(s.claims.endTime, s.service), tuning.MaxLookahead)
}

// timeEndings follows how long the function's instances take to answer their last requests and to end.
func (s *survey) timeEndings() {
	state := &s.claims
	before := state.ending
	state.ending = nil
	for _, n := range s.members {
		e, was := before[n.Name]
		if was && n.Live < e.live {
			state.endTime += (s.Now - e.since - state.endTime) / 4
		}
		if n.allotment.Limit(n.Live) == n.Live || n.Limit >= n.Live { // a node that has not heard of its cap is not slow to end
			continue
		}
		if !was || n.Live < e.live {
			e = ending{n.Live, s.Now}
		}
		if s.Now > e.since+tuning.SlowEnd {
			state.slowUntil = s.Now + tuning.SlowEndRemembered
		}
		if state.ending == nil {
			state.ending = map[string]ending{}
		}
		state.ending[n.Name], state.endTime = e, max(state.endTime, s.Now-e.since)
	}
}
