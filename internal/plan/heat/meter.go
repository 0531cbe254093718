package heat

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/tuning"
)

// A Meter is what a node has learnt of its own speed: of its link from speed tests
// at rest, and of its cores from past copies. Its zero value is ready to use.
//
// Whenever the node is at rest, ask TestDue. If so, run one test with the next peers,
// and give the result to Tested, which may ask for another at once.
type Meter struct {
	samples [3]float64 // the last tests, in bytes a second; the best one counts
	taken   int
	testAt  time.Duration
	gap     time.Duration
	copyCPU float64
	// excess is how much faster than its tests a copy has been, as a share of those.
	// A test is short, and may end before its connections are at full speed.
	excess float64
}

// Fill adds the measurements to a report.
func (m *Meter) Fill(r *Report) {
	r.Link, r.CopyCPU = (1+m.excess)*slices.Max(m.samples[:]), m.copyCPU
}

// TestDue reports whether to start a speed test now. A test takes CPU from requests, so once
// there has been one for each sample, a busy node waits a further tuning.MaxTestGap.
func (m *Meter) TestDue(now time.Duration, idleCPU float64) bool {
	if busy := m.gap >= tuning.MinTestGap<<(len(m.samples)-1) && idleCPU < tuning.TestIdleCPU; now < m.testAt || busy && now < m.testAt+tuning.MaxTestGap {
		return false
	}
	m.gap = min(max(2*m.gap, tuning.MinTestGap), tuning.MaxTestGap)
	m.testAt = now + m.gap
	return true
}

// Tested takes a test's result in bytes a second. One far below the estimate means
// that the peers are slow or busy, or that this node has become slow. Other peers will tell.
func (m *Meter) Tested(rate float64) (again bool) {
	m.samples[m.taken%len(m.samples)] = rate
	m.taken++
	return rate < slices.Max(m.samples[:])/2
}

// Refresh makes tests frequent again, for when the estimate is in doubt or soon needed.
func (m *Meter) Refresh(now time.Duration) { m.testAt, m.gap = min(m.testAt, now+tuning.MinTestGap), 0 }

// Copied learns from a copy that has just ended. Unless it filled the link, its time is
// put down to the cores. Its parents may have been the cause instead, so one copy at
// most doubles the estimate.
func (m *Meter) Copied(now time.Duration, p *Progress) {
	took := (now - p.began).Seconds()
	if tested := slices.Max(m.samples[:]); tested > 0 {
		m.excess = min(1, max(0, p.bytes/took/tested-1))
	}
	if onLink := p.bytes / cmp.Or(p.before.Link, tuning.DefaultLink); p.before.Cores > 0 && took > 1.25*onLink {
		m.copyCPU = min(took*p.before.copyCores()/p.bytes, 2*cmp.Or(m.copyCPU, tuning.DefaultCopyCPU))
	}
	if took > 2*p.predicted.Seconds() { // the link may have changed
		m.Refresh(now)
	}
}

// A Progress follows one running copy.
type Progress struct {
	before    Report
	bytes     float64
	predicted time.Duration
	began, at time.Duration
	arrived   float64 // share of the image
	rate      float64 // shares a second
}

// NewProgress starts from the predicted rate, which the measured one soon replaces.
// The report is the node's last from before the copy.
func NewProgress(now time.Duration, before Report, bytes int64) *Progress {
	bytes = max(bytes, 1)
	predicted := Predict(Candidate{Report: before}, Job{Bytes: bytes}).Serves
	return &Progress{before: before, bytes: float64(bytes), predicted: predicted, began: now, at: now, rate: 1 / max(predicted, time.Millisecond).Seconds()}
}

// Remaining takes the share of the image that has arrived, and predicts the time
// until all has. That is never 0.
func (p *Progress) Remaining(now time.Duration, arrived float64) time.Duration {
	if elapsed := (now - p.at).Seconds(); elapsed > 0 {
		weight := 1 - math.Exp(-elapsed/tuning.ProgressSmoothing.Seconds())
		p.rate += weight * (max(0, arrived-p.arrived)/elapsed - p.rate)
		p.at, p.arrived = now, arrived
	}
	return max(time.Millisecond, seconds((1-arrived)/max(p.rate, 1e-9)))
}
