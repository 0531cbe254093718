package manifest

import "regexp"

// MaxHosts bounds a function's host names, which every node holds.
const MaxHosts = 256

// An own host has two labels at least, and the last is no number. So no function
// can take over a node's address or "localhost", at which all of them are served.
// A node's own name is seen to by its gateway.
var ownHostPattern = regexp.MustCompile(`^(\*|[a-z0-9-]+)(\.[a-z0-9-]+)*\.[a-z][a-z0-9-]*$`)

func (f Function) validateHosts(require func(ok bool, key, advice string, args ...any)) {
	require(len(f.Hosts) <= MaxHosts, "hosts", "may list %d names at most; use a wildcard", MaxHosts)
	for _, host := range f.Hosts {
		require(ownHostPattern.MatchString(host), "hosts", "%q will not do; write shop.example.com or *.example.com, in lower case and with no port", host)
	}
}
