package plan

import (
	"time"

	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/delta"
	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/room"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/standby"
)

// A Message goes from one agent to another, and has one field set. Any message
// may be lost or late: each states all of what is active, and the next replaces it. Idle
// functions are sent when they change; see package delta. On the wire a field costs only when it
// changes; see Codec. So fields are plain data, and nobody changes a message once it is sent or read.
type Message struct {
	Report     *Report     // member to planner
	Orders     *Orders     // planner to member
	SiteReport *SiteReport // planner to lead
	Plan       *Plan       // lead to planner
	Probe      *Probe
	Relayed    *Relayed  `cbor:",omitempty"`
	Openings   *Openings `cbor:",omitempty"` // planner to witness
	Resend     *Resend   `cbor:",omitempty"`
}

// A Relayed message goes round a link that is cut.
type Relayed struct {
	Back    []string // the nodes before the one that sent this; the last wrote the message
	Ahead   []string // those after the one that gets this; the last is to read it
	Message *Message
}

// A Beat opens each of the four periodic messages.
type Beat struct {
	Next  time.Duration // the next one is sent within this time
	Grace time.Duration `cbor:",omitempty"` // or this much later, if the sender is short of processor time
	// Holds are the explicit requests that the receiver may not have seen.
	// HoldStamp sums up those that the sender has.
	Holds     []Hold
	HoldStamp uint64
	Delta     delta.Header `cbor:",omitzero"` // for the message's Functions
	Rooms     []room.Word  `cbor:",omitempty"`
}

// A Copy is how much of a snapshot a node, or a site's best node, has.
type Copy uint8

const (
	None Copy = iota
	Arriving
	Stored // on disk, not in memory
	Whole
)

// A Report is a node's state.
type Report struct {
	Beat
	Heat      *heat.Report
	Functions []NodeReport
	// StandbyBytes is the limit on the images that planners may have it keep idle.
	StandbyBytes int64          `cbor:",omitempty"`
	CacheBytes   int64          `cbor:",omitempty"` // the same for its disk cache
	Catalog      CatalogVersion `cbor:",omitzero"`
}

// A CatalogVersion says how far a node's copy of the catalog has got. Only revisions of one epoch compare.
type CatalogVersion struct {
	Epoch    uint32 // a hash of its name
	Revision int64  // of the last change
}

// A NodeReport is one function's state on one node.
type NodeReport struct {
	Local
	Entry, Imported demand.Trend
	Calls           *Calls        `cbor:",omitempty"`
	Remaining       time.Duration `cbor:",omitempty"` // until an Arriving copy is predicted to be whole
	Refusal         string        // why it turned down the last fetch, if that was recent
	ScaleOut        *ScaleOut     // echoed, so that it outlives the planner, and ends on no older report
	HoldOrder       int64         `cbor:",omitempty"` // of the newest hold that it has heard of
	Keep            int           `cbor:",omitempty"` // ready instances that it will not end until it is told otherwise
}

