package preflight

import (
	"fmt"
	"slices"

	"github.com/forktree/forktree/internal/manifest"
)

// suggestedMaxAge is for a manifest that has yet to choose one.
const suggestedMaxAge = "1h"

// CheckWarmupHosts refuses a snapshot whose parent called, or tried to call, a host or database outside warmup_hosts.
// calls are the parent's from its start to its snapshot, and only To and Database count.
func CheckWarmupHosts(fn manifest.Function, calls []Call) error {
	listed := fn.Clone.WarmupHosts
	hosts := unlisted(fn, listed, calls)
	if len(hosts) == 0 {
		return nil
	}
	maxAge := suggestedMaxAge
	if fn.Clone.MaxAge > 0 {
		maxAge = fn.Clone.MaxAge.String()
	} else if len(listed) > 0 {
		maxAge = "never"
	}
	hook := "sdk.AfterClone"
	if fn.Runtime == manifest.RuntimeProcess {
		hook = "the after_clone hook"
	}
	return Finding{
		Problem: fmt.Sprintf("the warm-up called %s, which warmup_hosts does not list.\n"+
			"Every clone would have what it got there: the same data, and any job, lock or session. "+
			"Take jobs and locks, log in, and load what must be fresh in %s.", listOf(hosts), hook),
		Condition: "If all clones may start with that, and it may be as old as max_age",
		Key:       warmupHostsKey, Values: slices.Concat(listed, hosts), maxAge: maxAge,
	}
}
