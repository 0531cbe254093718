// Package tuning holds the constants of node, site and fleet planning, each with its
// reason. A figure after "without" is what the simulator lost with that rule taken out;
// journal/decisions/prediction.md has those runs. A constant with no figure follows from the
// reason given, and was not searched.
package tuning

import "time"

// Measuring a node's speed.
const (
	// TestPeers is how many nodes a speed test pulls from. On rented machines one
	// connection carried 1.4 Gbit/s, and a node could take 3.5.
	TestPeers = 4
	// The gap between tests doubles from the first to the second, at which a test of
	// 12 MB costs a node under 2 Mbit/s. Without tests uneven-32 lost 0.90% for 0.50%.
	MinTestGap, MaxTestGap = 500 * time.Millisecond, time.Minute
	// TestIdleCPU is the idle share below which a node puts its tests off.
	TestIdleCPU = 0.7
	// ProgressSmoothing is the time constant of a running copy's measured rate. Without
	// that rate onsale-32 lost 0.25% for 0.06%.
	ProgressSmoothing = 300 * time.Millisecond

	// These stand in until something has been measured. Rented four-core machines took
	// 3 to 5 Gbit/s, and 4 to 10 ms of CPU for each megabyte that they relayed.
	DefaultLink      = 5e8    // bytes a second
	DefaultCopyCPU   = 6e-9   // core-seconds a byte
	DefaultDisk      = 1e9    // bytes a second, as from a modest NVMe drive
	LoadCPU          = 1.5e-9 // core-seconds for each byte that comes from the disk cache
	UnknownService   = 3 * time.Millisecond
	UnknownRoundTrip = 50 * time.Millisecond // between sites
	NodeRoundTrip    = time.Millisecond      // inside one; those machines had 1.25 ms
	// SlowStartRounds is the round trips that a new connection takes to fill a long path.
	SlowStartRounds = 10
)