// Local is what a node can see of a function by itself.
type Local struct {
	Function string
	Snapshot string // the newest that the node knows of
	Copy     Copy
	Arrived  float64         `cbor:"-"`          // the share of an Arriving copy that is here
	Standby  standby.Holding `cbor:",omitempty"` // a copy that is Filling does not show in Copy
	Disk     standby.Holding `cbor:",omitempty"` // Idle is a cached copy, which does not show in Copy, and Resident a stored one
	Parents  []string        // see source.Machine.Parents; while Arriving or Filling
	Serving  bool            // it can fork now, perhaps from an older snapshot
	Slow     bool            // but its clones would wait for pages
	Speed    float64         // of its clones then, from 0 to 1
	Urgent   bool            `cbor:",omitempty"` // it must soon stop the older snapshot, so its copy cannot wait its turn
	Outdated bool            `cbor:",omitempty"` // it has an older snapshot's image, and keeps that until it has the newest

	Ready    int // instances
	Outgoing int `cbor:",omitempty"` // of those, the ones that another snapshot's are replacing now
	Canaries int `cbor:",omitempty"` // of those, the ones of a split's smaller side
	Ending   int `cbor:",omitempty"` // of those, the ones that will soon be replaced for their memory
	Failing  int `cbor:",omitempty"` // of those, the ones that fail their requests
	Live     int // with those starting and those on their way out
	Rights   int
	Leaving  int `cbor:",omitempty"` // of those, set aside for a gift
	Limit    int // instances that usable rights and room allow
	Capacity int // instances that it has or can have at once
	// Of Live, Streaming are retired and wait for their streams. Stopping are the other retired ones that have not ended at once.
	Streaming, Stopping int `cbor:",omitempty"`
	// Of Ready, Bound have lately served buyers with affinity, and Revisited have had some come back.
	Bound, Revisited int `cbor:",omitempty"`
	// Tied says that an instance has lasting streams. Retired for its right, it would serve nobody for all of their grace.
	Tied bool `cbor:",omitempty"`
	// Stalled says that a start is overdue, or has just been given up for that. Overdue are those of Live not to count on.
	Stalled bool `cbor:",omitempty"`
	Overdue int  `cbor:",omitempty"`
	// Ceiling is the most instances that it has memory for, where each needs its
	// own, or 0 if it does not fit the snapshot. Otherwise it is nil.
	Ceiling *int `cbor:",omitempty"`
	// MemoryBound says that nothing but free memory sets Ceiling. InstanceBytes is what is set aside for each instance.
	MemoryBound   bool  `cbor:",omitempty"`
	InstanceBytes int64 `cbor:",omitempty"`
	// Checking says that it does not yet know whether it fits the snapshot, or that it alone
	// lacks etcd and can take no rights, so Ceiling may soon rise.
	Checking bool `cbor:",omitempty"`
	Lost     bool `cbor:",omitempty"` // see route.Router.Lost

	Usage     pool.Usage    `cbor:",omitzero"`
	Flow      pool.Flow     `cbor:",omitzero"`
	Service   time.Duration // 0 if unknown
	StartTime time.Duration
	// NextReady is how soon the first of the instances that are starting should be ready, if starts are slow.
	NextReady time.Duration `cbor:",omitempty"`

	// Of the requests that are open now. Claimed is the fewest instances that the slow ones need, and
	// Open the most that all of them could keep busy.
	Claimed, Open float64 `cbor:",omitempty"`
	Lingering     int     `cbor:",omitempty"` // have run for longer than tuning.SlowEnd
	Free          int     `cbor:",omitempty"` // lanes

	// Requests since the node started, from clients and from other sites.
	// Refused ones count too.
	Entered, FromOtherSites uint64
	CallCounts              CallCounts `cbor:"-"`
}

// Orders are a planner's wishes for one node.
type Orders struct {
	Beat
	Functions   []Order
	UsualHeldUp int `cbor:",omitempty"` // see weight.Usual
}

// An Order is for one function on one node.
type Order struct {
	Function  string
	Idle      bool `cbor:",omitempty"` // the next order comes when there is a change
	Instances int
	Allowance pool.Allowance  `cbor:",omitzero"`
	Allotment allot.Allotment `cbor:",omitzero"`
	// Keep is the node's part of the ready instances that make up the floor, or nil
	// if the planner cannot tell. The node acts on Agent.Keep, which follows it.
	Keep      *int `cbor:",omitempty"`
	Stay      bool `cbor:",omitempty"` // the node is one of Outlook.Stay
	Fetch     *Fetch
	Follow    *Fetch         `cbor:",omitempty"` // other peers and sources for an image that is on its way
	Unhurried bool           `cbor:",omitempty"` // that image should leave the cores to requests
	Give      map[string]int // rights; sent once
	Recall    bool           `cbor:",omitempty"` // instances are retired to free them, if need be
	Retain    int            `cbor:",omitempty"` // rights that Give must leave the node
	Routes    *route.Table
	Outlook   Outlook
	ScaleOut  *ScaleOut

	Worth       float32 `cbor:",omitempty"` // of this node's copy: see package standby
	Standby     *Fetch  `cbor:",omitempty"` // a slow copy into standby memory
	Brisk       bool    `cbor:",omitempty"` // no buyer would notice that copy, so it need not be slow
	Cache       *Cache  `cbor:",omitempty"`
	StopStandby bool    `cbor:",omitempty"` // demand needs the links
}

// A Fetch tells a node to get an image.
type Fetch struct {
	Snapshot string
	Feed     source.Feed
	// Timed says that the node's own link and cores should set the copy's pace, and not
	// its parents or a release's pacing. The node may then learn from the time it takes.
	Timed bool `cbor:",omitempty"`
}

// A Cache tells a node to copy a snapshot into its disk cache, slowly.
type Cache struct {
	Fetch
	Displaces []string `cbor:",omitempty"` // the functions whose cached copies may make way for it
}

