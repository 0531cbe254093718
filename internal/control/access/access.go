// Package access decides what the holder of a token may do. It does no I/O and reads no clock.
// See journal/decisions/named-tokens.md.
package access

import (
	"errors"
	"fmt"
	"slices"

	"github.com/forktree/forktree/internal/manifest"
)

// A Role may do all that those before it may.
type Role string

// The roles, from the lowest.
const (
	Viewer   Role = "viewer"
	Deployer Role = "deployer"
	Admin    Role = "admin"
	// Owner is the role of the cluster's own API token. No named token can have it.
	Owner Role = "owner"
)

var roles = []Role{Viewer, Deployer, Admin, Owner}

// Includes is false if either role is unknown.
func (r Role) Includes(other Role) bool {
	needed := slices.Index(roles, other)
	return needed >= 0 && slices.Index(roles, r) >= needed
}

// These bound a grant, which every node holds.
const maxGrantNames, maxHostBytes = 64, 253

// A Grant is what a token may do. The zero value allows nothing.
type Grant struct {
	Role      Role     `json:"role"`
	Functions []string `json:"functions,omitempty"` // none means all
	// What those functions' manifests may name, beside what they already do.
	Secrets []string `json:"secrets,omitempty"`
	Hosts   []string `json:"hosts,omitempty"`
	Calls   []string `json:"calls,omitempty"`
}

// Validate says why a named token cannot have the grant.
func (g Grant) Validate() error {
	extras := len(g.Secrets) + len(g.Hosts) + len(g.Calls)
	switch {
	case !Admin.Includes(g.Role):
		return fmt.Errorf("the role must be viewer, deployer or admin, not %q", g.Role)
	case len(g.Functions)+extras > maxGrantNames:
		return fmt.Errorf("a token may list %d functions, secrets, hosts and calls in all", maxGrantNames)
	case slices.ContainsFunc(g.Hosts, func(host string) bool { return len(host) > maxHostBytes }):
		return fmt.Errorf("a host name may have %d characters at most", maxHostBytes)
	case extras > 0 && (!g.Limited() || g.Role == Viewer):
		return errors.New("secrets, hosts and calls can be granted only to a deployer or an admin that is limited to functions")
	}
	for _, name := range g.Functions {
		fn := manifest.New(name)
		fn.Secrets, fn.Hosts, fn.Calls = g.Secrets, g.Hosts, g.Calls
		if err := fn.Validate(); err != nil {
			return fmt.Errorf("for the function %q: %w", name, err)
		}
	}
	return nil
}

// Limited reports whether the grant is for some functions only.
func (g Grant) Limited() bool { return len(g.Functions) > 0 }

// Covers reports whether the holder may know of the function.
func (g Grant) Covers(function string) bool {
	return g.Role.Includes(Viewer) && (!g.Limited() || slices.Contains(g.Functions, function))
}

// Visible returns the functions that the grant covers. It reuses the slice.
func (g Grant) Visible(functions []string) []string {
	return slices.DeleteFunc(functions, func(function string) bool { return !g.Covers(function) })
}

// CheckRole says why the holder may not act in that role, for any function.
func (g Grant) CheckRole(needed Role) error {
	switch {
	case g.Role.Includes(needed):
		return nil
	case needed == Owner:
		return errors.New("this needs the cluster's own API token")
	}
	return fmt.Errorf("this needs the role %s, and the token has the role %s", needed, g.Role)
}

// Check says why the holder may not act in that role on the function, or on the whole cluster if that is "".
func (g Grant) Check(needed Role, function string) error {
	if err := g.CheckRole(needed); err != nil || g.Covers(function) {
		return err
	}
	if function == "" {
		return errors.New("this needs a token that is not limited to functions")
	}
	return fmt.Errorf("the token is not for the function %.64q", function)
}
