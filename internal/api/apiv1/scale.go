package apiv1

import "time"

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

// DefaultHold is how long a total stays a minimum if the request does not say.
const DefaultHold = 10 * time.Minute

// ScaleTime is how long the fleet may work on a request.
func ScaleTime(request *ScaleRequest) time.Duration {
	if request.Within == nil {
		return maxScaleTime
	}
	return min(max(request.Within.AsDuration(), 0), maxScaleTime)
}
