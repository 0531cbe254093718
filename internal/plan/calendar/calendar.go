// Package calendar says what a function's scheduled windows ask for at a given
// moment. Every node works that out from its own copy of the windows and its
// own clock, so a window opens and closes without the catalog.
package calendar

import (
	"errors"
	"fmt"
	"time"
)

const (
	// DefaultStage is how long before a window its images are copied.
	DefaultStage = 10 * time.Minute
	// Lead is how long before a window its instances are started. It covers
	// the planners' idle periods, and clocks that are a few seconds apart.
	Lead = 10 * time.Second
	// clearing is how long before that their room is cleared. It is the longest grace that another function may have.
	clearing = 20 * time.Second
	// horizon is how long before a window it counts in the choice of standby images.
	horizon = 24 * time.Hour
)

// A Window raises a function's minimum for a while.
type Window struct {
	ID        string        `json:"id"`
	Instances int           `json:"instances"`
	Start     time.Time     `json:"start"`
	End       time.Time     `json:"end"`
	Zone      string        `json:"zone"`  // in which its times were given, and are shown
	Stage     time.Duration `json:"stage"` // before Start
}

// Validate reports why a window cannot work.
func (w Window) Validate() error {
	switch {
	case w.ID == "" || len(w.ID) > 64 || len(w.Zone) > 64:
		return errors.New("a window's id must have from 1 to 64 bytes, and its zone no more")
	case w.Instances < 1:
		return fmt.Errorf("a window needs at least one instance, not %d", w.Instances)
	case !w.End.After(w.Start):
		return errors.New("a window must end after it starts")
	case w.Stage < 0:
		return errors.New("images cannot be staged after the window has started")
	}
	return nil
}

// A Phase is how far a window has come.
type Phase string

const (
	Waiting Phase = "waiting"
	Staging Phase = "staging" // images and quota rights are being put in place
	Open    Phase = "open"    // from Lead before Start
	Over    Phase = "over"
)

// Phase returns the window's phase.
func (w Window) Phase(now time.Time) Phase {
	switch {
	case !now.Before(w.End):
		return Over
	case !now.Before(w.Start.Add(-Lead)):
		return Open
	case !now.Before(w.Start.Add(-w.Stage)):
		return Staging
	}
	return Waiting
}

// A Demand is in instances.
type Demand struct {
	Min    int // to run
	Staged int // to be able to start without moving an image
	Due    int // of those, to have room for, open windows included, while one is about to open
	Coming int // in windows that are open, or open within a day
}

// At sums the windows, since two on-sales at once bring two crowds. Each opens early enough
// for instances that take startTime, which is 0 for clones, and twice that when many start together.
func At(now time.Time, windows []Window, startTime time.Duration) (d Demand) {
	for _, w := range windows {
		w.Start = w.Start.Add(-2 * startTime)
		if now.Before(w.End) && now.Add(horizon).After(w.Start) {
			d.Coming += w.Instances
		}
		phase := w.Phase(now)
		due := phase == Open || phase != Over && !now.Before(w.Start.Add(-Lead-clearing))
		if phase == Open {
			d.Min += w.Instances
		}
		if due {
			d.Due += w.Instances
		}
		if due || phase == Staging {
			d.Staged += w.Instances
		}
	}
	if d.Due == d.Min { // none is about to open
		d.Due = 0
	}
	return d
}
