package access

import (
	"fmt"
	"slices"

	"github.com/forktree/forktree/internal/manifest"
)

// A Reach is what a limited token's manifests may name: what it was granted, and what its functions have been given already.
// It does not depend on other functions, so a refusal says nothing of them, and none that comes later is exposed.
type Reach struct {
	Secrets, Hosts, Calls []string
	Priority              int // the highest
}

// Reach takes the manifests of the kept revisions of the grant's own functions.
func (g Grant) Reach(own []manifest.Function) Reach {
	reach := Reach{Secrets: slices.Clone(g.Secrets), Hosts: slices.Clone(g.Hosts), Calls: slices.Concat(g.Calls, g.Functions)}
	for _, fn := range own {
		reach.Secrets = append(reach.Secrets, fn.SecretsUsed()...)
		reach.Hosts = append(reach.Hosts, fn.Hosts...)
		reach.Calls = append(reach.Calls, fn.Calls...)
		reach.Priority = max(reach.Priority, fn.Priority)
	}
	return reach
}

// CheckManifest says what a manifest names beyond the reach.
func (r Reach) CheckManifest(fn manifest.Function) error {
	for _, kind := range []struct {
		verb, flag     string
		named, allowed []string
	}{
		{"use the secret", "secret", fn.SecretsUsed(), r.Secrets},
		{"serve the host", "host", fn.Hosts, r.Hosts},
		{"call the function", "call", fn.Calls, r.Calls},
	} {
		for _, name := range kind.named {
			if !slices.Contains(kind.allowed, name) {
				return fmt.Errorf("the token's functions may not %s %.256q; use a token that was created with --%s for it, "+
					"or deploy this once with one that is not limited to functions", kind.verb, name, kind.flag)
			}
		}
	}
	return r.CheckPriority(fn.Priority)
}

// CheckPriority refuses to raise a priority, which would take room from other functions.
func (r Reach) CheckPriority(priority int) error {
	if priority > r.Priority {
		return fmt.Errorf("a priority above %d needs a token that is not limited to functions", r.Priority)
	}
	return nil
}
