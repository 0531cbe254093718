package catalog

import (
	"math/rand/v2"
	"slices"
)

// Keepers picks other members to keep what a node cannot give to etcd. It prefers those of
// other sites, but always has one of the node's own too, which may be all that it reaches.
func (v *View) Keepers(node, site string, count int) []Member {
	var near, far []Member
	for _, i := range rand.Perm(len(v.Members)) {
		if m := v.Members[i]; m.Site != site {
			far = append(far, m)
		} else if m.Name != node {
			near = append(near, m)
		}
	}
	first := min(len(near), 1)
	others := slices.Concat(near[:first], far, near[first:])
	return others[:min(len(others), count)]
}
