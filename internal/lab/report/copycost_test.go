package report

import (
	"testing"

	"github.com/forktree/forktree/internal/telemetry/score"
)

func TestCopyCostLeavesOutRequests(t *testing.T) {
	var c CopyCost
	c.Span(Work{}, Work{CPUSeconds: 1, Requests: 1024})
	c.Span(Work{CPUSeconds: 1, Requests: 1024}, Work{CPUSeconds: 9, Requests: 3072, ChunkBytes: 1})
	c.Span(Work{}, Work{CPUSeconds: 5}) // idle
	if got := c.PerImage(2); got == nil || *got != 3 {
		t.Errorf("got %v, want 3", got)
	}
	if c.PerImage(0) != nil {
		t.Error("a cost with no copy")
	}
	if c.Copying.Requests *= 3; c.PerImage(2) != nil {
		t.Error("a cost though requests took most of the time")
	}
}

func TestRecoveredIsTheEndOfTheLastBadStep(t *testing.T) {
	good, bad := Counts{Good: 99, Late: 1}, Counts{Good: 98, Refused: 2}
	if got := score.Recovered([]Counts{bad, good, bad, {}, good}); got != 0.3 {
		t.Errorf("got %v", got)
	}
	if got := score.Recovered([]Counts{good, {}}); got != 0 {
		t.Errorf("with no bad step, got %v", got)
	}
}
