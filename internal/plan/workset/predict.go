package workset

import (
	"cmp"
	"math"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
)

const (
	// unmeasuredReads stands in for the chunks that a request touches, in the set and
	// out of it, until some holder has measured them, and untimedFault for a fault's time.
	unmeasuredReads = 60
	untimedFault    = 1500 * time.Microsecond
	// leastStall is what a request pays for having pages mapped that are already here.
	leastStall = 50 * time.Microsecond
	// Clones are started startAhead before the set or the whole image is expected, to be ready when it is here.
	startAhead = 100 * time.Millisecond
	// A server's lazy clone takes costlyStart, and is started that long before the set.
	costlyStart = 400 * time.Millisecond
	// leastLead is how long before the whole image lazy clones must be able to serve. Otherwise
	// they would take more from the copy, in CPU and in faults, than they served.
	leastLead = 200 * time.Millisecond
	// In that time each must be able to give leastAnswers, however long the deadline is.
	leastAnswers = 4
	// With a far parent, and no working set that comes well ahead, clones start and serve only once
	// no more than these shares of the image are missing.
	farStarting, farServing = 0.1, 0.02
	// On shared cores such late clones take more from the other copies than they gain, unless
	// a copy has lasted slowCopy, and so waits for its link.
	slowCopy = 2 * time.Second
)

const (
	// DiskFault stands in for a fault's time on a node that loads its stored copy.
	DiskFault = 400 * time.Microsecond
	// FromDisk is the stall that is expected before it has begun to.
	FromDisk = 2 * unmeasuredReads * DiskFault
)

// An Arrival describes an image that is on its way, has its code, and has a link for faults.
type Arrival struct {
	// Inside and Outside are the chunks that a request touches in the working set
	// and out of it. Both are 0 if nobody has measured them.
	Inside, Outside float64

	// The chunks of the image and of the set, and those of each that have not come.
	Chunks, Missing, SetChunks, SetMissing int
	Elapsed                                time.Duration // since the copy began

	Fault       time.Duration // what one takes; 0 if unknown
	Far         bool          // faults go to another site
	SharedCores bool          // other nodes run on them
	CostlyForks bool          // as a server's are
	Eager       bool          // clones are to start and be ready however slow they are
}

// A Forecast says what to do about lazy clones of an arriving image.
type Forecast struct {
	Start  bool // they may be started
	InTime bool // even an unlucky request of theirs would meet its deadline
	// Stall is how long a request is expected to wait for pages, and is above 0. It is
	// pool.Never for clones that are started ahead, and are not to be ready yet.
	Stall time.Duration

	ending bool // they start only because the image is about to be whole
}

// Predict is asked again and again while the image arrives, and is given its last answer.
func Predict(a Arrival, deadline time.Duration, last Forecast) Forecast {
	if last.InTime {
		deadline *= 2 // or each slow fault would turn requests away
	}
	if a.Inside+a.Outside == 0 {
		a.Inside, a.Outside = unmeasuredReads, unmeasuredReads
	}
	fault := cmp.Or(a.Fault, untimedFault)
	restMissing := a.Missing - a.SetMissing
	whenSetIsHere := a.Outside * share(restMissing, a.Chunks-a.SetChunks)
	misses := a.Inside*share(a.SetMissing, a.SetChunks) + whenSetIsHere
	timeFor := func(chunks int) time.Duration {
		return time.Duration(float64(a.Elapsed) * share(chunks, a.Chunks-a.Missing))
	}

	now := inTime(misses, fault, deadline)
	ahead := startAhead
	if a.CostlyForks {
		ahead = costlyStart
	}
	soon := (last.Start || timeFor(a.SetMissing) <= ahead) && inTime(whenSetIsHere, fault, deadline)
	stall, left := time.Duration(misses*float64(fault)), timeFor(a.Missing)
	// Each peer makes the same faults for itself, and to a far parent they all cross the site's link.
	cheap := func(mostMissing float64) bool {
		return (!a.SharedCores || a.Elapsed >= slowCopy) && (!a.Far || share(a.Missing, a.Chunks) <= mostMissing)
	}
	setLeads := timeFor(restMissing) >= leastLead
	slowEnd := now && left >= max(leastLead, leastAnswers*stall) && cheap(farServing)
	// Clones that could not serve sooner are still started ahead of the end, to be ready then.
	ending := last.ending || a.Elapsed >= leastLead && left <= startAhead && cheap(farStarting)

	f := Forecast{Stall: leastStall + stall}
	pays := a.Eager || (last.Start && !last.ending || setLeads || slowEnd) && (now || soon)
	f.Start, f.ending = pays || ending, ending && !pays
	f.InTime = now && (pays || ending && cheap(farServing))
	if !f.InTime && !a.Eager {
		f.Stall = pool.Never
	}
	return f
}

func share(part, whole int) float64 { return float64(part) / float64(max(whole, 1)) }

// inTime allows for two kinds of bad luck. Faults get several times slower once
// clones make many, so the mean may take a quarter of the deadline. And misses come
// by chance, so three standard deviations more of them must fit in half of it.
func inTime(misses float64, fault, deadline time.Duration) bool {
	fits := float64(deadline) / float64(fault)
	return misses <= fits/4 && misses+3*math.Sqrt(misses) <= fits/2
}
