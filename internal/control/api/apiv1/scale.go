package apiv1

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/telemetry/event"
)

// The values of ScaleOut.Outcome once a request has ended.
const (
	OutcomeReady  = "ready"
	OutcomeFailed = "failed"
)

// A scale-out request ends within 30 s, as its client sees it. The fleet gets
// maxScaleTime of that, and recording and delivering the result ScaleGrace.
const (
	maxScaleTime = 25 * time.Second
	ScaleGrace   = 4 * time.Second
)

// ModeAuto leaves the mode of each fork to the planners.
const ModeAuto = "auto"

// DefaultHold is how long a total stays a minimum if the request does not say.
const DefaultHold = 10 * time.Minute

// maxHold keeps sums of times far from overflowing.
const maxHold = 100 * 366 * 24 * time.Hour

// ScaleTime is how long the fleet may work on a request.
func ScaleTime(request *ScaleRequest) time.Duration {
	if request.Within == nil {
		return maxScaleTime
	}
	return min(max(request.Within.AsDuration(), 0), maxScaleTime)
}

// Validate reports what is wrong with a request, whatever the cluster holds.
func (r *ScaleRequest) Validate() error {
	switch {
	case r.Instances < 0:
		return errors.New("the total cannot be negative")
	case !slices.Contains([]string{"", ModeAuto, event.ModeLazy, event.ModeFull}, r.Mode):
		return fmt.Errorf("the mode must be auto, lazy or full, not %q", r.Mode)
	case r.Hold.AsDuration() < 0:
		return errors.New("the hold cannot be negative")
	case r.Hold.AsDuration() > maxHold:
		return errors.New("the hold cannot be longer than 100 years")
	case len(r.Nodes) > int(r.Instances):
		return fmt.Errorf("%d nodes get one instance each, so the total cannot be %d", len(r.Nodes), r.Instances)
	}
	return checkID(r.Id)
}
