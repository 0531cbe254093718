package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/manifest"
)

// specOf returns the settings that a node has published.
func specOf(published *apiv1.Function) (fn manifest.Function) {
	_ = json.Unmarshal(published.ManifestJson, &fn) // the node has made it from the same type
	return fn
}

// memoryOf is the memory that a function's clones share, or that each of its replicas starts with.
func memoryOf(published *apiv1.Function) int64 {
	if fn := specOf(published); !fn.Cloned() && fn.Start.Bytes > 0 {
		return fn.Start.Bytes
	}
	return published.MemoryBytes
}

// describeStart says how a new revision's instances come about, and what the other way would change.
func describeStart(fn manifest.Function) string {
	cost := fmt.Sprintf("in %.1f s and %s", fn.Start.Took.Seconds(), megabytes(fn.Start.Bytes))
	switch {
	case fn.Cloned() && fn.Clone.MaxAge != manifest.Never:
		return fmt.Sprintf("Instances are clones of one start, which is renewed every %v. A replica would start itself %s.",
			fn.Clone.MaxAge/2, cost)
	case fn.Cloned():
		return fmt.Sprintf("Instances are clones of this start. A replica would start itself %s.", cost)
	case fn.Clone.Mode == manifest.CloneOff:
		return fmt.Sprintf("Instances are replicas: each starts itself, %s.", cost)
	}
	return fmt.Sprintf("Instances are replicas: each starts itself, %s. With `clone:` in %s they would be copies of one start, "+
		"ready in milliseconds and sharing its memory; docs/cloning.md says what that asks of the program.", cost, manifest.FileName)
}

// describeLanes says how many requests an instance of a new revision takes, and why if the manifest did not choose.
func describeLanes(asked, published manifest.Function) string {
	takes := fmt.Sprintf("Each takes %d requests at once", published.Lanes())
	if published.Lanes() == 1 {
		takes = "Each takes one request at a time"
	}
	switch {
	case asked.Concurrency > 0:
		return takes + "."
	case published.Concurrency > 0 && published.Lanes() < manifest.MostAutoLanes:
		return takes + ", since the server took no more. With more workers or threads, it would need fewer instances."
	}
	return takes + ". If requests mostly wait, a higher `concurrency` needs fewer instances."
}

func isPastMaxAge(r *apiv1.Revision, now time.Time) bool {
	maxAge := r.MaxAge.AsDuration()
	return maxAge != manifest.Never && now.Sub(cmp.Or(r.Started, r.Published).AsTime()).Round(time.Second) >= maxAge
}

// describeData says how old the data is that a revision's new instances begin with.
func describeData(function string, r *apiv1.Revision, now time.Time) string {
	if !r.Cloned {
		return fmt.Sprintf("Revision %d runs as replicas, which load their data as they start.", r.Number)
	}
	started := cmp.Or(r.Started, r.Published).AsTime()
	age, maxAge := max(now.Sub(started), 0).Round(time.Second), r.MaxAge.AsDuration()
	if isPastMaxAge(r, now) {
		return fmt.Sprintf("Revision %d's snapshot is %v old, past its max_age of %v. Until it is renewed its instances are replicas, "+
			"which load their data as they start.", r.Number, age, maxAge)
	}
	if r.StartTime != nil {
		return fmt.Sprintf("Revision %d's snapshot is out of date, as by a replaced secret. Until it has a new one its instances are replicas, "+
			"which load their data as they start.", r.Number)
	}
	text := fmt.Sprintf("Revision %d is cloned from a start at %s, so what it loaded then is %v old", r.Number,
		started.Local().Format(time.DateTime), age)
	if maxAge != manifest.Never {
		return fmt.Sprintf("%s, within its max_age of %v.", text, maxAge)
	}
	if r.RefreshedFrom != "" {
		text += fmt.Sprintf(", and its last refresh %v", max(now.Sub(r.Published.AsTime()), 0).Round(time.Second))
	}
	return fmt.Sprintf("%s; `forktree snapshot %s` refreshes it.", text, function)
}

// startPatience is what the revisions in use add to a wait for a change of traffic, since their replicas must start.
func startPatience(list *apiv1.RevisionsResponse) (extra time.Duration) {
	for _, r := range list.Revisions {
		if r.InUse {
			extra = max(extra, 2*r.StartTime.AsDuration())
		}
	}
	return extra
}
