package report

import (
	"math"
	"slices"

	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// A Placement is the time from a planner's choice of a node until the node had the whole
// image and could serve.
type Placement struct {
	Node       string  `json:"node"`
	PredictedS float64 `json:"predicted_s"`
	ActualS    float64 `json:"actual_s"`
}

// A Prediction says how well the planners foresaw their placements.
type Prediction struct {
	MedianErrorPct float64     `json:"median_error_pct"` // of the actual time, too high or too low
	Placements     []Placement `json:"placements"`
}

// ListPlacements picks those that ended from planners' events.
func ListPlacements(events []LoggedEvent) (placements []Placement) {
	for _, e := range events {
		if e.Kind == event.Serving && e.Took > 0 {
			placements = append(placements, Placement{e.Node, Seconds(e.Predicted), Seconds(e.Took)})
		}
	}
	return placements
}

// judgePredictions returns nil if there were none.
func judgePredictions(placements []Placement) *Prediction {
	if len(placements) == 0 {
		return nil
	}
	errors := make([]float64, len(placements))
	for i, p := range placements {
		errors[i] = 100 * score.Ratio(math.Abs(p.PredictedS-p.ActualS), p.ActualS)
	}
	slices.Sort(errors)
	return &Prediction{(errors[(len(errors)-1)/2] + errors[len(errors)/2]) / 2, placements}
}