// How many nodes get an image, and when.
const (
	// Horizon is how far ahead saved requests are counted: the length of a spike.
	Horizon = 10 * time.Second
	// MaxLookahead bounds the forecast, which further out is mostly a guess.
	MaxLookahead = 3 * time.Second
	// TargetFill is the share of its holders' room that a site plans to use. The rest is
	// for local forks, which need no planner. Without it uneven-32 lost 0.79% for 0.50%.
	TargetFill = 0.7
	// SurgeFactor is how far demand may yet grow once a surge shows, which is long before
	// its slope does. Without it onsale-32 lost 0.50% for 0.06%.
	SurgeFactor = 25
	// OnsetSettles is how long after a silence a steady load can pass for a surge.
	OnsetSettles = 750 * time.Millisecond
	// FloorHeadroom times a floor is copied for at once. A hold comes with a load, whose
	// forecast would add nodes only when every uplink is taken. Without it orphans-16 lost
	// 7.6% for 3.0%.
	FloorHeadroom = 1.75
	// SharedCopyCPU is the core-seconds that are set aside for each byte of a copy whose ends
	// share a machine. The copy takes about half, and leaves the rest to requests.
	SharedCopyCPU = 6e-9
	// A site is crowded, for one function, once the others want CrowdedShare of its room.
	CrowdedShare = 0.125
	// CrowdedStartCores is the share of a node's cores that one function's restores may then take, beside a higher priority.
	CrowdedStartCores = 0.25
	// CrowdedCopyGain is the instance-seconds that a copy must gain for each core-second that it takes from other busy functions.
	CrowdedCopyGain = 2
	// WaveLasts is how many times its usual time a copy on shared cores may hold up others.
	WaveLasts = 3
	// Jitter is the share by which predicted times are shaken before they are compared,
	// so that planners with the same old reports do not all choose the same node.
	Jitter = 0.1
	// CopyPaysAfter is roughly when forwarding one instance's worth of requests has taken
	// as much CPU as a copy would. On 100 nodes it left 1 hop in 100 requests, for 9.
	CopyPaysAfter = 10 * time.Second

	// ImportThreshold is the load, in busy instances, that earns a site a copy at once. So
	// do SustainedRate requests a second, if they are kept up for SustainedFor.
	ImportThreshold             = 1
	SustainedRate, SustainedFor = 5, 5 * time.Second
	// LastCopyFor is how long a site's silent holder is asked before another site is.
	LastCopyFor = 2 * time.Second
	// OrderLasts is how long a choice of nodes stands while others build on it: an
	// unconfirmed fetch, or a site's next receivers. With the latter chosen anew at
	// every step uneven-32 lost 0.77% for 0.50%.
	OrderLasts = time.Second
	// RefusalLasts is how long a node that turned a fetch down is left alone.
	RefusalLasts = 2 * time.Second

	// Stripes is how many shares an image has on its way between sites, and Peers the
	// most nodes that one pulls from within its site. With 11, sites of 20 had two groups,
	// and burst-320 brought 1.31 images into a site for 1.06.
	Stripes, Peers = 8, 23
	// An import has a connection for each ImportStreamBytes that its path holds, and at most NodeImportStreams
	// to one node. Without those beyond two for each stripe, burst-16 was ready after 0.83 s for 0.78.
	ImportStreamBytes, NodeImportStreams = 128 << 10, 16
	// LeastStreamBytes is what each of those must have to carry. With less, much of the image would be
	// asked for in the first windows, before the peers had heard each other's claims.
	LeastStreamBytes = 8 << 20
	// Spares is how many further sources a site's copies may choose from.
	Spares = 12
	// Few is the length of the lists of nodes that a site offers the lead.
	Few = 4

	// StandbyCalm is how long no image must have moved for demand before a standby copy starts.
	// ReleaseCalm is the same after a publish, whose copies for the nodes that hold the last snapshot go first.
	StandbyCalm, ReleaseCalm = 3 * time.Second, time.Second
	// SpikeShare is the share of a site's room that demand must want, within Horizon of a surge, for standby copies to stop.
	SpikeShare = 0.25
	// CacheCalm is how long after a surge no cached copy makes way for another, unless that is the site's first. The
	// one is gone before the other is whole, and the next surge would stop the exchange halfway.
	CacheCalm = time.Minute
	// A node with SpareCPU of its cores idle, and a link of SpareLink bytes a second, does not notice a standby copy.
	SpareCPU, SpareLink = 0.6, 3e8
	// StandbyChildren is the most standby copies that a node or a site sends at once.
	StandbyChildren = 2
	// StandbyStripes keep a long link full, where one connection's window would not.
	StandbyStripes = 4
)

// SlowStartFill is how busy instances are planned to be if they start slowly. The rest
// carries a rise until it has been noticed and more have started. journal/decisions/slow-starts.md has the evidence.
const SlowStartFill = 0.7

// Priority. journal/decisions/priority.md has the evidence.
const (
	// ClaimPatience stands in for the start time of quicker functions, in how long room is kept from them.
	ClaimPatience = 250 * time.Millisecond
	// InflowPatience is how long the lead must have expected other sites' load, before room is taken for it.
	InflowPatience = 300 * time.Millisecond
	// FairCores is how near a function may grow to an even share of full cores with its busiest equal. At 1 they would outbid each other.
	FairCores = 0.85
	// LoanPatience is how long a callee waits for its caller's instance to end, before another site may lend it a place.
	LoanPatience = 5 * time.Second
	// TokenLoad is the busy instances for which a site is asked to start one, for calls that another has no place for.
	TokenLoad = 0.1
	// SlowEnd is how long an instance must take to end for a ramp to be mostly over by then.
	SlowEnd, SlowEndRemembered = 2 * time.Second, 10 * time.Minute
	// KeptSlots is the share of a node's link slots that a function leaves to active ones of a higher priority.
	KeptSlots = 0.5
)

