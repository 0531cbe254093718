package node

import (
	"fmt"

	"github.com/forktree/forktree/internal/identity"
)

// secretReader returns what reads a secret as it is now. It uses the cached
// catalog, so it works without etcd, and it keeps nothing in the clear.
func (n *node) secretReader() func(name string) ([]byte, error) {
	sealer := identity.NewSealer(n.Token)
	return func(name string) ([]byte, error) {
		secret, ok := n.catalog.View().Secrets[name]
		if !ok {
			return nil, fmt.Errorf("there is no secret %s; run `forktree secret set %[1]s`", name)
		}
		return sealer.Open(name, secret.Sealed)
	}
}
