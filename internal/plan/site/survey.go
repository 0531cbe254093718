package site

import (
	"cmp"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// function is what a planner remembers of a function between steps.
type function struct {
	plan     plan.SitePlan
	leaving  []quota.Move // rights that the lead has asked for
	recalled bool         // they may be taken from running instances
	retained int          // rights that must stay

	// calmService is the service time before images began to move. They slow
	// requests down, which must not be taken as a reason to move more of them.
	calmService   time.Duration
	steady        demand.Steady
	lull          lull
	foresight     demand.Foresight
	fanOuts       map[string]demand.FanOut // by callee
	runnable      map[string]estimate      // by node; see weighCores
	keptUpAt      time.Duration            // when the ready instances last sufficed
	calmCoresEach float64                  // coresEach, while cores were idle
	sized         bool                     // by this planner, at least once
	activeAt      time.Duration
	quietAt       time.Duration // when requests last came slower than tuning.SustainedRate

	ordered       map[string]*ordered  // fetches that their nodes have not confirmed
	placed        map[string]placement // copies that are not yet whole
	groups        []*group
	doors         []string
	doorsUntil    time.Duration
	starvedSince  time.Duration
	forwardsSince time.Duration // see forwardsAll
	floorMetAt    time.Duration
	rightsCameAt  time.Duration // to any node of the site
	rebalanceAt   time.Duration

	standby standbyState
	visits  plan.Visits
	claims  claimState

	scaleOut   *plan.ScaleOut
	openedAt   time.Duration
	lastClosed string // a scale-out's ID, which members may still echo
	failedFor  int    // the Wanted of the last one, if it failed
	failedAt   time.Duration
}

type ordered struct {
	fetch *plan.Fetch
	at    time.Duration
}

// A survey is one function in one site during one step.
type survey struct {
	*step
	*function
	fn      *plan.Function
	hold    plan.Hold
	pins    map[string]int
	members []*surveyed // the nodes that know the function

	neighboursShare float64 // of the site's room, that other busy functions want

	entry, imported demand.Trend
	awaited         demand.Trend // see plan.SiteSummary
	service         time.Duration
	timed           bool    // service was measured in this site
	claimed, open   float64 // see plan.Local
	coresFull       bool    // further instances would add no answers
	coresEach       float64 // that a busy instance uses; 0 if unknown
	startTime       time.Duration
	job             heat.Job      // a copy to one more node
	copyTime        time.Duration // until a typical node would serve
	lookahead       time.Duration // how far ahead of demand copies start
	own             float64       // see plan.SiteSummary
	want            int           // instances that the demand calls for
	prepare         int           // instances to have images and rights for

	claim       allot.Claim
	need        float64 // want, before it is steadied
	reserve     float64 // of need, for a lost site's buyers
	vacant      bool    // as in plan.SiteSummary
	unbounded   int     // want, were it not for other functions
	furtherRoom int     // that it could take from them, beyond its members' room
}

type surveyed struct {
	*Node
	*plan.NodeReport
	index      int     // among the step's live nodes
	current    bool    // it knows the same snapshot as the planner
	room       int     // for this function
	speed      float64 // of its instances, as a share of the site's mean
	late       bool    // its image will come well after the site has enough others
	keepsImage bool    // it may be given one though it has no room
	expects    float64 // see weighCrowds
	target     int
	unneeded   int // of target, the ready instances that stay only through a lull
	keep       *int
	follow     *plan.Fetch // a feed that has just changed
	pending    *plan.Fetch
	give       map[string]int
	recall     bool
	retain     int

	paired, unpaired bool // it is to have two rights at least, or none; see pairUp

	vacant     int // of room, what it need take from no other function
	allotment  allot.Allotment
	confinedTo int // instances, or 0; see confineSlowEnders

	lowerCores  float64 // that lower priorities use of its machine
	equalsCores float64 // that the busiest function of its priority uses there

	cores        float64 // that the function can have there; 0 if unknown
	runnable     float64 // instances that its room and those cores allow
	worthKeeping int     // of Live; see thinOut
}

// receiving and complete describe the newest snapshot.
func (n *surveyed) receiving() bool { return n.current && n.Copy == plan.Arriving || n.pending != nil }
func (n *surveyed) complete() bool  { return n.current && n.Copy >= plan.Stored }

// equipped says that the node can fork, or will when its image is there.
func (n *surveyed) equipped() bool { return n.Serving || n.receiving() }

// expected says that the planner counts on the node for instances.
func (n *surveyed) expected() bool { return n.equipped() && !n.late }

// lasting leaves out the instances of a node that drains, or whose rights are recalled.
func (n *surveyed) lasting() int { return min(n.Ready, n.Limit) }
func (n *surveyed) kept() int    { return min(n.lasting(), n.Keep) }

// starting leaves out what a node has failed to start, or may not keep.
func (n *surveyed) starting() int {
	return max(0, min(max(n.target, n.Live), n.room)-n.Ready) * btoi(n.Refusal == "")
}

// runs is also true of a node that can fork no more, but keeps clones for a floor.
func (n *surveyed) runs() bool { return n.Serving || n.lasting() > 0 }

func (n *surveyed) fast() bool { return n.Serving && !n.Slow }

func (n *surveyed) worth() float64 {
	if n.Slow {
		return n.Speed
	}
	return n.speed
}

func (p *step) survey(fn *plan.Function) *survey {
	now, live := p.Now, p.Nodes
	s := &survey{step: p, function: p.state(fn.Name), fn: fn, hold: p.Hold(fn.Name)}
	s.catchUp()
	s.pins = s.hold.Pinned(func(node string) bool { return p.Fleet.SiteOf(node) == p.Site })
	nodes := make([]surveyed, 0, len(live))
	var service plan.MeanService
	var startTimes []time.Duration
	for i, state := range live {
		r := state.entry(fn.Name)
		if r == nil {
			continue
		}
		nodes = append(nodes, surveyed{Node: state, NodeReport: r, index: i, current: r.Snapshot == fn.Snapshot})
		n := &nodes[len(nodes)-1]
		s.members = append(s.members, n)
		s.notePending(n)
		if n.room = state.roomFor(now, r); r.Ceiling != nil {
			n.room = min(n.room, *r.Ceiling)
		}
		if r.Stalled {
			n.room = min(n.room, r.Live-r.Overdue)
			n.NodeReport = new(*r)
			n.Limit = min(n.Limit, n.room)
		}
		n.vacant, s.vacant = n.room, s.vacant || n.room > r.Live
		s.entry, s.imported = s.entry.Add(r.Entry), s.imported.Add(r.Imported)
		service.Add(r.Ready, r.Service)
		s.claimed, s.open = s.claimed+r.Claimed, s.open+r.Open
		if r.StartTime > 0 {
			startTimes = append(startTimes, r.StartTime)
		}
	}
	if slices.Sort(startTimes); len(startTimes) > 0 {
		s.startTime = startTimes[len(startTimes)/2] // one node's stuck fork is no reason to staff far ahead
	}
	s.timed = service.Mean() > 0
	s.service = cmp.Or(service.Mean(), s.plan.Outlook.Service, tuning.UnknownService)
	for _, n := range s.members {
		n.speed = plan.RelativeSpeed(n.Service, s.service)
	}
	if moving := s.plan.Expecting || slices.ContainsFunc(s.members, (*surveyed).receiving); s.timed && (!moving || s.calmService == 0 || s.service < s.calmService) {
		s.calmService = s.service
	}
	if s.entry.Once < tuning.SustainedRate || p.Since == now {
		s.quietAt = now
	}
	// A draining node's instance needs a successor, though the planner that knew of its last request may have gone with that node.
	leaves := func(n *surveyed) bool { return n.Ready > 0 && n.Ceiling != nil && *n.Ceiling == 0 }
	if s.entry.Once+s.imported.Once > 1 || fn.Floor(s.hold) == 0 && slices.ContainsFunc(s.members, leaves) {
		s.activeAt = now
	}
	return s
}

// roomFor is the instances of a function that the node has room for. When heat
// is old, a node that has the image corrects it by saying what it can run.
func (n *Node) roomFor(now time.Duration, r *plan.NodeReport) int {
	room := min(n.Heat.Room, r.Live+n.Heat.FreeRoom)
	switch {
	case now-n.HeatAt <= tuning.SiteSlack || r.Copy == plan.None:
		return room
	case r.Limit < r.Rights:
		return r.Limit
	}
	return max(room, r.Limit)
}

func (s *survey) notePending(n *surveyed) {
	o := s.ordered[n.Name]
	if o == nil {
		return
	}
	confirmed := n.current && (n.Copy == plan.Arriving || n.Copy == plan.Whole)
	if confirmed || n.Refusal != "" || s.Now > o.at+tuning.OrderLasts || o.fetch.Snapshot != s.fn.Snapshot {
		delete(s.ordered, n.Name)
		return
	}
	n.pending = o.fetch
}

// measure works out what the function needs.
func (s *survey) measure() {
	s.checkPredictions()
	s.describeJob()
	s.weighCores()
	s.size()
}

// decide adds the function's order to those of each live node.
func (s *survey) decide(orders [][]plan.Order) {
	s.admitFullNodes()
	s.spreadImage()
	s.hurryIfSwamped()
	s.limitStarts()
	s.pairUp()
	s.assignInstances()
	s.bridgeLull()
	s.assignKeeps()
	s.moveRights()
	s.trackScaleOut()
	routes, toStay := s.routes(), s.plan.Outlook.Stay
	retrying := slices.IndexFunc(s.members, func(n *surveyed) bool { return n.Stalled }) // which it remains for a while after giving up
	for i, n := range s.members {
		outlook := s.plan.Outlook
		outlook.Retry = outlook.Retry && i == retrying
		stay := toStay > 0 && n.lone()
		toStay -= btoi(stay)
		orders[n.index] = append(orders[n.index], plan.Order{
			Function: s.fn.Name, Instances: n.target, Keep: n.keep, Fetch: n.pending, Follow: n.follow, Give: n.give, Recall: n.recall && n.give != nil, Retain: n.retain,
			Routes: &routes[i], Outlook: outlook, ScaleOut: s.scaleOut, Allowance: n.allowance(), Allotment: n.allotment,
			Unhurried: s.unhurried(n), Stay: stay,
		})
	}
}

// replacing is false while a successor starts, since the node ends no further instance until that is ready.
func (n *surveyed) replacing() bool { return n.Outgoing > 0 && n.Live == n.Ready }

func (n *surveyed) lone() bool { return n.replacing() && n.Ready == 1 }

func (s *survey) summary() plan.SiteSummary {
	sum := plan.SiteSummary{
		Function: s.fn.Name, Snapshot: s.fn.Snapshot, Entry: s.entry, Awaited: s.awaited, Own: s.own, Claimed: s.claimed,
		Want: s.want, Reserve: s.reserved(), Vacant: s.vacant, WouldBorrow: s.claim.WouldBorrow(), Lookahead: s.lookahead,
		Placeless: s.claim.Placeless(),
		Sustained: s.Now-max(s.quietAt, s.Since) > tuning.SustainedFor,
		Covered:   s.covered(), Doors: s.nextDoors(), HoldOrder: s.hold.Order, Pins: s.sumPins(),
		WantsStandby: s.standby.wantsImport || s.fillsStandby(), Unaware: len(s.members) < len(s.Nodes),
	}
	sum.Room, sum.Contested, sum.Checking = s.furtherRoom, s.furtherRoom, s.roomReturns && s.hold.Instances > 0
	if sum.Busy = s.entry.Sub(s.awaited).Once * s.service.Seconds(); s.coresFull {
		sum.Busy = min(sum.Busy, float64(s.total((*surveyed).lasting)))
	}
	if s.timed {
		sum.Service, sum.CalmService = s.service, s.calmService
	}
	for _, n := range s.members {
		ready := n.Ready
		if s.pins != nil { // a request that names nodes is not met by instances elsewhere
			ready = min(ready, s.pins[n.Name])
			sum.Elsewhere += n.Ready - ready
		}
		sum.Ready, sum.Live, sum.Rights, sum.Room = sum.Ready+ready, sum.Live+n.Live, sum.Rights+n.Rights, sum.Room+n.room
		sum.Limit, sum.Lasting, sum.Kept = sum.Limit+n.Limit, sum.Lasting+n.lasting(), sum.Kept+n.kept()
		sum.Leaving, sum.Overdue = sum.Leaving+n.Leaving, sum.Overdue+n.Overdue
		sum.CoveredNow += s.counted(n) * btoi(n.fast())
		sum.Contested += max(0, n.room-max(n.vacant, n.allotment.Room))
		sum.Starting, sum.Flow = sum.Starting+n.starting(), sum.Flow.Add(n.Flow)
		sum.Canaries += max(0, n.lasting()-(n.Ready-n.Canaries))
		sum.Failing += n.Failing
		sum.Departing += max(0, min(n.Live, n.Rights)-n.room)
		sum.Successors += btoi(s.forSuccessor(n) > n.Ready)
		sum.Unconfirmed += ready * btoi(n.NodeReport.HoldOrder < s.hold.Order)
		sum.Unwanted += max(0, n.Live-max(n.target, n.Ready))
		sum.Retired, sum.Tied = sum.Retired+n.Streaming+n.Stopping, sum.Tied || n.Tied
		sum.Outgoing += min(ready, n.Outgoing)
		sum.Replacing, sum.Lone = sum.Replacing+btoi(n.replacing()), sum.Lone+btoi(n.lone())
		sum.Checking = sum.Checking || n.Checking || n.Stalled
		if sum.Refusal == "" && n.Refusal != "" {
			sum.Refusal = n.Name + ": " + n.Refusal
		}
		sum.Capacity += float64(n.Capacity) * n.worth()
		sum.Lost, sum.Hosts = sum.Lost || n.Lost, sum.Hosts || s.fn.EverySite && n.hosts()
		sum.Outdated = sum.Outdated || (n.runs() || n.Outdated) && !n.complete()
		if n.expected() {
			sum.Useful += s.useful(n)
		}
		if s.brisk(n) {
			sum.Spendable += n.room
		} else if n.Serving {
			sum.Spendable += min(n.Rights, n.room)
		}
		sum.Users, sum.LargestRoom = sum.Users+btoi(n.usesRights()), max(sum.LargestRoom, n.room)
		sum.Sluggish += btoi(s.sluggish(n))
		if n.Capacity > 0 {
			sum.Serving, sum.Free = append(sum.Serving, n.Name), sum.Free+n.Free
		}
	}
	usable := min(sum.Limit, s.coresAllow((*surveyed).runs))
	sum.Unused = max(0, int(tuning.SlowStartFill*float64(usable)-max(s.claimed, s.presentLoad())))
	if s.Doubtful {
		sum.Ready, sum.Lasting, sum.Kept, sum.Unconfirmed = 0, 0, 0, 0 // nobody may be told of instances that have died since
		sum.Uncounted = sum.Live > 0
	}
	streams := s.streams()
	idlest := func(n *surveyed) int {
		return (1 + streams[n.Name]) * int(s.policy.SendTime(n.Heat, s.job, !n.complete()).Milliseconds())
	}
	sum.Holders = s.best(tuning.Few, (*surveyed).complete, idlest)
	if len(sum.Holders) == 0 {
		sum.Holders = s.best(tuning.Few, (*surveyed).cached, idlest)
	}
	arriving := func(n *surveyed) bool { return n.receiving() && !n.complete() }
	if sum.Arriving = s.best(tuning.Stripes, func(n *surveyed) bool { return arriving(n) && !s.lagging(n) }, idlest); len(sum.Arriving) == 0 {
		sum.Arriving = s.best(tuning.Few, arriving, idlest)
	}
	takesRights := func(n *surveyed) bool {
		return !n.Stalled && (n.Ceiling == nil || *n.Ceiling > n.Rights || *n.Ceiling > 0 && !n.Checking)
	}
	sum.Short = s.best(2*tuning.Few, takesRights, func(n *surveyed) int {
		if n.expected() && !s.slowerThanFleet(n, tuning.BriskWithin) {
			return n.Rights - n.room
		}
		return n.Rights
	})
	switch {
	case len(sum.Holders) > 0:
		sum.Copy = plan.Whole
	case len(sum.Arriving) > 0:
		sum.Copy = plan.Arriving
	default:
		sum.Filling = s.best(tuning.Few, (*surveyed).passesOn, byChildren(s.standbyChildren(disk)))
	}
	return sum
}

// best names the nodes with the lowest key among those that qualify.
func (s *survey) best(count int, qualifies func(*surveyed) bool, key func(*surveyed) int) []string {
	nodes := s.where(qualifies)
	slices.SortStableFunc(nodes, func(a, b *surveyed) int { return cmp.Compare(key(a), key(b)) })
	var names []string
	for _, n := range nodes[:min(count, len(nodes))] {
		names = append(names, n.Name)
	}
	return names
}

func (s *survey) where(qualifies func(*surveyed) bool) []*surveyed {
	var nodes []*surveyed
	for _, n := range s.members {
		if qualifies(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (s *survey) total(count func(*surveyed) int) int {
	total := 0
	for _, n := range s.members {
		total += count(n)
	}
	return total
}
