package catalog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/manifest"
)

// rivalsOf returns keys that change whenever a command may have made CheckSecrets, CheckHosts or CheckDomain fail.
func (v *View) rivalsOf(fn manifest.Function, domain string) (keys []string) {
	if len(fn.SecretsUsed()) > 0 {
		keys = append(keys, secretDeletionsKey)
	}
	if _, exists := v.Functions[fn.Name]; len(fn.Hosts) > 0 || domain != "" && !exists {
		keys = append(keys, hostClaimsKey)
	}
	if slices.ContainsFunc(fn.Hosts, func(host string) bool { return strings.HasSuffix(host, "."+domain) }) {
		keys = append(keys, lastCommandKey) // any new function may have that name
	}
	return keys
}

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

// CheckDomain fails if a function's name under the nodes' domain would be among another's hosts.
// One that is so already may stay, or an upgrade would stop that function's releases.
func (v *View) CheckDomain(fn manifest.Function, domain string) error {
	old, exists := v.Functions[fn.Name]
	for name, other := range v.Functions {
		theirs, own := name+"."+domain, fn.Name+"."+domain
		if name != fn.Name && slices.Contains(fn.Hosts, theirs) && !slices.Contains(old.Spec.Hosts, theirs) {
			return fmt.Errorf("the host %s belongs to the function %s, by the nodes' --domain; choose another host, or delete that function", theirs, name)
		}
		if !exists && slices.Contains(other.Spec.Hosts, own) {
			return fmt.Errorf("the host %s belongs to the function %s; deploy that without it first, or give this one another name", own, name)
		}
	}
	return nil
}
