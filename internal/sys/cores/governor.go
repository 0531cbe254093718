package cores

import (
	"math"
	"time"
)

const (
	// Processors are added, growth times as many, once each is busier than tooBusy. They are taken away,
	// at most once a calmSpell, as far as leaves each no busier than wellUsed.
	tooBusy, wellUsed = 0.8, 0.65
	growth            = 4
	calmSpell         = 200 * time.Millisecond

	// Requests take about twice the time on a few processors that they take on one, where no thread is woken to look for work.
	// So a lone one is kept until it has been over full twice running, which one collection does not cause, and is
	// tried again under a load of forOne. If it then fills at once, the next try waits twice as long. See journal/decisions/one-processor.md.
	full, forOne           = 0.95, 1.7
	firstWait, longestWait = calmSpell, 32 * calmSpell

	// On a crowded machine a thread can be behind without being given much time.
	// A queue of longQueue goroutines for each processor, twice running, shows it.
	longQueue = 16

	// The machine is crowded if threads wait for a core for longer than they run. With a single processor every request
	// waits with its thread, so each is then given only wellUsedInCrowd. See journal/decisions/crowded-nodes.md.
	wellUsedInCrowd = 0.25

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
	wasBehind  bool
	wait, left time.Duration // between tries of one processor, and until the next
	onOne      time.Duration // since it last had more
	crowded    bool
	calm       time.Duration // since the last decision
	work       float64       // core-seconds in that time
	sweepIn    time.Duration // of idleness; not above 0 if there is nothing to sweep
}

func (g *governor) widen() int { return g.set(g.all) }

func (g *governor) set(procs int) int {
	procs = min(max(procs, 1), g.all)
	g.wasBehind = g.wasBehind && procs == g.procs
	g.procs, g.calm, g.work = procs, 0, 0
	return g.procs
}

func (g *governor) observe(s sample) int {
	behind := s.waiting >= longQueue*g.procs || s.load > full*float64(g.procs)
	outgrown := behind && g.wasBehind || g.procs > 1 && s.load > tooBusy*float64(g.procs)
	g.wasBehind, g.left = behind, g.left-s.span
	if g.procs == 1 {
		g.noteOne(s.span, outgrown)
	}
	if outgrown {
		return g.set(growth * g.procs)
	}
	g.calm, g.work = g.calm+s.span, g.work+s.load*s.span.Seconds()
	if g.calm < calmSpell {
		return g.procs
	}
	load := g.work / g.calm.Seconds()
	switch {
	case g.crowded:
		return g.set(int(math.Ceil(load / wellUsedInCrowd)))
	case load < forOne && g.left <= 0:
		return g.set(1)
	}
	return g.set(min(g.procs, int(math.Ceil(load/wellUsed))))
}

// noteOne takes a span on one processor, and whether more must follow.
func (g *governor) noteOne(span time.Duration, outgrown bool) {
	if g.onOne += span; !outgrown {
		return
	}
	if g.onOne > calmSpell {
		g.wait = 0
	}
	g.wait = min(max(2*g.wait, firstWait), longestWait)
	g.left, g.onOne = g.wait, 0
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
