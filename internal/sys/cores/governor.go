package cores

import (
	"math"
	"time"
)

const (
	// Processors are added, growth times as many, once each is busier than
	// tooBusy. They are taken away, at most once a calmSpell, as far as leaves each
	// no busier than wellUsed.
	tooBusy, wellUsed = 0.8, 0.65
	growth            = 4
	calmSpell         = 200 * time.Millisecond

	// On a crowded machine a thread can be behind without being given much time.
	// A queue of longQueue goroutines for each processor, twice running, shows it.
	longQueue = 16

	// Where less than crowdedBelow of the cores are idle, a thread often waits for one, and with a single processor
	// every request waits with it. Each processor is then given only wellUsedInCrowd. See journal/decisions/crowded-nodes.md.
	crowdedBelow, wellUsedInCrowd = 0.5, 0.25

	// sweepAfter is how much idleness must follow heavy work before its garbage goes.
	sweepAfter = 3 * time.Second
)

// A sample is what the process did in a span of time.
type sample struct {
	span    time.Duration
	load    float64 // cores
	waiting int     // goroutines that were ready to run at its end
}

// A governor chooses a number of processors. Each change stops the world for a
// moment, so it grows in large steps and shrinks seldom.
type governor struct {
	all, procs int
	wasQueued  bool
	crowded    bool
	calm       time.Duration // since the last decision
	work       float64       // core-seconds in that time
	sweepIn    time.Duration // of idleness; not above 0 if there is nothing to sweep
}

func (g *governor) widen() int { return g.set(g.all) }

func (g *governor) set(procs int) int {
	g.procs, g.calm, g.work = min(max(procs, 1), g.all), 0, 0
	return g.procs
}

func (g *governor) observe(s sample) int {
	queued := s.waiting >= longQueue*g.procs
	behind := queued && g.wasQueued
	g.wasQueued = queued
	if behind || s.load > tooBusy*float64(g.procs) {
		return g.set(growth * g.procs)
	}
	g.calm, g.work = g.calm+s.span, g.work+s.load*s.span.Seconds()
	if g.calm < calmSpell {
		return g.procs
	}
	load := g.work / g.calm.Seconds()
	if g.crowded {
		return g.set(int(math.Ceil(load / wellUsedInCrowd)))
	}
	return g.set(min(g.procs, int(math.Ceil(load/wellUsed))))
}

// sweepDue is true once for each spell on more than one processor.
func (g *governor) sweepDue(s sample) bool {
	switch {
	case g.procs > 1:
		g.sweepIn = sweepAfter
	case g.sweepIn > 0 && s.load < idleLoad:
		g.sweepIn -= s.span
		return g.sweepIn <= 0
	}
	return false
}
