package pool

import "time"

// A Group counts one revision's instances on a node.
type Group struct {
	Open     int // taking requests
	Held     int // ready, and waiting until the revision has its full size
	Starting int
}

func (g Group) total() int { return g.Open + g.Held + g.Starting }

// A Mix is a node's instances while they are of more than one revision: during
// a release, or a split.
type Mix struct {
	Main, Canary Group
	Percent      int // the canary's share
	Outdated     int // ready, of revisions that are neither
	Live         int // all that hold a right, those on their way out too
	Limit        int
	Failing      bool // the last fork failed
	Cold         bool // the successors are replicas
	CostlyForks  bool // they are clones that take much of a core to start and to come up to speed

	// Stay says that the fleet needs an outdated instance here, while those on other nodes are replaced.
	Stay      bool
	StartTime time.Duration // of a successor

	// StreamGrace is the time that the streams of ready instances are owed, or 0 if there are none.
	StreamGrace time.Duration

	// CanaryIdle says that requests wait beside a canary that has had its share.
	CanaryIdle bool
	yielding   bool // a canary whose share is less than an instance gets none at the limit
	atOnce     int  // costly clones that may be replaced at a time, if that is more than one
}

// A Change is how many instances to start, or if negative to retire.
type Change struct{ Main, Canary, Outdated int }

// Next returns the next step towards want instances. Capacity comes first: an
// outdated instance goes when its successor is open, and before that only one
// at a time, when there is no other room for the successor.
func (m Mix) Next(want int) (c Change) {
	main, canary := m.shares(want)
	free := max(0, m.Limit-m.Live)
	c.Main = min(main-m.Main.total(), free)
	if m.CostlyForks && !m.Cold && m.Percent == 0 {
		// Every node has the image at about the same time. Replacing all at once would take the cores from the requests.
		c.Main = min(c.Main, max(0, main+max(m.atOnce, 1)-m.Outdated-m.Main.total()))
	}
	c.Canary = min(canary-m.Canary.total(), free-max(0, c.Main))

	// What the other revisions cannot carry yet stays where it is.
	c.Main = max(c.Main, min(0, max(main, want-m.Canary.Open)-m.Main.Open-m.Main.Held))
	c.Canary = max(c.Canary, min(0, max(canary, want-m.Main.Open)-m.Canary.Open-m.Canary.Held))
	c.Outdated = min(0, max(0, want-m.Main.Open-m.Canary.Open)-m.Outdated)

	settled := m.Live == m.Main.Open+m.Canary.Open+m.Outdated
	short := m.Main.Open < main || m.Canary.Open < canary
	if c != (Change{}) || !settled || !short || m.Failing {
		return c
	}
	switch {
	case m.Outdated > 0:
		c.Outdated = -1
	case m.Main.Open > main:
		c.Main = -1
	case m.Canary.Open > canary:
		c.Canary = -1
	}
	return c
}

func (m Mix) yields(want int) bool { return m.yielding && want*m.Percent < 100 && want >= m.Limit }

func (m Mix) shares(want int) (main, canary int) {
	if m.yields(want) {
		return want, 0
	}
	return divide(want, m.Percent, m.Limit)
}

// divide rounds both revisions' shares up, unless that would pass the limit.
func divide(want, percent, limit int) (main, canary int) {
	if want == 0 || percent == 0 || limit < 2 {
		return want, 0
	}
	down, up := want*percent/100, (want*percent+99)/100
	if want-down+up <= limit {
		return want - down, up
	}
	canary = max(1, down)
	return limit - canary, canary
}

// turnsKept is the run of requests whose turns a canary may be owed, or may owe.
const turnsKept = 256

// Turns shares requests between a split's revisions. A request never waits for
// the canary: one that finds it busy goes to the main revision, and the canary
// makes that up later.
type Turns struct {
	Percent int // the canary's share
	owed    int // to the canary, in hundredths of a request
}

// CanaryDue reports whether the canary is behind its share.
func (t *Turns) CanaryDue() bool { return t.owed+t.Percent >= 100 }

// Took records who got a request.
func (t *Turns) Took(canary bool) {
	if t.owed += t.Percent; canary {
		t.owed -= 100
	}
	t.owed = max(-t.Percent*turnsKept, min(t.owed, t.Percent*turnsKept))
}
