// Package scenario reads the description of a run (a fleet, its functions,
// their traffic and the faults that strike them) and makes the seeded draws
// that the real bench and the simulator share.
//
// Every draw is a function of the scenario alone, so two test beds given the
// same file and seed see the same round trips, data and arrivals. To run with
// another seed, set Scenario.Seed before drawing.
package scenario

import (
	"cmp"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/telemetry/purchase"
)

// A Scenario is one run. Its times count from the start of the traffic. It
// survives a round trip through JSON, which is how load generators receive it.
type Scenario struct {
	Name      string
	Seed      uint64
	Fleet     Fleet
	Functions []Function
	Deadline  time.Duration // an answer after this is late
	Score     Window        // the whole run unless the file says otherwise
	Events    []Event       // by time, and in the file's order within a time
}

// A Window is the half-open span [From, To).
type Window struct{ From, To time.Duration }

// Contains reports whether t lies in the window.
func (w Window) Contains(t time.Duration) bool { return w.From <= t && t < w.To }

// A Fleet is the machines and the links between them.
type Fleet struct {
	Sites            []int   // nodes in each site
	SiteLinkMbit     float64 // each way, shared by all of a site's nodes
	NodeLinkMbit     float64 // each way
	MinSiteRTT       time.Duration
	MaxSiteRTT       time.Duration
	NodeRTT          time.Duration // inside a site
	LinkSlots        int
	InstancesPerNode int     // shared by all functions
	NodeMemoryMB     int     // 0 means no limit
	StandbyMB        *int    // the most that a node keeps filled for functions that it is not running; nil leaves that to the node
	DiskCacheMB      int     // the most that a node caches on its disk, beside stored copies
	DiskMBPerS       float64 // bounds a node's reads of cached images, where nodes share a machine
	Slow             SlowNodes
	FenceAfter       time.Duration // of silence, before a node whose rights are needed is powered off; 0 means never
}

// A Function is one deployment of the checkout example, and its traffic.
type Function struct {
	Name           string
	Runtime        Runtime // empty leaves it to the command line
	Concurrency    int     // requests that an instance takes at once; 0 means 1; or AsShipped
	HeapMB         int
	Incompressible float64 // share of the heap that is random bytes
	WorkingSet     float64 // share of the records that make up one show; 0 means 1
	ColdStart      time.Duration
	Service        time.Duration // the mean
	ServiceP99     time.Duration // 0 means that every request takes Service
	Compute        time.Duration // of Service, this much is work on a core
	Payment        time.Duration // the mean of a call to the payment provider, on top of Service; 0 means no call
	Lookups        int
	Writes         int
	RequestKB      float64 // 0 means no padding
	Quota          int
	Priority       int      // the higher gets room first
	Calls          []string // the functions that each request calls, in turn; they never lead back to it
	WaitingRoom    bool
	Affinity       string // as in the manifest
	Start          Start
	Traffic        Traffic // has no RPS if the function is only called
}

// ShowShare is the share of the records that lookups stay within, between two moves of the hot set.
func (f Function) ShowShare() float64 { return cmp.Or(f.WorkingSet, 1) }

// AsShipped is the Concurrency of a function whose manifest has no such key.
const AsShipped = -1

// Lanes is how many requests an instance takes at once, by the product's own rule if that is left to it.
func (f Function) Lanes() int {
	if f.Concurrency != AsShipped {
		return max(f.Concurrency, 1)
	}
	shipped := manifest.New(f.Name)
	if f.Runtime.IsServer() {
		shipped.Runtime = manifest.RuntimeProcess
	}
	shipped.Concurrency = shipped.DefaultConcurrency() // the checkouts overlap as many as that may give
	return shipped.Lanes()
}

// Start says which instances run before the traffic begins.
type Start struct {
	Instances int
	Where     Where
	Nodes     int // how many hold them, with Spread; 0 means one each
}

// Where is a way to place the starting instances.
type Where string

const (
	Spread     Where = "spread"     // one a node, evenly over sites, the publishers among them
	Publishers Where = "publishers" // only on the two nodes that stored the snapshot
)

// Traffic is an open-loop Poisson load.
type Traffic struct {
	RPS           []Point // in rising time; the rate is zero outside them
	KeySkew       float64 // Zipf exponent over records
	SiteSkew      float64 // Zipf exponent over entry sites, the first being busiest
	HotSetMovesAt []time.Duration
	Retry         Retry
	Buyers        Buyers
	Purchase      purchase.Habit // with any Steps, RPS counts new buyers
}

// Buyers makes requests come from browsers. Each has an address and a new TLS and HTTP/2 connection of its own.
type Buyers struct {
	Requests int           // that each makes; 0 means that there are no browsers
	Think    time.Duration // between two of them
}

// A Point is the rate, in requests a second, at one moment.
type Point struct {
	At   time.Duration
	Rate float64
}

// Retry says how a refused buyer tries again.
type Retry struct {
	After time.Duration // from the refusal
	Max   int           // tries after the first; 0 means none
}

