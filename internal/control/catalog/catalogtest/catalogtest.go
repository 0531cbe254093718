// Package catalogtest gives other packages' tests a real catalog: one voter and
// any number of further members, on loopback.
package catalogtest

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/transport"
)

// A Node is a member with its catalog and its peer port.
type Node struct {
	*catalog.Catalog
	Self        catalog.Member
	Transport   *transport.Transport
	Credentials *identity.Credentials
}

// Start opens a cluster of the given members, of which the first votes. It
// fills in their peer addresses, and returns once each sees all. The test's
// cleanup closes everything.
func Start(t testing.TB, members ...catalog.Member) []Node {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	token := identity.NewToken()
	var nodes []Node
	var join []string
	for _, self := range members {
		credentials, err := identity.New(token, self.Name)
		if err != nil {
			t.Fatal(err)
		}
		peers, err := transport.New(transport.Config{Listen: "127.0.0.1:0", Credentials: credentials})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { peers.Close() })
		self.PeerAddr = peers.Addr()
		c, err := catalog.Open(ctx, catalog.Config{Self: self, Dir: t.TempDir(), Transport: peers, Join: join, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		nodes = append(nodes, Node{c, self, peers, credentials})
		join = []string{nodes[0].Self.PeerAddr}
	}
	for _, node := range nodes {
		for view := node.View(); len(view.Members) < len(members); view = node.View() {
			select {
			case <-view.Stale():
			case <-ctx.Done():
				t.Fatalf("%s sees %d of %d members", node.Self.Name, len(view.Members), len(members))
			}
		}
	}
	return nodes
}
