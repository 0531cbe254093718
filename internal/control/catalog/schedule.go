package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/calendar"
)

// maxWindows bounds a function's schedule, which every node holds.
const maxWindows = 256

// AddWindow puts a window in a function's schedule, in place of any with the
// same ID. It makes no revision. It drops the windows that ended before past,
// which must not come from one clock alone; the zero time drops none.
func (c *Catalog) AddWindow(ctx context.Context, cmd Command, function string, w calendar.Window, past time.Time) error {
	if err := w.Validate(); err != nil {
		return err
	}
	return c.changeFunction(ctx, cmd, function, windowChange(w.ID), func(f *Function) error {
		if w.Instances > f.Spec.Quota {
			return fmt.Errorf("the quota of %s is %d; ask for no more, or run `forktree set %[1]s --quota %[3]d`",
				function, f.Spec.Quota, w.Instances)
		}
		f.Windows = slices.DeleteFunc(f.Windows, func(old calendar.Window) bool { return old.ID == w.ID || old.End.Before(past) })
		if len(f.Windows) >= maxWindows {
			return fmt.Errorf("%s has %d windows already; remove one first", function, maxWindows)
		}
		f.Windows = append(f.Windows, w)
		slices.SortStableFunc(f.Windows, func(a, b calendar.Window) int { return a.Start.Compare(b.Start) })
		return nil
	})
}

// RemoveWindow takes a window out of a function's schedule, open or not.
func (c *Catalog) RemoveWindow(ctx context.Context, cmd Command, function, id string) error {
	return c.changeFunction(ctx, cmd, function, windowChange(id), func(f *Function) error {
		at := slices.IndexFunc(f.Windows, func(w calendar.Window) bool { return w.ID == id })
		if at < 0 {
			return fmt.Errorf("window %s of %s: %w", id, function, ErrNotFound)
		}
		f.Windows = slices.Delete(f.Windows, at, at+1)
		return nil
	})
}

// windowChange is a change to one window. It is not meant for a later function of the same name.
func windowChange(id string) func(string, []string, decision) change {
	return func(function string, reads []string, decide decision) change {
		return change{
			what: fmt.Sprintf("window %s of %s", id, function), reads: reads, decide: decide,
			subjects: []string{windowSubject(function, id)}, yieldsTo: []string{deletionSubject(function)},
		}
	}
}
