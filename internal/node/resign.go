package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
)

// resignPatience outlasts an election, and the search for a node that answers.
const resignPatience = 10 * time.Second

// resign takes a temporary node out of the cluster, once it has no instance left.
func (n *node) resign() {
	if n.catalog.Err() != nil { // it has been removed, or its name is another's
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), resignPatience)
	defer cancel()
	if err := n.leaveCatalog(ctx); err != nil {
		n.Log.Warn("this temporary node stays a member; start it again, or `forktree node remove` it", "err", err)
	} else {
		n.Log.Info("left the cluster")
	}
}

func (n *node) leaveCatalog(ctx context.Context) error {
	if _, err := n.catalog.Begin(ctx); err != nil {
		return err
	}
	view := n.catalog.View()
	for name, fn := range view.Functions {
		// It was given that copy before it was temporary, and no other node has been able to take it.
		if slices.ContainsFunc(fn.Revisions(), func(r catalog.Revision) bool { return slices.Contains(r.Stored, n.Name) }) {
			return fmt.Errorf("it still stores a revision of %s", name)
		}
	}
	var heirs []string
	if n.drainer != nil && n.drainer.rightsInLedger() > 0 {
		heirs = n.drainer.recipients(ctx)
	}
	// If no node is in service, the rights wait on one that will return.
	if at := slices.IndexFunc(view.Members, func(m catalog.Member) bool { return !m.Temporary && !m.Fenced }); at >= 0 {
		heirs = append(heirs, view.Members[at].Name)
	}
	return n.catalog.Leave(ctx, heirs)
}
