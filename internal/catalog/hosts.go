package catalog

import (
	"fmt"
	"slices"

	"github.com/forktree/forktree/internal/manifest"
)

// CheckHosts fails for a function that claims another's host name.
func (v *View) CheckHosts(fn manifest.Function) error {
	for _, host := range fn.Hosts {
		for name, other := range v.Functions {
			if name != fn.Name && slices.Contains(other.Spec.Hosts, host) {
				return fmt.Errorf("the host %s belongs to the function %s; deploy that without it first, or delete it", host, name)
			}
		}
	}
	return nil
}
