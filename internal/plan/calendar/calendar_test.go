package calendar

import (
	"testing"
	"time"
)

func TestWindowsAreStagedOpenedAndSummed(t *testing.T) {
	ten := time.Date(2030, 3, 1, 10, 0, 0, 0, time.UTC)
	windows := []Window{
		{Instances: 10, Start: ten, End: ten.Add(time.Hour), Stage: DefaultStage},
		{Instances: 3, Start: ten.Add(30 * time.Minute), End: ten.Add(2 * time.Hour)},
	}
	for after, want := range map[time.Duration]Demand{
		-horizon:             {},
		-DefaultStage - 1:    {Coming: 13},
		-DefaultStage:        {Staged: 10, Coming: 13},
		-Lead - clearing - 1: {Staged: 10, Coming: 13},
		-Lead - 1:            {Staged: 10, Due: 10, Coming: 13},
		-Lead:                {10, 10, 0, 13},
		29 * time.Minute:     {10, 10, 0, 13},
		30 * time.Minute:     {13, 13, 0, 13},
		time.Hour:            {3, 3, 0, 3},
		2 * time.Hour:        {},
	} {
		if got := At(ten.Add(after), windows, 0); got != want {
			t.Errorf("at %v: got %+v, want %+v", after, got, want)
		}
	}
}

func TestWindowOpensInTimeForReplicasAndEndsAsScheduled(t *testing.T) {
	ten, start := time.Date(2030, 3, 1, 10, 0, 0, 0, time.UTC), 35*time.Second
	windows := []Window{{Instances: 10, Start: ten, End: ten.Add(time.Minute)}}
	for after, want := range map[time.Duration]int{-Lead - 2*start - 1: 0, -Lead - 2*start: 10, time.Minute - 1: 10, time.Minute: 0} {
		if got := At(ten.Add(after), windows, start).Min; got != want {
			t.Errorf("at %v the minimum is %d, and not %d", after, got, want)
		}
	}
}