// Instances and cores. journal/decisions/cores.md has the evidence.
const (
	// CoresLinger outlasts a wave of starts, which fills the cores only for a moment.
	CoresLinger = 500 * time.Millisecond
	// Overrun is how long demand must have been beyond a site's instances to be more than a burst.
	Overrun = time.Second
	// ClaimedCores is the share of its cores that a node's functions may grow into though none is idle.
	// It is below what they get when their own requests fill the machine, or they would grow without end.
	ClaimedCores = 0.3
	// ContestedCores is the idle share below which it matters what else grows with a function's requests.
	ContestedCores = 0.4
	// Cores are full below an idle share of FullCores. Instances are then thinned out if each gets Oversubscribed times less than it did.
	FullCores, Oversubscribed = 0.1, 3.0
	// WorthAStart is how many times the answers one more instance must bring, when it would get under half of the cores that it could use.
	WorthAStart = 1.06
)

// Requests between a site's nodes. journal/decisions/planning-messages.md has the evidence.
const (
	// PeersOffered is how many of its site's nodes one node may send requests to. One with many
	// requests is offered PeersMargin times the nodes that they would keep busy, if those are more.
	PeersOffered, PeersMargin = 24, 4
)

// Requests between sites.
const (
	// Utilization is how busy a site's instances may be before it spills.
	Utilization = 0.88
	// CallerCapacity is the part of that which holds for a function that calls others. One hop costs less than a queue at each of them.
	CallerCapacity = 0.85
	// StandbySites is how many serving sites each site keeps connections to, in case its
	// own nodes cannot cope before the next plan.
	StandbySites = 3
	// CutOff is the distance between sites that cannot reach each other. Any other
	// site is nearer, but the pair is still tried when there is no other.
	CutOff = time.Minute
)

// Quota rights. journal/decisions/quota.md and journal/decisions/uneven-nodes.md have the evidence.
const (
	// RebalanceEvery leaves time for one round of moves to reach the ledger.
	RebalanceEvery = 400 * time.Millisecond
	// RightsMove is about how long rights take to reach another node. A floor does not wait
	// for a copy that will end more than that, and a quarter, after enough others. Waiting
	// a whole copy longer made calm-32 take 4.1 s on machines that had room after 2.1.
	RightsMove = 150 * time.Millisecond
	// RightsPatience is how long a planner counts on rights that have not come.
	// Without a limit burst-32 lost 15.0% for 14.3%.
	RightsPatience = 600 * time.Millisecond
	// RecallShare is the most of a site's rights that one round takes from running
	// instances. They serve nobody until the ledger has moved them.
	RecallShare = 0.125
	// SurvivorsFill is how busy a chain of calls should leave the rights outside any one site, if those had to carry all of it.
	SurvivorsFill = 0.6
	// OwnMargin keeps noise in two sites' demand from passing rights to and fro.
	OwnMargin = 0.05
	// When the quota is spent, a node whose requests take SluggishBy times the
	// fleet's mean gives up a right each round, and one under BriskWithin may get it.
	// Such a node is usually short of CPU, and gets no less done with fewer instances.
	SluggishBy, BriskWithin = 1.5, 1.25
)

// Scale requests, which must end within 30 s. journal/decisions/holds.md has the evidence.
const (
	// ScaleOutLimit leaves a margin for a change of planner.
	ScaleOutLimit = 20 * time.Second
	// WitnessWaits is how long another site waits to hear how an automatic one ended,
	// and WitnessEvery how often it is told.
	WitnessWaits, WitnessEvery = ScaleOutLimit + 5*time.Second, time.Second
	// Witnesses is how many sites are told. Each waits WitnessTurn longer than the one
	// before, which leaves the last within 30 s.
	Witnesses, WitnessTurn = 3, 3 * IdlePeriod
	// ImagePatience is how long a floor waits for another site's images, before the
	// nodes that can fork now are asked to make it up.
	ImagePatience = 10 * time.Second
	// FitPatience is how long a new minimum that fills the quota waits for nodes to say
	// whether they can run it. A node's first trial of CRIU takes about a second.
	FitPatience = 5 * time.Second
	// BriefOutage is how long rights that went out of reach are expected back. It
	// covers a restart or a blip of a link, and leaves a scale request time to use them.
	BriefOutage = 10 * time.Second
	// SettleTime is how long a fleet that has all it can get is watched for more.
	// Rights on the move, and a site between planners, are missing for less.
	SettleTime = 2 * time.Second
	// Renewal is the time that a hold is given, whenever it has less than half of
	// that left and its request is still open. Half is enough to reach every node.
	Renewal = 2 * time.Second
)

