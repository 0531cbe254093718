package preflight

import (
	"fmt"
	"slices"
	"sync"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/outbound"
)

// Reloads follows the calls with which a new clone catches up, if its revision was published before max_age existed.
// Nothing bounds the age of such a clone's data, so it must not serve while a host that it reloads from fails.
type Reloads struct {
	fn *manifest.Function

	mu      sync.Mutex
	failing map[string]bool // by host or database
}

// FollowReloads returns nil for a revision that needs no such check. A nil Reloads notes and finds nothing.
func FollowReloads(fn *manifest.Function) *Reloads {
	if fn.Clone.Mode != manifest.CloneImplied || len(fn.BackgroundHosts) == 0 {
		return nil
	}
	return &Reloads{fn: fn, failing: map[string]bool{}}
}

// Note records the latest that is known of a host or database.
func (r *Reloads) Note(to string, answers bool) {
	if r == nil || !lists(r.fn.BackgroundHosts, to) || lists(r.fn.StaleHosts, to) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if answers {
		delete(r.failing, to)
	} else if len(r.failing) < mostFailing {
		r.failing[to] = true
	}
}

// lists reports whether a key of the manifest names a host or a database.
func lists(key []string, to string) bool { return slices.Contains(key, to) || outbound.Lists(key, to) }

// IsWarmupHost reports whether start-up may load from a host or a database.
func IsWarmupHost(fn manifest.Function, to string) bool { return lists(fn.Clone.WarmupHosts, to) }

// mostFailing bounds the hosts that a wildcard can add.
const mostFailing = 64

// Err names a host whose last call failed.
func (r *Reloads) Err() error {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for to := range r.failing {
		return fmt.Errorf("a call to %s failed as the clone caught up, so it might serve the data of its deploy, "+
			"which has no max_age; deploy the function again", to)
	}
	return nil
}
