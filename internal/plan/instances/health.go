package instances

import "time"

// An instance may fail for a cause of its own, or for one that all share, such as a host. It is spared requests only while others
// can take them, and ends ahead of its successor only if it is of no use. journal/decisions/failing-instances.md has the evidence.

// An Ailment is what is wrong with an instance, in the words of its events. It is empty for a sound one.
type Ailment string

const (
	Worn    Ailment = "a request that ran past its timeout may still be running in it"
	Hung    Ailment = "its requests kept running past their timeout"
	Unfit   Ailment = "its requests kept failing, and so did its ready path"
	Starved Ailment = "it has no connection to a host, and connection_limits leaves it none"
)

const (
	// So many failures in a row have an instance examined, and so many timeouts make it Hung.
	failuresToExamine, timeoutsToHang = 3, 8
	// othersTell is how long it takes to hear that other nodes' instances fail too.
	othersTell = 300 * time.Millisecond
	// unfitPatience is how long an instance has to mend itself, as by connecting again.
	unfitPatience = 5 * time.Second
	// wornPatience is how long a Worn one waits for a place for its successor.
	wornPatience = time.Minute
	// permitPatience is about what a permit takes to come, if one is free.
	permitPatience = 50 * time.Millisecond
)

// health is an instance's part in that.
type health struct {
	failures, timeouts int           // since its last success
	succeededFrom      time.Duration // when the request of that began
	worn, unfit        bool
	starved            bool

	ailment Ailment
	since   time.Duration
	ejected bool // it gets no requests
}

// Ailment is the worst that it has.
func (in *Instance) Ailment() Ailment { return in.ailment }

func (h *health) diagnose() Ailment {
	switch {
	case h.starved:
		return Starved
	case h.unfit:
		return Unfit
	case h.timeouts >= timeoutsToHang:
		return Hung
	case h.worn:
		return Worn
	}
	return ""
}

func (in *Instance) isFailing() bool { return in.Ready && in.ailment != "" && in.ailment != Worn }

// Succeeded follows Answered, unless the answer was a failure or a refusal.
func (p *Pool) Succeeded(in *Instance, took time.Duration) {
	p.flow.Answered(took)
	in.failures, in.timeouts, in.succeededFrom = 0, 0, p.host.Now()-took
	p.review(in)
}

// Failed takes a request that the instance answered with an error, or badly. It reports whether Examined is due.
func (p *Pool) Failed(in *Instance) (examine bool) {
	in.failures++
	return in.failures >= failuresToExamine
}

// TimedOut is for an instance that still answers at its ready path. leftRunning says that the handler could not be told to end.
func (p *Pool) TimedOut(in *Instance, leftRunning bool) {
	in.timeouts, in.worn = in.timeouts+1, in.worn || leftRunning
	p.review(in)
}

// Examined takes what the instance said at its ready path.
func (p *Pool) Examined(in *Instance, fails bool) {
	in.unfit = fails
	p.review(in)
}

// AwaitsPermit takes how long the instance has waited for its only connection to a host, or 0. One that
// has answered later requests meanwhile has pages that do without the host.
func (p *Pool) AwaitsPermit(in *Instance, waited time.Duration) {
	in.starved = waited > permitPatience && in.succeededFrom < p.host.Now()-waited
	p.review(in)
}

func (p *Pool) review(in *Instance) {
	if ailment := in.diagnose(); ailment != in.ailment {
		if in.outdated == string(in.ailment) {
			in.outdated = ""
		}
		in.ailment, in.since = ailment, p.host.Now()
		p.Reconcile()
	}
}

func (p *Pool) count(of func(*Instance) bool) (count int) {
	for _, in := range p.all {
		if of(in) {
			count++
		}
	}
	return count
}

// tendHealth decides which instances get no requests, and which get a successor.
func (p *Pool) tendHealth(want int) {
	for _, in := range p.all {
		if !in.Ready || in.ailment == "" && !in.ejected {
			continue
		}
		if ejected := p.mayEject(in); ejected != in.ejected {
			in.ejected = ejected
			p.markWorkers(in, WorkerFree)
			if !ejected && in.Busy < in.Lanes && !in.held {
				p.idle = append(p.idle, in)
			}
		}
		switch ailment := string(in.ailment); {
		case in.outdated != "" && in.outdated != ailment:
		case p.mayReplace(in, want):
			in.outdated = ailment
		default:
			in.outdated = ""
		}
	}
}

// mayEject leaves half of the fleet's instances in service. One that has no connection is spared for any that has.
func (p *Pool) mayEject(in *Instance) bool {
	failing, running := max(p.Fleet.Failing, p.count((*Instance).isFailing)), max(p.Fleet.Running(), p.ready)
	if in.ailment == Starved {
		return failing < running
	}
	return in.isFailing() && 2*failing <= running && p.host.Now() >= in.since+othersTell
}

// mayReplace is as in a release, where an instance ends first if there is no other place for its successor.
func (p *Pool) mayReplace(in *Instance, want int) bool {
	lasted := p.host.Now() - in.since
	if in.ailment == "" || in.ailment == Starved || in.ailment == Unfit && lasted < unfitPatience {
		return false
	}
	beside := p.ready < p.Allowed() || p.ready > want
	startsSucceed := p.failure == "" && p.Fleet.Refusal == "" && p.Fleet.Starting == 0
	return beside || in.ejected || in.ailment == Hung || in.ailment == Worn && lasted > wornPatience && startsSucceed
}

func (in *Instance) isStarved() bool { return in.Ready && in.ejected && in.ailment == Starved }
