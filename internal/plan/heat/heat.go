// Package heat predicts, from what nodes have measured of themselves, when a node
// would be serving if it were sent an image now, and how many requests that would
// save. A prediction is only a hint: the node itself refuses what it has no room for.
package heat

import (
	"cmp"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/tuning"
	"github.com/forktree/forktree/internal/plan/weight"
)

// A Report is a node's own account of its free resources and its speed.
type Report struct {
	Room, FreeRoom   int            // instances, of all functions
	Slots, FreeSlots int            // lazy links
	Cores            float64        // that the node may use; 0 if unknown
	IdleCPU          float64        // 0 to 1
	Neighbours       int            `cbor:",omitempty"` // other nodes that use the same cores
	FreeMemory       int64          // bytes, counting images that could be evicted
	Streams          int            // bulk streams that it is sending
	Weight           weight.Reading `cbor:",omitzero"` // how much it waits for those cores, and asks of its balancer

	// These come from its Meter, and are 0 until measured.
	Link    float64 `cbor:",omitempty"` // bytes a second
	CopyCPU float64 `cbor:",omitempty"` // core-seconds for each byte of a copy

	Disk float64 `cbor:",omitempty"` // bytes a second that its disk cache gave at the last load, or 0
}

// Typical returns the median of each figure that sets a copy's speed.
func Typical(reports []Report) Report {
	median := func(of func(Report) float64) float64 {
		var known []float64
		for _, r := range reports {
			if value := of(r); value > 0 {
				known = append(known, value)
			}
		}
		if slices.Sort(known); len(known) == 0 {
			return 0
		}
		return known[len(known)/2]
	}
	return Report{
		Cores: median(func(r Report) float64 { return r.Cores }), IdleCPU: median(func(r Report) float64 { return r.IdleCPU }),
		Link: median(func(r Report) float64 { return r.Link }), CopyCPU: median(func(r Report) float64 { return r.CopyCPU }),
	}
}

// copyCores is what a copy would get: the idle cores, or on a busy machine the
// quarter that its threads win from the others.
func (r Report) copyCores() float64 { return max(1, r.Cores*max(r.IdleCPU, 0.25)) }

// A Job is a copy into one site, whichever node it goes to.
type Job struct {
	Bytes   int64         // on the wire
	Connect time.Duration // until bytes flow at full speed
	Sources time.Duration // that the parents need to send it all
	Start   time.Duration // from a whole image to a ready instance
	Typical Report        // of the site's nodes, for what one has not measured
}

// A Candidate is a node that has been sent an image, or could be.
type Candidate struct {
	Node   string
	Report Report
	Room   int  // instances that it would add
	Full   bool // the image would not fit in its memory
	Cached bool // the image is in its disk cache
	// OtherCopies are running or ordered there, and would share its link and cores.
	OtherCopies int
	// Remaining is the node's own estimate for a copy that is running, or 0.
	Remaining time.Duration
}

// A Prediction says when a node would be serving, and why then.
type Prediction struct {
	Node   string
	Room   int
	Serves time.Duration // from now
	Never  bool          // it would refuse the image
	// The copy takes the longest of these three.
	Link, CPU, Sources time.Duration
	// FromDisk says that its disk cache is quicker than any parent. Link is then the disk's time.
	FromDisk bool

	// In instance-seconds: the core time that the copy takes, and the shortage that it ends.
	Costs, Saves float64
}

// Predict is the product's model. Link, cores and parents work at the same time, so
// the slowest of them sets the pace. A node with a cached copy has two ways, and takes the quicker.
func Predict(c Candidate, job Job) Prediction {
	remote := predictCopy(c, job)
	if !c.Cached {
		return remote
	}
	c.Report.Link, c.Report.CopyCPU = cmp.Or(c.Report.Disk, tuning.DefaultDisk), tuning.LoadCPU
	job.Connect, job.Sources = min(job.Connect, tuning.SitePeriod), 0
	local := predictCopy(c, job)
	local.FromDisk = true
	if local.Serves <= remote.Serves {
		return local
	}
	return remote
}

func predictCopy(c Candidate, job Job) Prediction {
	bytes, sharing := float64(job.Bytes), float64(1+c.OtherCopies)
	p := Prediction{
		Node: c.Node, Room: c.Room, Sources: job.Sources, Never: c.Full,
		Link:  seconds(sharing * bytes / cmp.Or(c.Report.Link, job.Typical.Link, tuning.DefaultLink)),
		Costs: bytes * cmp.Or(c.Report.CopyCPU, job.Typical.CopyCPU, tuning.DefaultCopyCPU),
	}
	if c.Report.Cores > 0 {
		p.CPU = seconds(sharing * p.Costs / c.Report.copyCores())
	}
	p.Serves = cmp.Or(c.Remaining, job.Connect+max(p.Link, p.CPU, p.Sources)) + job.Start
	return p
}

// Temperature sums a report up for people: the share that is in use of the node's
// scarcest resource, from 0 to 1.
func Temperature(r Report) float64 {
	used := func(free, all int) float64 { return float64(all-free) / float64(max(all, 1)) }
	return min(1, max(0, 1-r.IdleCPU, used(r.FreeRoom, r.Room), used(r.FreeSlots, r.Slots)))
}

// seconds stops at an hour, so that sums cannot overflow whatever a node reports.
func seconds(s float64) time.Duration { return time.Duration(min(s, 3600) * float64(time.Second)) }
