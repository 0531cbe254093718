// Package heat rates nodes as destinations and as parents of a fork. A rating
// is only a hint: the node itself refuses what it has no room for.
package heat

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/event"
)

// A Report is a node's own account of its free resources.
type Report struct {
	Room, FreeRoom   int     // instances, of all functions
	Slots, FreeSlots int     // lazy links
	Cores            float64 // that the node may use; 0 if unknown
	Neighbours       int     `cbor:",omitempty"` // other nodes that use the same cores
	IdleCPU          float64 // 0 to 1
	FreeMemory       int64   // bytes, counting images that could be evicted
	Streams          int     // bulk streams that it is sending
}

// A Candidate is a node as its planner sees it.
type Candidate struct {
	Node   string
	Report Report
	Age    time.Duration // of Report

	Demand     float64 // requests entering here, over the site's busiest node's
	Stored     bool    // the snapshot is on its own disk
	Outdated   bool    // it runs an older snapshot of the function
	Rights     int
	ImageBytes int64

	// What the planner has sent its way that Report cannot show yet.
	PendingImages, PendingLinks int
}

// A Rater scores a candidate. Higher is better.
type Rater func(Candidate) event.Rating

// halfLife is the age at which a report is worth half as much as a fresh one.
// The rest of its weight goes to an average guess.
const halfLife = time.Second

// enoughCores is the idle cores at which the link, and not the machine, sets a copy's pace.
const enoughCores = 4

// Destination rates a node as the next holder of an image. Below zero, the node
// is not worth asking.
func Destination(c Candidate) event.Rating {
	room := max(1, c.Report.Room)
	return total(c.Node, []event.Term{
		{Name: "image on disk", Value: 0.50 * oneIf(c.Stored)},
		{Name: "runs the function", Value: 0.20 * oneIf(c.Outdated)},
		{Name: "near the demand", Value: 0.10 * c.Demand},
		{Name: "quota rights", Value: 0.15 * ratio(c.Rights, room)},
		{Name: "free room", Value: 0.35 * c.trust(ratio(c.Report.FreeRoom, room))},
		{Name: "idle CPU", Value: 0.15 * c.trust(c.Report.IdleCPU)},
		{Name: "cores for the copy", Value: 0.35 * c.trust(ratio(c.Report.Cores*c.Report.IdleCPU, enoughCores))},
		{Name: "free memory", Value: 0.10 * c.trust(ratio(c.Report.FreeMemory, 2*c.ImageBytes))},
		{Name: "free slots", Value: 0.05 * c.trust(c.freeSlots())},
		{Name: "idle link", Value: 0.10 * c.trust(c.idleLink())},
		{Name: "image does not fit", Value: -2 * c.weight() * oneIf(c.Report.FreeMemory < c.ImageBytes)},
		{Name: "already on its way", Value: 0 - 0.30*float64(min(c.PendingImages, 1))},
	})
}

// Parent rates a holder as the other end of a lazy link.
func Parent(c Candidate) event.Rating {
	return total(c.Node, []event.Term{
		{Name: "free slots", Value: 0.50 * c.trust(c.freeSlots())},
		{Name: "idle link", Value: 0.30 * c.trust(c.idleLink())},
		{Name: "idle CPU", Value: 0.20 * c.trust(c.Report.IdleCPU)},
	})
}

func (c Candidate) weight() float64 { return math.Exp2(-c.Age.Seconds() / halfLife.Seconds()) }

func (c Candidate) trust(reported float64) float64 { return c.weight()*reported + (1-c.weight())*0.5 }

func (c Candidate) freeSlots() float64 {
	return ratio(c.Report.FreeSlots-c.PendingLinks, c.Report.Slots)
}

func (c Candidate) idleLink() float64 { return 1 / (1 + float64(c.Report.Streams)/4) }

func ratio[N int | int64 | float64](part, whole N) float64 {
	return min(1, max(0, float64(part)/float64(max(whole, 1))))
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func total(node string, terms []event.Term) event.Rating {
	rating := event.Rating{Node: node, Terms: terms}
	for _, t := range terms {
		rating.Score += t.Value
	}
	return rating
}

// margin is the difference in score within which candidates count as equally
// good, and are taken in random order: always taking the single best of stale
// reports draws a herd.
const margin = 0.05

// Rank rates the candidates and returns them in the order to use them.
func Rank(candidates []Candidate, rate Rater, random *rand.Rand) []event.Rating {
	ratings := make([]event.Rating, len(candidates))
	shaken := make(map[string]float64, len(candidates))
	for i, c := range candidates {
		ratings[i] = rate(c)
		shaken[c.Node] = ratings[i].Score + margin*random.Float64()
	}
	slices.SortStableFunc(ratings, func(a, b event.Rating) int {
		return cmp.Compare(shaken[b.Node], shaken[a.Node])
	})
	return ratings
}
