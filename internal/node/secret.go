package node

import (
	"fmt"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/runtime/process"
)

// secrets reads secrets as they are now. It uses the cached catalog, so it works
// without etcd, and it keeps nothing in the clear.
type secrets struct {
	catalog *catalog.Catalog
	sealer  identity.Sealer
}

func (s secrets) Read(name string) ([]byte, error) {
	secret, ok := s.catalog.View().Secrets[name]
	if !ok {
		return nil, fmt.Errorf("%w %s; run `forktree secret set %[2]s`", process.ErrNoSecret, name)
	}
	return s.sealer.Open(name, secret.Sealed)
}

func (s secrets) Changed() <-chan struct{} { return s.catalog.View().Stale() }
