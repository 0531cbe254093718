package plan

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/tuning"
)

// A Fleet is the membership, live or not. It never changes; agents may share one.
type Fleet struct {
	sites  []string            // sorted
	nodes  map[string][]string // by site, sorted: the order of succession as planner
	siteOf map[string]string
	leads  []string // every node, in the order of succession as lead
	relays []string // every node, beginning with the sites' planners, which are connected to each other
}

// NewFleet takes each node's site. Nodes that are draining come last for every role.
func NewFleet(siteOf map[string]string, draining ...string) *Fleet {
	f := &Fleet{nodes: map[string][]string{}, siteOf: siteOf}
	for node, site := range siteOf {
		if f.nodes[site] == nil {
			f.sites = append(f.sites, site)
		}
		f.nodes[site] = append(f.nodes[site], node)
	}
	slices.Sort(f.sites)
	for _, site := range f.sites {
		nodes := f.nodes[site]
		slices.Sort(nodes)
		staying := slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return slices.Contains(draining, node) })
		if len(f.leads) < tuning.SpareLeads && len(staying) > 0 {
			f.leads = append(f.leads, staying[len(staying)-1])
		}
		leaving := slices.DeleteFunc(nodes, func(node string) bool { return !slices.Contains(draining, node) })
		f.nodes[site] = append(staying, leaving...)
	}
	// A node of each site in turn, so that a dead site takes few candidates in a row.
	for rank := 0; len(f.relays) < len(siteOf); rank++ {
		for _, site := range f.sites {
			if nodes := f.nodes[site]; rank < len(nodes) {
				f.relays = append(f.relays, nodes[rank])
			}
		}
	}
	spares := slices.Clone(f.leads)
	for _, leaving := range []bool{false, true} {
		for _, node := range f.relays {
			if slices.Contains(draining, node) == leaving && !slices.Contains(spares, node) {
				f.leads = append(f.leads, node)
			}
		}
	}
	return f
}

// Rank is the node's place in its site, from 0.
func (f *Fleet) Rank(node string) int { return slices.Index(f.nodes[f.siteOf[node]], node) }

// Sites returns the sites' names, sorted.
func (f *Fleet) Sites() []string { return f.sites }

// Nodes returns a site's nodes, in the order of succession as its planner.
func (f *Fleet) Nodes(site string) []string { return f.nodes[site] }

// SiteOf returns "" for a node that is not a member.
func (f *Fleet) SiteOf(node string) string { return f.siteOf[node] }

// Has reports whether the node is a member.
func (f *Fleet) Has(node string) bool {
	_, member := f.siteOf[node]
	return member
}

// Size is the number of nodes.
func (f *Fleet) Size() int { return len(f.siteOf) }

// Leads returns every node, in the order of succession as lead.
func (f *Fleet) Leads() []string { return f.leads }

// Relays returns every node, in the order in which to ask them to pass messages on.
func (f *Fleet) Relays() []string { return f.relays }

// A Function is what planning needs to know of a deployed function.
type Function struct {
	Name       string
	Snapshot   string   // the newest published one
	Publishers []string // nodes with a stored copy of it
	ImageBytes int64
	WireBytes  int64
	FileBytes  int64 // of a copy on a disk
	Quota      int
	Minted     int // rights in existence; above Quota after it was lowered
	Min        int
	Priority   int           // the higher gets room first
	Calls      []string      // the functions that it may call
	Staged     int           // instances to have images and rights in place for, ahead of any demand
	Due        int           // of those, the ones whose room is to be cleared now
	Scheduled  int           // instances that the windows of the next day ask for
	EverySite  bool          // each site keeps a copy of the image
	Split      bool          // two revisions have a share of the traffic
	Idle       time.Duration // without requests, before a site's last instance goes
	Deadline   time.Duration
}

// Transfer is a rough time for one image on one link. It only weighs an extra
// hop against an overloaded parent.
func (f *Function) Transfer() time.Duration {
	const bytesPerSecond = 1.25e9
	return max(10*time.Millisecond, time.Duration(float64(f.WireBytes)/bytesPerSecond*float64(time.Second)))
}

// Derating scales the load at which a site sends the function's requests to others.
func (f *Function) Derating() float64 {
	if len(f.Calls) > 0 {
		return tuning.CallerCapacity
	}
	return 1
}

// Floor is the instances that the function must have under the hold.
func (f *Function) Floor(hold Hold) int { return min(max(hold.Instances, f.Min), f.Quota) }

// KeepsOnlyMinimum says that the hold adds nothing to the instances that nodes keep.
func (f *Function) KeepsOnlyMinimum(hold Hold) bool {
	return hold.Instances <= f.Min && len(hold.Nodes) == 0
}

// AllButOne is the most rights for one node, so that its death does not stop the function, or 0 for no limit. While a lowered
// quota has a surplus, there is one only in choosing the rights that will be left.
func (f *Function) AllButOne(hold Hold, destroying bool) int {
	if len(hold.Nodes) > 0 || f.Minted > f.Quota && !destroying {
		return 0
	}
	return max(0, f.Quota-1)
}