// An Outlook is the lead's view of a function, passed down to every node.
type Outlook struct {
	Floor      int    // this site's part of the hold or the minimum
	HoldOrder  int64  // of the hold that the lead was working to
	Placement  uint32 `cbor:",omitempty"` // of that hold, by which FleetReady is counted
	FleetReady int    // may be too few, so only NoneReady says that there are none
	// NoneReady says that no node within reach has a ready instance. It is false while the lead cannot tell.
	NoneReady bool `cbor:",omitempty"`
	// Unconfirmed are those of FleetReady whose nodes have not reported since
	// they heard of that hold. They may have died before it was asked for.
	Unconfirmed int `cbor:",omitempty"`
	Outgoing    int `cbor:",omitempty"` // those of FleetReady that are being replaced
	// Stay is how many of this site's SiteSummary.Lone nodes should keep their instance until others have replaced theirs.
	Stay int `cbor:",omitempty"`
	// Lasting are those of FleetReady that may stay, and Starting the instances that are on their way.
	Lasting, Starting int `cbor:",omitempty"`
	FleetRoom         int // of the nodes that the lead can reach
	FleetHeld         int // their rights
	// Canaries are those of Lasting that run a split's smaller side.
	Canaries int `cbor:",omitempty"`
	// Failing are the ready ones that fail their requests.
	Failing int `cbor:",omitempty"`
	// Overdue are starts that have taken far longer than usual. They are not among Starting.
	Overdue int `cbor:",omitempty"`
	// Retry asks this site, and in an order this node, to give up one of those.
	Retry bool `cbor:",omitempty"`
	// Departing is as in SiteSummary.
	Departing int `cbor:",omitempty"`
	// FleetWanted is the instances that demand, a hold, the minimum or a schedule calls for.
	FleetWanted int `cbor:",omitempty"`
	// Busy is the whole instances that the requests would keep busy, as far as cores allow, and 1 at least if there are any.
	// It stays above Running while the instances are too few on average: see demand.Backlog.
	Busy int `cbor:",omitempty"`
	// LanesEach is the requests that each instance may run at once, on average, while more would get no more answers. It is 0
	// otherwise. See demand.Saturation.
	LanesEach float64 `cbor:",omitempty"`
	// Bare are the sites with no image, and none on its way, of a function that asks for one in each.
	Bare int `cbor:",omitempty"`
	// Awaiting says that other rights went out of reach so lately that they may
	// well come back, or that a node which is Checking may yet add to FleetRoom.
	Awaiting bool `cbor:",omitempty"`
	// NoSpare says that the minimum's instances use every right, so none can go to a node that the hold names.
	NoSpare bool `cbor:",omitempty"`
	// Uneven are ready on named nodes above their shares, and count for the hold where NoSpare keeps them there.
	Uneven int `cbor:",omitempty"`
	// NoCopy says that none of those nodes has an image to fork or to send.
	NoCopy bool `cbor:",omitempty"`
	// Unservable says that for some time they have had no instance, and have
	// lacked an image, a right or room for one.
	Unservable bool `cbor:",omitempty"`
	// Refusal is why one of them has just failed to fetch or to fork.
	Refusal string `cbor:",omitempty"`
	Service time.Duration
}

// Running is the instances that are known to be ready, whichever nodes a hold names.
func (o Outlook) Running() int { return max(o.FleetReady, o.Lasting) }

// Short reports whether fewer instances are ready than are wanted.
func (o Outlook) Short() bool { return min(o.FleetReady, o.Lasting) < o.FleetWanted }

// A ScaleOut is a site's automatic request for more instances, still open.
type ScaleOut struct {
	ID     string
	Wanted int
	Age    time.Duration
}

// A SiteReport is a site's state, summed by its planner.
type SiteReport struct {
	Beat
	Nodes      int                      // that are reporting
	RoundTrips map[string]time.Duration // to other sites; sent now and then
	// Unreachable are the other sites that do not answer this one.
	Unreachable []string `cbor:",omitempty"`
	Functions   []SiteSummary
	Catalog     CatalogVersion `cbor:",omitzero"` // the planner's own
	// Behind says that the planner cannot catch up with a newer one.
	Behind bool `cbor:",omitempty"`
	// Partial says that the planner is new, and has yet to come to some idle functions.
	Partial bool `cbor:",omitempty"`
}

