package catalog

import (
	"errors"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/peer/identity"
)

// Only a node with the cluster's join token reaches an embedded etcd. An external one admits any,
// and such a node would honour API tokens that are void. So the catalog records the token's fingerprint.

// ErrJoinToken ends a node that has missed a change of the join token, or was given a wrong one.
var ErrJoinToken = errors.New("this node's join token is not the cluster's; give it the one that the other nodes have, " +
	"or to change the cluster's, give the present one as --former-token-file")

// joinTokens are the fingerprints of the node's join token, and then of its former one.
type joinTokens []string

func fingerprints(tokens ...string) (j joinTokens) {
	for _, token := range tokens {
		if token != "" {
			j = append(j, identity.Fingerprint(token))
		}
	}
	return j
}

func (j joinTokens) isNewTo(r *reading) bool {
	return len(j) > 0 && stringIn(r.get(joinTokenKey)) != j[0]
}

func (c *Catalog) checkJoinToken(r *reading) error {
	allowed := c.joinTokens
	if c.Registered() { // only a start changes the token
		allowed = allowed[:min(1, len(allowed))]
	}
	if record := r.get(joinTokenKey); record != nil && len(allowed) > 0 && !slices.Contains(allowed, stringIn(record)) {
		return ErrJoinToken
	}
	return nil
}

// recordJoinToken does nothing if another node has recorded one since the reading.
func (c *Catalog) recordJoinToken(s *session, r *reading) error {
	_, err := s.commit(s.lifetime, r.unchanged([]string{joinTokenKey}), []clientv3.Op{put(joinTokenKey, c.joinTokens[0])}, nil)
	return err
}
