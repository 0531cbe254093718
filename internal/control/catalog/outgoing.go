package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/takeover"
)

const (
	// An Outgoing is remembered for longer than its stored copies last. Those of frequent renewals go sooner.
	outgoingKeptFor, mostOutgoing = 15 * time.Minute, 128
	// hearingTime is for nodes to learn of a change.
	hearingTime = 5 * time.Second
)

// An Outgoing is a snapshot that has gone out of use, by a release, a change of traffic or a renewal.
// Its instances serve until their successors are ready.
type Outgoing struct {
	Snapshot snapshot.ID `json:"snapshot"`
	Revision int64       `json:"revision"`
	// Until is when every node that is in touch has stopped it, by the agreed clock.
	Until time.Time `json:"until"`

	// These are from its manifest.
	Timeout    time.Duration         `json:"timeout"`
	Idempotent bool                  `json:"idempotent,omitempty"`
	Metrics    string                `json:"metrics,omitempty"`
	Calls      []string              `json:"calls,omitempty"`
	Holds      *manifest.HeldSecrets `json:"holds,omitempty"`
}

func (f Function) revisionsInUse() []Revision {
	return slices.DeleteFunc(f.Revisions(), func(r Revision) bool { return r.Number == 0 || !f.InUse(r.Number) })
}

// withOutgoing returns next, with the snapshots that only the record before had in use.
func (c *Catalog) withOutgoing(before, next Function) Function {
	now, inUse := cmp.Or(c.agreedTime(), time.Now()).UTC(), next.revisionsInUse()
	var limit takeover.Tracker[snapshot.ID]
	for _, r := range inUse {
		limit.StartTime = max(limit.StartTime, r.Spec.Start.Took)
	}
	var all []Outgoing
	for _, r := range before.revisionsInUse() {
		all = append(all, Outgoing{
			Snapshot: r.Snapshot.ID(), Revision: r.Number, Until: now.Add(hearingTime + limit.Limit()),
			Timeout: r.Spec.Timeout, Idempotent: r.Spec.Idempotent, Metrics: r.Spec.Metrics, Calls: r.Spec.Calls, Holds: r.Spec.Holds,
		})
	}
	all = slices.DeleteFunc(append(all, before.Outgoing...), func(o Outgoing) bool {
		return now.Sub(o.Until) > outgoingKeptFor || slices.ContainsFunc(inUse, func(r Revision) bool { return r.Snapshot.ID() == o.Snapshot })
	})
	next.Outgoing = append([]Outgoing(nil), all[:min(len(all), mostOutgoing)]...)
	// Format 3 would write the record back without them. While it is a member, that beats ending it for a rollback.
	if c.View().CheckFormats() == nil {
		next.Format = format
	}
	return next
}

// MayRun returns those of Outgoing that a request may still reach.
func (f Function) MayRun(now time.Time) []Outgoing {
	return slices.DeleteFunc(slices.Clone(f.Outgoing), func(o Outgoing) bool { return !now.Before(o.Until) })
}

// Serving returns the main revision's manifest, with limits and calls that suit every snapshot that a request may reach.
func (f Function) Serving(now time.Time) manifest.Function {
	spec := f.Spec
	if f.Canary.Revision != 0 {
		if canary, kept := f.Numbered(f.Canary.Revision); kept {
			spec = spec.Alongside(canary.Spec)
		}
	}
	for _, o := range f.MayRun(now) {
		former := spec // whose bound on bodies holds from the release on
		former.Timeout, former.Idempotent, former.Calls = o.Timeout, o.Idempotent, o.Calls
		spec = spec.Alongside(former)
	}
	return spec
}

// RotatedIn is RotatedSince for an outgoing snapshot.
func (v *View) RotatedIn(o Outgoing) []string {
	return v.rotated(o.Holds)
}