// A SiteSummary is one function's state in one site.
type SiteSummary struct {
	Function     string
	Snapshot     string
	Copy         Copy
	WantsStandby bool   `cbor:",omitempty"` // it would take a standby copy from another site, or is taking one
	Unaware      bool   `cbor:",omitempty"` // some node that reports has not heard of the function
	Outdated     bool   // some node serves an older snapshot
	Refusal      string `cbor:",omitempty"` // as in Outlook
	Checking     bool   `cbor:",omitempty"` // some node is, or is Stalled, or a hold may soon get a callee's room
	Lost         bool   `cbor:",omitempty"` // some node is

	Entry demand.Trend
	// Awaited is the part of Entry that is calls yet to be made. It needs instances, but no route.
	Awaited   demand.Trend `cbor:",omitzero"`
	Sustained bool         // requests have kept coming for a good while
	// Now, and before images began to move; 0 if unknown.
	Service, CalmService time.Duration

	// Replacing are its nodes that may be about to end an outgoing instance, and Lone those of them that have no other.
	Replacing, Lone int `cbor:",omitempty"`
	// Unwanted are those of Live that are neither ready nor to be replaced, as when streams outlast a scale-in.
	Unwanted int `cbor:",omitempty"`
	// Retired are those of Live that will serve no more: see Local.Streaming and Local.Stopping.
	Retired int `cbor:",omitempty"`

	// Lookahead is how far ahead of demand its copies must start.
	Lookahead time.Duration `cbor:",omitempty"`

	// Own is the busy instances that its own clients need, whatever its room. It is given only where starts or requests are slow.
	Own float64 `cbor:",omitempty"`

	Claimed float64   `cbor:",omitempty"` // as in Local
	Flow    pool.Flow `cbor:",omitzero"`

	// Instances.
	Want, Ready, Live int
	Rights, Room      int
	Leaving           int     `cbor:",omitempty"` // rights that are set aside for gifts
	Limit             int     // what its nodes can run now; rights that are on their way out do not count
	Useful            int     // rights that nodes with the image, or getting it, could spend at once
	Covered           float64 // what the planner counts on those nodes to run
	CoveredNow        int     // the part of that on nodes which serve already
	Capacity          float64
	Spendable         int // the rights that its serving nodes have, and the room left on the brisk ones
	Users             int // nodes that have room, and have the image or are getting it
	LargestRoom       int // of any one node
	Sluggish          int // nodes that would do as much with an instance fewer

	// Contested is the part of Room that it would have to take from other functions.
	Contested int `cbor:",omitempty"`
	// Of Ready, those that rights and room allow, and those that are kept for the floor.
	Lasting, Kept     int `cbor:",omitempty"`
	Canaries, Failing int `cbor:",omitempty"` // as in Outlook
	// Starting are the instances that nodes have been asked for or have begun, and that are not ready.
	Starting int     `cbor:",omitempty"`
	Overdue  int     `cbor:",omitempty"` // as in Local
	Busy     float64 `cbor:",omitempty"` // as in Outlook, for its own clients
	// Reserve is the part of Want that is for a lost site's buyers.
	Reserve int `cbor:",omitempty"`
	// Hosts says that one of its nodes is in service, and fit to run a function that asks for an image in every site.
	Hosts bool `cbor:",omitempty"`
	// Tied is as in Local.
	Tied bool `cbor:",omitempty"`
	// Vacant says that it has room which no function is allotted.
	Vacant bool `cbor:",omitempty"`
	// WouldBorrow says that calls wait for the function's first instance, and that only a place of its callers' could be had for it.
	WouldBorrow bool `cbor:",omitempty"`
	// Placeless says that such calls wait, and that not even a caller has a place to lend.
	Placeless bool `cbor:",omitempty"`
	// Departing are the rights in use on nodes that drain, which cannot serve their instances' successors.
	Departing int `cbor:",omitempty"`
	// Successors are the rights that it needs beyond Ready, to start slow instances before it ends those that they replace.
	Successors int `cbor:",omitempty"`
	Free       int `cbor:",omitempty"` // lanes
	Unused     int `cbor:",omitempty"` // see route.Site

	// Uncounted says that Ready, Lasting and Kept leave out instances, because the planner was held up and cannot vouch for them.
	Uncounted bool `cbor:",omitempty"`
	// Elsewhere are ready too, but left out of Ready by a hold that names other nodes.
	Elsewhere int  `cbor:",omitempty"`
	Pins      Pins `cbor:",omitempty"`
	// As in Outlook, for the hold that the planner knows.
	HoldOrder             int64 `cbor:",omitempty"`
	Unconfirmed, Outgoing int   `cbor:",omitempty"`

	// Nodes. All but Serving are the best few.
	Serving  []string
	Holders  []string // can send the whole image
	Arriving []string
	Filling  []string `cbor:",omitempty"` // with standby copies, while the site has no other
	Doors    []string // the next to be given the image
	Short    []string // of rights
}

