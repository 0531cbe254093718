// Package rehearsal sends a function's own requests along a ramp through real gateways,
// and works out from the nodes' readings what ran out.
package rehearsal

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/arrivals"
	"github.com/forktree/forktree/internal/telemetry/purchase"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// The bounds of a rehearsal. Rates are in requests a second.
const (
	MaxDuration = 30 * time.Minute
	MaxDeadline = 10 * time.Minute
	// MaxGenerators nodes at most generate one rehearsal's load, each with up to MaxNodeRate, and MaxNodeOpen requests open.
	MaxGenerators, MaxNodeRate, MaxNodeOpen = 64, 5000, 4096
	// Lease is how long a node goes on generating after it was last asked for its figures.
	Lease = 10 * time.Second
)

// A Plan is the load of a rehearsal.
type Plan struct {
	From     float64       `json:"from"`
	To       float64       `json:"to"`
	Ramp     time.Duration `json:"ramp_ns"`
	For      time.Duration `json:"for_ns"` // the ramp included
	Deadline time.Duration `json:"deadline_ns"`
	Accept   []int         `json:"accept,omitempty"` // the function's statuses from 400 up that are right answers

	// Requests are sent in turn. Their paths are those that a gateway is asked for.
	Requests []manifest.Request `json:"requests,omitempty"`
	Samples  bool               `json:"samples"` // they are the manifest's, and are marked as samples too
	HTTP2    bool               `json:"http2"`

	// With any Steps, which are the Requests, the rates are of buyers who queue. Each has MaxWait for its wait and its purchase.
	Purchase purchase.Habit `json:"purchase,omitzero"`
	MaxWait  time.Duration  `json:"max_wait_ns,omitempty"`
}

// Validate names the command's flags in its errors.
func (p Plan) Validate() error {
	const maxRate = MaxGenerators * MaxNodeRate
	isRate := func(rate float64) bool { return rate >= 0 && rate <= maxRate }
	switch {
	case !isRate(p.From) || !isRate(p.To) || p.To == 0:
		return fmt.Errorf("--from and --to are requests a second, up to %d, and --to must be above 0", maxRate)
	case p.For < score.Step || p.For > MaxDuration:
		return fmt.Errorf("--for must be from %v to %v", score.Step, MaxDuration)
	case p.Ramp < 0 || p.Ramp > p.For:
		return fmt.Errorf("--ramp is a part of --for, so it must be from 0s to %v", p.For)
	case p.Deadline < time.Millisecond || p.Deadline > MaxDeadline:
		return fmt.Errorf("--deadline must be from 1ms to %v", MaxDeadline)
	case slices.ContainsFunc(p.Accept, func(status int) bool { return status < 100 || status > 599 }):
		return errors.New("--accept takes HTTP statuses, such as 404,409")
	case p.Purchase.Steps < 0 || p.Purchase.Steps > 0 && len(p.Requests) > 0 && p.Purchase.Steps != len(p.Requests):
		return errors.New("a purchase has a step for each request")
	case p.Purchase.Think < 0 || p.MaxWait < 0 || p.MaxWait > MaxDuration || p.Purchase.Think > p.MaxWait:
		return fmt.Errorf("--max-wait must be from 0s to %v, and --think from 0s to that", MaxDuration)
	case p.Purchase.Steps > 0 && p.buyers() > MaxBuyers:
		return fmt.Errorf("with --queue, --to and --for may come to %d buyers at most", MaxBuyers)
	}
	for i, r := range p.Requests {
		if err := r.CheckForSending(); err != nil {
			return fmt.Errorf("request %d: %w", i+1, err)
		}
	}
	return nil
}

// Patience is how long after it was due a request is given up.
func (p Plan) Patience() time.Duration {
	if p.Purchase.Steps > 0 { // a waiting room holds the request of a buyer who is in for up to 10 s
		return p.Deadline + 15*time.Second
	}
	return p.Deadline + 5*time.Second
}

// Unit is what the rates count.
func (p Plan) Unit() string {
	if p.Purchase.Steps > 0 {
		return "buyers"
	}
	return "requests"
}

// Length is the time in which requests are sent.
func (p Plan) Length() time.Duration { return p.For + p.MaxWait }

// MaxLag is how far the generator may fall behind, at the 99th percentile.
func (p Plan) MaxLag() time.Duration { return max(score.MaxLag, p.Deadline/10) }

func (p Plan) curve() []arrivals.Point {
	return []arrivals.Point{{Rate: p.From}, {At: p.Ramp, Rate: p.To}, {At: p.For, Rate: p.To}}
}
