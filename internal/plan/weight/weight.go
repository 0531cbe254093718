// Package weight decides how many of its site's buyers a node asks its balancer for.
//
// A node that waits for a processor is late with every request that enters there, even one that it only forwards. So
// its weight falls as far as it is held up for longer than is usual in its site, and rises at a steady rate. The two
// balance: a node whose waits end with its load settles at what it can carry, and one whose host takes the time anyway
// settles by how much that is. journal/decisions/weights.md has the evidence.
package weight

import (
	"math"
	"slices"
	"time"
)

const (
	// Full is the weight of a healthy node, and Least that of the slowest. None is 0, so no site turns everyone away.
	Full, Least = 100, 1

	// Window is how much time each call of Observe should cover.
	Window = 100 * time.Millisecond

	// A node that is merely busy is held up for less than the tolerated share of its time, where others are not at all.
	tolerated = 0.2
	// The weight falls by e in fallTime if the node is held up, beyond what is tolerated, for as long as it runs.
	// It never does so in less than shortestFall, so that one pause does not empty a node.
	fallTime, shortestFall = 300 * time.Millisecond, 130 * time.Millisecond
	// riseTime leads from nothing to Full. It is many times a balancer's delay, so the weight overshoots by little.
	riseTime = 4 * time.Second
	// smoothing is that of the share which a node reports.
	smoothing = 200 * time.Millisecond
)

// A Reading is what a node reports of its Scale. The zero value is that of a node with no requests, which measures nothing.
type Reading struct {
	HeldUp int `cbor:",omitempty"` // percent of its time lately; at least 1
	Shed   int `cbor:",omitempty"` // how far its weight is below Full
}

// Weight is from Least to Full.
func (r Reading) Weight() int { return min(max(Full-r.Shed, Least), Full) }

// Share is the Weight, from 0 to 1.
func (r Reading) Share() float64 { return float64(r.Weight()) / Full }

// Usual is the percent of their time for which a site's better nodes are held up. It takes the readings of those that a planner
// hears. If they are not most of the site, the planner may be a starved node that the others have left, and knows nothing.
func Usual(heard []Reading, nodes int) int {
	var known []int
	for _, r := range heard {
		if r.HeldUp > 0 {
			known = append(known, r.HeldUp)
		}
	}
	if len(known) == 0 || 2*len(heard) <= nodes {
		return 0
	}
	slices.Sort(known)
	return known[(len(known)-1)/4]
}

// A Scale is one node's weight. The zero value is Full.
type Scale struct {
	heldUp, shed float64 // from 0 to 1
}

// Observe takes a span of time, for how much of it the node was ready to run and did not, and its site's Usual.
func (s *Scale) Observe(span, heldUp time.Duration, usual int) Reading {
	share := min(float64(heldUp)/float64(span), 0.999)
	s.heldUp += (share - s.heldUp) * (1 - math.Exp(-float64(span)/float64(smoothing)))

	// Where all wait, each one's waits vary widely, and moving buyers only adds hops. The power leaves room for that.
	excess := (1-tolerated)*math.Pow(1-float64(usual)/100, 4)/(1-share) - 1
	fall, rise := min(excess/fallTime.Seconds(), 1/shortestFall.Seconds()), 1/riseTime.Seconds()
	kept := 1 - s.shed + rise*span.Seconds()
	if fall > 0 {
		balance := rise / fall
		kept = balance + (1-s.shed-balance)*math.Exp(-fall*span.Seconds())
	}
	s.shed = 1 - min(1, kept)
	return Reading{HeldUp: max(1, int(100*s.heldUp)), Shed: int(math.Round(Full * s.shed))}
}