// A Plan is the lead's wishes for one site.
type Plan struct {
	Beat
	Functions []SitePlan
}

// A SitePlan is for one function in one site.
type SitePlan struct {
	Function string
	Idle     bool `cbor:",omitempty"` // the next plan comes when there is a change
	Outlook  Outlook
	Prepare  int  // instances to have images for, other sites' spill included
	Keep     *int `cbor:",omitempty"` // ready instances that the floor counts on; nil if the lead cannot tell
	Unpinned int  `cbor:",omitempty"` // under a hold that names nodes, the part of the floor that any node may run
	Spill    []route.Site
	Further  []route.Site `cbor:",omitempty"` // the other sites that serve, while a node is Lost
	// Attainable is the rights that the site would have if demand filled the quota, or 0 if the lead has not said.
	Attainable int         `cbor:",omitempty"`
	Holders    Sufficiency `cbor:",omitempty"`
	// Reserve is the busy instances that the site should be able to take over from a lost one, without a start.
	Reserve float64 `cbor:",omitempty"`
	// Most is the instances that the site may plan for, so that the others keep rights enough to take over. It is 0 for no limit.
	Most int `cbor:",omitempty"`
	// Owed is the rights that the other sites need and lack. The site leaves that many unused, unless it needs them itself.
	Owed int `cbor:",omitempty"`
	// Overflow is the busy instances that other sites need here, because they are full.
	Overflow float64 `cbor:",omitempty"`
	// Inflow is the same by the forecast of their rates.
	Inflow float64 `cbor:",omitempty"`
	// Min is the site's part of the function's minimum.
	Min int `cbor:",omitempty"`
	// Due is its part of Function.Due.
	Due int `cbor:",omitempty"`
	// Cornered says that the function is called, and that no other site has room for it.
	Cornered bool `cbor:",omitempty"`
	// MayBorrow goes to one more site at a time; see SiteSummary.WouldBorrow. EarlierLoans are the places that other callees may be taking in other sites.
	MayBorrow    bool `cbor:",omitempty"`
	EarlierLoans int  `cbor:",omitempty"`
	// OtherSitesRun is the lasting instances that they have, if the function calls any.
	OtherSitesRun int `cbor:",omitempty"`
	// Expecting says that images are moving somewhere in the fleet.
	Expecting bool
	// Overdue says that the floor should wait for them no longer.
	Overdue bool `cbor:",omitempty"`
	// Spreading says that a minimum which fills the quota is starting, and should wait for slower copies too.
	Spreading bool `cbor:",omitempty"`

	Snapshot      string       // that Import and Doors are about
	Import        [][]string   // for each stripe, whom to take it from
	Starts        []int        `cbor:",omitempty"` // see source.Feed
	Spares        []string     `cbor:",omitempty"` // further sources, for copies that fall behind
	StandbyImport []string     `cbor:",omitempty"` // whom to take a standby copy from
	Doors         []string     // nodes that other sites will take it from
	Give          []quota.Move // rights for other sites' nodes; sent once
	Recall        bool         `cbor:",omitempty"` // they may be taken from running instances
	Retain        int          `cbor:",omitempty"` // rights that Give must leave the site
}

// A Sufficiency compares the room of a function's holders, in all sites together, with its demand.
type Sufficiency uint8

const (
	TooFew   Sufficiency = iota // or the lead has not said
	NoMargin                    // they would be too few without one of the sites
	Ample
)

// A Probe asks whether a node is there, or is its answer.
type Probe struct {
	For     Role
	SentAt  time.Duration // on the asker's clock
	Answer  bool
	Timed   bool           // the connection was open already, so the round trip counts
	Catalog CatalogVersion `cbor:",omitzero"` // the asker's, if it seeks a planner or a lead
}

// A Role is what a probe is looking for.
type Role uint8

const (
	AnyNode Role = iota // to time the round trip
	Planner
	Lead
	Reach // any node, untimed
)
