package catalog

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/peer/identity"
)

// Only a node with the cluster's join token reaches an embedded etcd. An external one admits any,
// and such a node would honour API tokens that are void. So the catalog records the token's fingerprint.

// ErrJoinToken ends a node that has missed a change of the join token, or was given a wrong one.
var ErrJoinToken = errors.New("this node's join token is not the cluster's; give it the one that the other nodes have, " +
	"or to change the cluster's, give the present one as --former-token-file, " +
	"or only if etcd was restored from before a change, start one node once with --recover-catalog")

// errOthersRun ends a node whose join token would have ended the others.
var errOthersRun = errors.New("nodes run under another join token than this one's")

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

// recordJoinToken makes this node's token the cluster's, unless another has recorded one since the reading.
// An operator who accepts a restored catalog thereby overrules the token that it had.
func (c *Catalog) recordJoinToken(s *session, r *reading, accepted bool) error {
	if err := c.checkJoinToken(r); err != nil && !accepted {
		return err
	}
	response, err := s.commit(s.lifetime, nil, gets(membersPrefix), nil)
	if err != nil {
		return err
	}
	members := fleetCopy{Records: readingOf(response, membersPrefix).records[membersPrefix]}.members()
	if running := c.strangersAmong(s.lifetime, members); len(running) > 0 && !c.Registered() {
		return fmt.Errorf("%w, at the addresses of %s; give this node their token, or to change the cluster's, stop all nodes first",
			errOthersRun, strings.Join(running[:min(len(running), 8)], ", "))
	}
	_, err = s.commit(s.lifetime, r.unchanged([]string{joinTokenKey}), []clientv3.Op{put(joinTokenKey, c.joinTokens[0])}, nil)
	return err
}

// strangersAmong names the members that answer under another join token.
func (c *Catalog) strangersAmong(ctx context.Context, members []Member) (names []string) {
	if c.transport == nil {
		return nil
	}
	var mu sync.Mutex
	var probes errgroup.Group
	probes.SetLimit(copiesAtOnce)
	for _, m := range members {
		probes.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, maxPatience)
			defer cancel()
			if err := c.converse(ctx, m.Name, m.PeerAddr, copyProtocol, func(net.Conn) error { return nil }); errors.Is(err, identity.ErrStranger) {
				mu.Lock()
				defer mu.Unlock()
				names = append(names, m.Name)
			}
			return nil
		})
	}
	_ = probes.Wait() // none fails
	slices.Sort(names)
	return names
}
