// Package tuning holds the planners' constants, each with its reason.
// journal/prediction.md has the runs that the figures come from.
package tuning

import "time"

// Measuring a node's speed.
const (
	// TestPeers is how many nodes a speed test pulls from. On rented machines one
	// connection carried 1.4 Gbit/s, and a node could take 3.5.
	TestPeers = 4
	// TestIdleCPU is the idle share below which a node puts its tests off.
	TestIdleCPU = 0.7
	// The gap between tests doubles from the first to the second. At its longest, a
	// test of 12 MB costs a node under 2 Mbit/s.
	MinTestGap, MaxTestGap = 500 * time.Millisecond, time.Minute
	// ProgressSmoothing is the time constant of a running copy's measured rate.
	ProgressSmoothing = 300 * time.Millisecond

	// DefaultLink, in bytes a second, and DefaultCopyCPU, in core-seconds a byte, stand in
	// until some node of the site has measured. Rented four-core machines gave 3 to 5 Gbit/s,
	// and took 4.4 ms of the node's own CPU for each megabyte, and as much again in the kernel.
	DefaultLink, DefaultCopyCPU = 5e8, 6e-9
)

// Placing copies.
const (
	// Horizon is how far ahead saved requests are counted: the length of a spike.
	Horizon = 10 * time.Second
	// MaxLookahead bounds the forecast, which further out is mostly a guess.
	MaxLookahead = 3 * time.Second
	// TargetFill is the share of its holders' room that a site plans to use. The rest
	// is for local forks, which need no planner.
	TargetFill = 0.7
	// Jitter is the share by which predicted times are shaken before they are compared,
	// so that planners with the same old reports do not all choose the same node.
	Jitter = 0.1
	// SlowStartRounds is the round trips that a new connection takes to fill a long path.
	SlowStartRounds = 10
)

const (
	// Periods of the messages within a site and between sites while there is
	// traffic or change, and of both otherwise.
	SitePeriod  = 25 * time.Millisecond
	FleetPeriod = 50 * time.Millisecond
	IdlePeriod  = 500 * time.Millisecond

	// How overdue a message may be before its sender is given up.
	SiteSlack  = 150 * time.Millisecond
	FleetSlack = 300 * time.Millisecond

	// MinGap keeps a run of urgent events from becoming a run of messages.
	MinGap = 4 * time.Millisecond
)

const (
	ProbesAtFirst = 8 // each step, until every site has been asked once
	ProbeEvery    = time.Second
	RetellEvery   = 2 * time.Second
	// The sites that get this one's spill, and those that owe an answer, are asked
	// every CheckEvery. After MaxUnanswered such rounds a site is unreachable.
	CheckEvery    = 500 * time.Millisecond
	MaxUnanswered = 2
)

// SpareLeads is how many sites offer a node that is unlikely to be a planner
// too. Those come first in the order of succession as lead.
const SpareLeads = 5

// ImagePatience is how long a floor waits for images that are on their way, before
// the nodes that can fork now are asked to make it up. Copies on slow links take
// less, but one behind a paced release can outlast a scale request.
const ImagePatience = 10 * time.Second

// ImportThreshold is the load, in busy instances, that earns a site a copy at once.
const ImportThreshold = 1

const LastCopyFor = 2 * time.Second

const (
	// RecallShare is the most of a site's rights that one round takes from running
	// instances. They serve nobody until the ledger has moved them.
	RecallShare = 0.125
	// OwnMargin keeps noise in two sites' demand from passing rights to and fro.
	OwnMargin = 0.05
	// BriefOutage is how long rights that went out of reach are expected back. It
	// covers a restart or a blip of a link, and leaves a scale request time to use them.
	BriefOutage = 10 * time.Second
	// MissedWithin is how long the lead may go on counting a node that has fallen
	// silent. A surplus waits so long, since a destroyed right is gone for good.
	MissedWithin = 2*IdlePeriod + SiteSlack + FleetSlack
)

// StandbySites is how many serving sites each site keeps connections to, in case its
// own nodes cannot cope before the next plan.
const StandbySites = 3

