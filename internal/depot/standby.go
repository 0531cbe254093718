package depot

import (
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/snapshot"
)

// A Preference is an image's place in the order of what the node wants to keep.
type Preference struct {
	ID   snapshot.ID
	Kept bool // it is outside the standby limit, and never overwritten
}

// Prefer ranks images, the most wanted first.
func (d *Depot) Prefer(ranked []Preference) {}

// FetchStandby is Fetch for an image that nobody waits for.
func (d *Depot) FetchStandby(m snapshot.Manifest, feed source.Feed) error {
	err := d.Fetch(m, feed)
	d.SetUnhurried(m.ID(), true)
	return err
}

// CancelStandby stops a standby copy that is still arriving.
func (d *Depot) CancelStandby(id snapshot.ID) {}
