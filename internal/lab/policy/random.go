package policy

import (
	"math/rand/v2"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/heat"
)

// blind places without heat. It knows how long a copy usually takes in the site and
// how much room it has got, so it starts as many copies as the product would among
// like nodes, and as early. It cannot tell one node from another.
type blind struct{ plan.Default }

func (blind) Predict(c heat.Candidate, job heat.Job) heat.Prediction {
	return heat.Predict(heat.Candidate{Node: c.Node, Room: c.Room, Report: job.Typical}, job)
}

func (blind) Rank(p []heat.Prediction, random *rand.Rand) {
	random.Shuffle(len(p), func(i, j int) { p[i], p[j] = p[j], p[i] })
}

func (b blind) SendTime(_ heat.Report, job heat.Job, receiving bool) time.Duration {
	return b.Default.SendTime(job.Typical, job, receiving)
}

func (blind) FaultTime(heat.Report, int) time.Duration { return time.Millisecond }

func (blind) Appeal(float64) float64 { return 1 }