// An Event is a fault or an operator's action.
type Event struct {
	At        time.Duration
	Do        Action
	Target    Target        // empty for Publish and Scale
	Count     int           // how many targets; 1 by default
	For       time.Duration // 0 means until the run ends
	Disk      Disk          // Kill: what the node finds when it restarts
	OneWay    bool          // Partition
	Mbit      float64       // SlowLink
	Delay     time.Duration // SlowHost: what each payment takes longer
	Cores     float64       // Starve: the most processor time that the node and its instances get
	Function  string        // Publish and Scale
	Instances int           // Scale: the total
	Changed   *float64      // Publish: the share of records that get new data; nil means all
	Warmed    bool          // Publish: its warm-up is done before the run
}

// DamagesDisk reports whether a killed node finds its data changed.
func (e Event) DamagesDisk() bool { return e.Disk != "" && e.Disk != DiskKept }

// An Action is what an event does.
type Action string

const (
	Kill      Action = "kill"
	Pause     Action = "pause"
	Stop      Action = "stop" // by SIGTERM, so that the node drains first
	Partition Action = "partition"
	SlowLink  Action = "slow_link"
	StaleHeat Action = "stale_heat"
	FillSlots Action = "fill_slots"
	Starve    Action = "starve"
	Publish   Action = "publish"
	Scale     Action = "scale"
	// These two strike through a function's payment provider.
	SlowHost      Action = "slow_host"
	FailInstances Action = "fail_instances"
)

// IsFault reports whether the action strikes a target.
func (a Action) IsFault() bool { return a != Publish && a != Scale && !a.IsTrouble() }

// IsTrouble reports whether the action makes a function's own work go badly for a time.
func (a Action) IsTrouble() bool { return a == SlowHost || a == FailInstances }

// A Target says whom a fault strikes. It is resolved when the fault fires.
type Target string

const (
	BusiestParent Target = "busiest-parent"
	Publisher     Target = "publisher"
	AnyNode       Target = "any-node"
	AnySite       Target = "any-site"
	BusiestSite   Target = "busiest-site"
	Leader        Target = "leader"      // the node that leads etcd
	Planner       Target = "planner"     // the busiest site's
	Voter         Target = "voter"       // any node that embeds etcd
	MostRights    Target = "most-rights" // of those that do not, and never a site's last
	AnyInstance   Target = "any-instance"
	All           Target = "all"
)

// Disk is the state of a killed node's data when it restarts.
type Disk string

const (
	DiskKept    Disk = "kept"
	DiskEmpty   Disk = "empty"
	DiskOld     Disk = "old"
	DiskCorrupt Disk = "corrupt"
)

// Settle is how long a run may go on after its traffic has ended.
const Settle = 30 * time.Second

// MaxSilence is how long a client goes on using a node that owes an answer and sends nothing.
const MaxSilence = 100 * time.Millisecond

// Duration is when the last function's traffic ends.
func (s *Scenario) Duration() time.Duration {
	var end time.Duration
	for _, f := range s.Functions {
		if points := f.Traffic.RPS; len(points) > 0 {
			end = max(end, points[len(points)-1].At)
		}
	}
	return end
}

// Starves reports whether an event limits a node's processor time.
func (s *Scenario) Starves() bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool { return e.Do == Starve })
}

// HasBrowsers reports whether the gateways must speak TLS.
func (s *Scenario) HasBrowsers() bool {
	return slices.ContainsFunc(s.Functions, func(f Function) bool { return f.Traffic.Buyers.Requests > 0 })
}

// HasPurchases reports whether any buyers keep cookies, and make several steps.
func (s *Scenario) HasPurchases() bool {
	return slices.ContainsFunc(s.Functions, func(f Function) bool { return f.Traffic.Purchase.Steps > 0 })
}

// FunctionIndex returns the named function's place in Functions, or -1.
func (s *Scenario) FunctionIndex(name string) int {
	for i, f := range s.Functions {
		if f.Name == name {
			return i
		}
	}
	return -1
}

// Rate is the offered requests a second at a moment.
func (t Traffic) Rate(at time.Duration) float64 {
	for i := 1; i < len(t.RPS); i++ {
		a, b := t.RPS[i-1], t.RPS[i]
		if a.At <= at && at <= b.At && a.At < b.At {
			return a.Rate + (b.Rate-a.Rate)*float64(at-a.At)/float64(b.At-a.At)
		}
	}
	return 0
}

// Total is how many arrivals are expected.
func (t Traffic) Total() (total float64) {
	for i := 1; i < len(t.RPS); i++ {
		total += (t.RPS[i-1].Rate + t.RPS[i].Rate) / 2 * (t.RPS[i].At - t.RPS[i-1].At).Seconds()
	}
	return total
}

// PeakRate is the most requests a second that are ever offered.
func (t Traffic) PeakRate() float64 {
	var peak float64
	for _, p := range t.RPS {
		peak = max(peak, p.Rate)
	}
	return peak
}
