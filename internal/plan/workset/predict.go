package workset

import (
	"cmp"
	"math"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
)

const (
	// unmeasuredReads stands in for the chunks that a request touches outside the
	// set until some holder has measured them, and untimedFault for a fault's time.
	unmeasuredReads = 30
	untimedFault    = 1500 * time.Microsecond
	// leastStall is what a request pays for having pages mapped that are already here.
	leastStall = 50 * time.Microsecond
	// nearlyHere is the missing share of the set at which clones are started, so
	// that they are ready when the rest has come.
	nearlyHere = 0.25
)

// FromDisk is the stall that is expected on a node that has yet to load its stored copy.
const FromDisk = unmeasuredReads * untimedFault

// An Arrival describes an image that is on its way, has its code, and has a link for faults.
type Arrival struct {
	// Inside and Outside are the chunks that a request touches in the working set
	// and out of it. Both are 0 if nobody has measured them.
	Inside, Outside float64
	// MissingInside and MissingOutside are the shares of those two that have not come.
	MissingInside, MissingOutside float64

	Fault time.Duration // what one takes; 0 if unknown
	Eager bool          // clones are to start and be ready however slow they are
}

// A Forecast says what to do about lazy clones of an arriving image.
type Forecast struct {
	Start  bool // they may be started
	InTime bool // even an unlucky request would meet its deadline
	// Stall is how long a request is expected to wait for pages, and is above 0. It is
	// pool.Never for clones that are started ahead, and are not to be ready yet.
	Stall time.Duration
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
	whenSetIsHere := a.Outside * a.MissingOutside
	misses := a.Inside*a.MissingInside + whenSetIsHere

	f := Forecast{Stall: leastStall + time.Duration(misses*float64(fault)), InTime: inTime(misses, fault, deadline)}
	soon := (a.MissingInside <= nearlyHere || last.Start) && inTime(whenSetIsHere, fault, deadline)
	f.Start = f.InTime || soon || a.Eager
	if !f.InTime && !a.Eager {
		f.Stall = pool.Never
	}
	return f
}

// inTime allows for two kinds of bad luck. Faults get several times slower once
// clones make many, so the mean may take an eighth of the deadline. And misses come
// by chance, so three standard deviations more of them must fit in half of it.
func inTime(misses float64, fault, deadline time.Duration) bool {
	fits := float64(deadline) / float64(fault)
	return misses <= fits/8 && misses+3*math.Sqrt(misses) <= fits/2
}
