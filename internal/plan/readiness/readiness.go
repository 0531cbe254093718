// Package readiness estimates how many instances a function would have, and how
// soon, if its whole quota were asked for now. It has no I/O and no clock.
//
// Each function is taken by itself: the others keep the room that they have, and
// take no more. Lazy clones, which may start before their image is whole, do not count.
package readiness

import (
	"cmp"
	"slices"
	"time"
)

const (
	// orderTime is from a demand to the orders that answer it, and rightsTime what
	// a move of rights through etcd adds. Nodes measure neither.
	orderTime, rightsTime = 50 * time.Millisecond, 100 * time.Millisecond

	// Guesses, for as long as no node has measured.
	wasmStart, processStart = 50 * time.Millisecond, 200 * time.Millisecond
	bytesPerSecond          = 500 << 20
)

// A Fleet is one function on the nodes that answered.
type Fleet struct {
	Quota      int
	ImageBytes int64
	Process    bool // its instances are cloned servers, which start more slowly
	// Silent says that some node did not answer, and so may hold rights.
	Silent bool
	// LedgerDown says that rights cannot move from node to node.
	LedgerDown bool
	Sites      [][]Node
}

// A Node is what one node knows of itself and one function.
type Node struct {
	Ready  int `json:"ready,omitempty"`
	Most   int `json:"most,omitempty"` // instances that room, memory and fitness allow, Ready among them
	Rights int `json:"rights,omitempty"`

	// Of the main revision's image. A standby copy is in memory only once it is
	// whole, since demand would start it again.
	InMemory float64 `json:"in_memory,omitempty"` // from 0 to 1
	Stored   bool    `json:"stored,omitempty"`    // or cached

	// What it last measured, or 0: a local fork, a copy for demand from other nodes,
	// and a load from its own disk.
	Start time.Duration `json:"start_ns,omitempty"`
	Copy  time.Duration `json:"copy_ns,omitempty"`
	Load  time.Duration `json:"load_ns,omitempty"`
	// Hold is the instance's time that a request takes, its calls included, or 0.
	Hold time.Duration `json:"hold_ns,omitempty"`
}

func (n Node) whole() bool { return n.InMemory >= 1 }

// AtOnce is the instances that the node has, or can start without waiting for an image.
func (n Node) AtOnce() int {
	if n.whole() {
		return n.Most
	}
	return min(n.Ready, n.Most)
}

// An Estimate is a function's way to its quota, in two steps.
type Estimate struct {
	Quota int
	// AtOnce need no image moved.
	AtOnce     int
	AtOnceTime time.Duration
	// Most are reached once so many more nodes have the image in memory.
	Most     int
	MostTime time.Duration
	Copies   int
	Limit    Limit // why Most is under Quota

	StartGuessed, CopyGuessed bool // a time rests on no measurement
}

// A Limit is what keeps a function from its quota.
type Limit string

// The limits.
const (
	NoRoom     Limit = "room"
	Stranded   Limit = "stranded"
	LedgerDown Limit = "etcd"
	NoSnapshot Limit = "snapshot"
)

// Estimate works out what a demand for the whole quota would get.
func (f Fleet) Estimate() Estimate {
	e := Estimate{Quota: f.Quota, Most: f.Quota}
	limit := func(why Limit, of func(Node) int) {
		if most := f.sum(of); most < e.Most {
			e.Most, e.Limit = most, why
		}
	}
	if f.Silent {
		limit(Stranded, func(n Node) int { return n.Rights })
	}
	limit(NoRoom, func(n Node) int { return n.Most })
	if f.LedgerDown {
		f = f.withinRights()
		limit(LedgerDown, func(n Node) int { return n.Most })
	}
	if !slices.ContainsFunc(slices.Concat(f.Sites...), func(n Node) bool { return n.whole() || n.Stored }) {
		limit(NoSnapshot, Node.AtOnce)
	}

	e.AtOnce = min(e.Most, f.sum(Node.AtOnce))
	start, measured := f.median(func(n Node) time.Duration { return n.Start })
	if !measured {
		if start = wasmStart; f.Process {
			start = processStart
		}
	}
	ready := f.sum(func(n Node) int { return min(n.Ready, n.Most) })
	e.StartGuessed = !measured && e.Most > ready
	if e.AtOnce > ready {
		e.AtOnceTime = orderTime + start
		if f.sum(func(n Node) int { return min(n.AtOnce(), n.Rights) }) < e.AtOnce {
			e.AtOnceTime += rightsTime
		}
	}

	e.MostTime = e.AtOnceTime
	lacking := e.Most - e.AtOnce
	for _, a := range f.arrivals() {
		if lacking <= 0 {
			break
		}
		// Rights travel while the image does.
		e.MostTime = max(e.MostTime, orderTime+max(a.after, rightsTime)+start)
		lacking, e.Copies, e.CopyGuessed = lacking-a.instances, e.Copies+1, e.CopyGuessed || a.guessed
	}
	return e
}

// An arrival is the image becoming whole on one more node.
type arrival struct {
	instances int // that it adds
	after     time.Duration
	guessed   bool
}

// arrivals lists all that could be, the soonest first. Chunks are passed on as they
// come, so copies to many machines take about as long as one.
func (f Fleet) arrivals() (all []arrival) {
	timeOf := func(measurement func(Node) time.Duration) arrival {
		if took, measured := f.median(measurement); measured {
			return arrival{after: took}
		}
		return arrival{after: time.Duration(float64(f.ImageBytes) / bytesPerSecond * float64(time.Second)), guessed: true}
	}
	copying, loading := timeOf(func(n Node) time.Duration { return n.Copy }), timeOf(func(n Node) time.Duration { return n.Load })
	for _, site := range f.Sites {
		for _, n := range slices.SortedStableFunc(slices.Values(site), func(a, b Node) int {
			return cmp.Or(cmp.Compare(b.InMemory, a.InMemory), cmp.Compare(b.Most, a.Most))
		}) {
			if n.AtOnce() == n.Most {
				continue
			}
			a := copying
			if n.Stored {
				a = loading
			}
			a.instances = n.Most - n.AtOnce()
			a.after = time.Duration(float64(a.after) * (1 - n.InMemory))
			all = append(all, a)
		}
	}
	slices.SortStableFunc(all, func(a, b arrival) int {
		return cmp.Or(cmp.Compare(a.after, b.after), cmp.Compare(b.instances, a.instances))
	})
	return all
}

// withinRights returns a copy in which no node can run more than it has rights for.
func (f Fleet) withinRights() Fleet {
	f.Sites = slices.Clone(f.Sites)
	for s := range f.Sites {
		f.Sites[s] = slices.Clone(f.Sites[s])
		for i, n := range f.Sites[s] {
			f.Sites[s][i].Most = min(n.Most, n.Rights)
		}
	}
	return f
}

func (f Fleet) sum(of func(Node) int) (total int) {
	for _, site := range f.Sites {
		for _, n := range site {
			total += of(n)
		}
	}
	return total
}

// median leaves out the nodes that have not measured.
func (f Fleet) median(of func(Node) time.Duration) (median time.Duration, measured bool) {
	var all []time.Duration
	for _, n := range slices.Concat(f.Sites...) {
		if took := of(n); took > 0 {
			all = append(all, took)
		}
	}
	if len(all) == 0 {
		return 0, false
	}
	slices.Sort(all)
	return all[len(all)/2], true
}