// Renewal is the time that a hold is given, whenever it has less than half of
// that left and its request is still open. Half is enough to reach every node.
const Renewal = 2 * time.Second

const (
	// KeepLingers is how long a node must have been told to keep fewer instances
	// before it does. Those that were counted instead may have been let go just
	// before, and that takes a report to show. A longer wait keeps a burst's overshoot.
	KeepLingers = FleetPeriod
)

const (
	// LeadWarmUp is how long a new lead waits for the other sites to report.
	LeadWarmUp = 250 * time.Millisecond
	// CutOff is the distance between sites that cannot reach each other. Any other
	// site is nearer, but the pair is still tried when there is no other.
	CutOff = time.Minute
	// UnknownRoundTrip stands in for one that has not been measured.
	UnknownRoundTrip = 50 * time.Millisecond
)

const (
	// RefusalLasts is how long a node that turned a fetch down is left alone.
	RefusalLasts = 2 * time.Second
	// StaysAlert is how long a node keeps reporting often after a change.
	StaysAlert = time.Second
)

// PlannerWarmUp is how long a new planner waits for the rest of its site to
// report before it decides anything. Members give up on the old one at about
// the same moment.
const PlannerWarmUp = 60 * time.Millisecond

// NodeRoundTrip is the round trip inside a site, with a relay's own delay.
const NodeRoundTrip = time.Millisecond

const (
	// DoorsLast keeps the choice of doors steady, since the lead builds on it.
	DoorsLast = time.Second
	// CopyPaysAfter is roughly when forwarding one instance's worth of requests
	// has taken as much CPU as a copy of the image would.
	CopyPaysAfter = 10 * time.Second
	// OnsetSettles is how long after a silence a steady load can pass for a surge.
	OnsetSettles = 750 * time.Millisecond
	// RightsPatience is how long a planner counts on rights that have not come.
	RightsPatience = 600 * time.Millisecond
)

const (
	// ReactionTime is from a change in demand to the order that answers it.
	ReactionTime = 2 * SitePeriod
)

// FaultBytes is what one page fault fetches. It only orders the lazy parents.
const FaultBytes = 64 << 10

// RebalanceEvery leaves time for one round of moves to reach the ledger.
const RebalanceEvery = 400 * time.Millisecond

// When the quota is spent, a node whose requests take SluggishBy times the
// fleet's mean gives up a right each round, and one under BriskWithin may get it.
// Such a node is usually short of CPU, and gets no less done with fewer instances.
const SluggishBy, BriskWithin = 1.5, 1.25

// Utilization is how busy a site's instances may be before it spills.
const Utilization = 0.88

// ScaleOutLimit leaves a margin below the promised 30 s, for a change of planner.
const ScaleOutLimit = 20 * time.Second

const (
	// StandbyCalm is how long no image must have moved for demand, and no snapshot
	// been published, before a standby copy starts.
	StandbyCalm = 3 * time.Second
	// StandbyChildren is the most standby copies that a node or a site sends at once.
	StandbyChildren = 2
	// StandbyStripes keep a long link full, where one connection's window would not.
	StandbyStripes = 4
)

const (
	// Few is the length of the lists of nodes that a site offers the lead.
	Few = 4
	// UnknownService stands in until some node has timed the function.
	UnknownService = 3 * time.Millisecond
	// SustainedRate, kept up for SustainedFor, earns a site its own copy even
	// though it would not keep one instance busy.
	SustainedRate = 5 // requests a second
	SustainedFor  = 5 * time.Second
)

// OrderLasts is how long an unconfirmed fetch is repeated before it is planned anew.
const OrderLasts = time.Second

const (
	// RelayProbes is how many nodes are asked at once to reach a leader that is overdue.
	RelayProbes = 3
	// MaxRelays bounds the nodes that one message passes through.
	MaxRelays = 4
)

// SettleTime is how long a fleet that has all it can get is watched for more.
// Rights on the move, and a site between planners, are missing for less.
const SettleTime = 2 * time.Second

const (
	// Stripes is how many shares an image has on its way between sites, and Peers the
	// most nodes that one pulls from within its site.
	Stripes, Peers = 8, 11
)
