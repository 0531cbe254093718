package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/calendar"
)

const (
	// maxWindows bounds a function's schedule, which every node holds.
	maxWindows = 256
	// windowsLinger keeps a clock that is ahead from clearing away an open window.
	windowsLinger = 24 * time.Hour
)

// AddWindow puts a window in a function's schedule, in place of any with the
// same ID. It makes no revision.
func (c *Catalog) AddWindow(ctx context.Context, function string, w calendar.Window) error {
	if err := w.Validate(); err != nil {
		return err
	}
	longAgo := time.Now().Add(-windowsLinger)
	_, err := c.changeFunction(ctx, function, func(f *Function) error {
		if w.Instances > f.Spec.Quota {
			return fmt.Errorf("the quota of %s is %d; ask for no more, or raise it in the manifest and deploy", function, f.Spec.Quota)
		}
		f.Windows = slices.DeleteFunc(f.Windows, func(old calendar.Window) bool { return old.ID == w.ID || old.End.Before(longAgo) })
		if len(f.Windows) >= maxWindows {
			return fmt.Errorf("%s has %d windows already; remove one first", function, maxWindows)
		}
		f.Windows = append(f.Windows, w)
		slices.SortStableFunc(f.Windows, func(a, b calendar.Window) int { return a.Start.Compare(b.Start) })
		return nil
	})
	return err
}

// RemoveWindow takes a window out of a function's schedule, open or not.
func (c *Catalog) RemoveWindow(ctx context.Context, function, id string) error {
	_, err := c.changeFunction(ctx, function, func(f *Function) error {
		at := slices.IndexFunc(f.Windows, func(w calendar.Window) bool { return w.ID == id })
		if at < 0 {
			return fmt.Errorf("window %s of %s: %w", id, function, ErrNotFound)
		}
		f.Windows = slices.Delete(f.Windows, at, at+1)
		return nil
	})
	return err
}