// Messages, and finding a planner. journal/decisions/splits.md and journal/decisions/stalls.md have the evidence.
const (
	// Periods of the messages within a site and between sites while there is
	// traffic or change, and of both otherwise.
	SitePeriod  = 25 * time.Millisecond
	FleetPeriod = 50 * time.Millisecond
	IdlePeriod  = 500 * time.Millisecond
	// A planner's processor time for a message, for each function in that, and for deciding on one function of one node or site.
	MessageCost, EntryCost, DecisionCost = 30 * time.Microsecond, 2 * time.Microsecond, 8 * time.Microsecond
	// Those periods grow, up to LongestPeriod, as far as keeps a site's planner to these shares of a core, and the lead to
	// LeadShare for both. journal/decisions/planning-tempo.md has the evidence.
	MessagesShare, DecisionsShare, LeadShare = 0.09, 0.16, 0.3
	LongestPeriod                            = 200 * time.Millisecond
	// StaysAlert is how long a node keeps reporting often after a change.
	StaysAlert = time.Second
	// MinGap keeps a run of urgent events from becoming a run of messages.
	MinGap = 4 * time.Millisecond

	// How overdue a message may be before its sender is given up.
	SiteSlack  = 150 * time.Millisecond
	FleetSlack = 300 * time.Millisecond
	// A node whose turns come later than OrdinaryLateness adds GraceFactor times the excess to those, up to MaxGrace.
	OrdinaryLateness, GraceFactor, MaxGrace = 10 * time.Millisecond, 8, 2 * time.Second
	// LatenessFades outlasts the gaps between the bursts of messages that make a planner late.
	LatenessFades = 5 * time.Second
	// How long a new planner, or a new lead, waits for the rest to report before it decides
	// anything. They give up on the old one at about the same moment.
	PlannerWarmUp = 60 * time.Millisecond
	LeadWarmUp    = 250 * time.Millisecond
	// CatchUpWait is how long a node without etcd goes on planning for one that has a newer catalog.
	CatchUpWait = 5 * time.Second
	// SpareLeads is how many sites offer a node that is unlikely to be a planner
	// too. Those come first in the order of succession as lead.
	SpareLeads = 5

	// RelayProbes is how many nodes are asked at once to reach a leader that is overdue.
	RelayProbes = 3
	// MaxRelays bounds the nodes that one message passes through.
	MaxRelays = 4

	// A planner times the round trips to ProbesAtFirst other sites in each step until it has
	// asked all, and then to one in each ProbeEvery. It tells the lead in each RetellEvery.
	ProbesAtFirst           = 8
	ProbeEvery, RetellEvery = time.Second, 2 * time.Second
	// MaxUnanswered is the idle periods without an answer that make a site unreachable.
	MaxUnanswered = 2
)

// These follow from the periods.
const (
	// ReactionTime is from a change in demand to the order that answers it.
	ReactionTime = 2 * SitePeriod
	// KeepLingers is how long a node must have been told to keep fewer instances
	// before it does. Those that were counted instead may have been let go just
	// before, and that takes a report to show. A longer wait keeps a burst's overshoot.
	KeepLingers = FleetPeriod
	// MissedWithin is how long the lead may go on counting a node that has fallen
	// silent. A surplus waits so long, since a destroyed right is gone for good.
	MissedWithin = 2*IdlePeriod + SiteSlack + FleetSlack
)
