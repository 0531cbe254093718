package plan

import "time"

// A MeanService is the service time of many instances together: their number
// over the requests that they can run in a second. A plain average would let a
// few crawling instances make all the others seem slow.
type MeanService struct {
	instances, perSecond float64
	current              bool // the sums are of instances that are running
}

// Add counts a node or a site, unless it has not timed the function. One with no
// instance counts only if none has any: its time is never renewed, and may be that
// of an older revision.
func (m *MeanService) Add(ready int, service time.Duration) {
	if service <= 0 || ready == 0 && m.current {
		return
	}
	if ready > 0 && !m.current {
		*m = MeanService{current: true}
	}
	m.instances += float64(ready + 1)
	m.perSecond += float64(ready+1) / service.Seconds()
}

// Mean is 0 if nothing was added.
func (m MeanService) Mean() time.Duration {
	if m.perSecond == 0 {
		return 0
	}
	return time.Duration(m.instances / m.perSecond * float64(time.Second)).Round(time.Microsecond)
}

// RelativeSpeed is what an instance with its own service time gets done, as a
// share of one with the mean.
func RelativeSpeed(own, mean time.Duration) float64 {
	if own <= 0 || mean <= 0 {
		return 1
	}
	return float64(mean) / float64(own)
}
