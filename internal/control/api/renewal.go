package api

import (
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
)

// renewalTrouble words why a revision in use has no snapshot as fresh as it should. It is empty if all is well.
func (c census) renewalTrouble(r catalog.Revision) string {
	expiry, expires := r.Spec.Expiry()
	if !expires {
		return ""
	}
	effect := fmt.Sprintf("in %v new instances will be replicas, which start more slowly", expiry.Sub(c.now).Round(time.Second))
	if !c.now.Before(expiry) {
		effect = "it is past its max_age, so new instances are replicas, which start more slowly"
	}
	if failure := c.republishFailure(r); failure != "" {
		return fmt.Sprintf("could not be renewed, and %s. On %s", effect, failure)
	}
	if r.Age().Overdue(c.now) || !c.now.Before(expiry) {
		return "has not been renewed yet, and " + effect
	}
	return ""
}

// republishFailure names a node whose last attempt to replace the revision's snapshot failed, and says why.
func (c census) republishFailure(r catalog.Revision) string {
	for _, node := range c.status.Nodes {
		if why := node.RepublishFailures[r.Snapshot.ID().String()]; why != "" {
			return node.Name + ": " + why
		}
	}
	return ""
}

// warnOfShortAge names a max_age that renewals cannot keep to.
func warnOfShortAge(fn catalog.Function, warn func(string)) {
	r, _ := fn.Numbered(fn.Generation)
	if age := r.Age(); age.MaxAge != 0 && age.Took > age.MaxAge/2 {
		warn(fmt.Sprintf("this snapshot took %v to make, which is over half its max_age of %v. It will be renewed without a pause, "+
			"and at times new instances will be replicas; raise max_age", age.Took.Round(time.Second/10), age.MaxAge))
	}
}
