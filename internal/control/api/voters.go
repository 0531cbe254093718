package api

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

// voterPatience covers a voter's own wait for its etcd.
const voterPatience = 6 * time.Second

// voterFaults has each voter whose node answered prove itself, since a node runs on beside an etcd that has frozen.
func (s *Server) voterFaults(ctx context.Context, status *apiv1.StatusResponse) []*apiv1.VoterFault {
	if status.CatalogError != "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, voterPatience)
	defer cancel()
	view, voters := s.config.Catalog.View(), s.config.Catalog.Voters()
	faults, asking := make([]*apiv1.VoterFault, len(voters)), newGroup()
	for i, name := range voters {
		answered := slices.ContainsFunc(status.Nodes, func(n *apiv1.NodeStatusResponse) bool { return n.Name == name })
		switch _, listed := view.Member(name); {
		case !listed:
			faults[i] = &apiv1.VoterFault{Node: name, Removed: true,
				Text: fmt.Sprintf("voter %s is no member, but etcd still counts on it; start a node of that name before another voter restarts", name)}
		case answered:
			asking.Go(func() {
				if err := s.config.Catalog.CheckVoter(ctx, name); err != nil {
					faults[i] = &apiv1.VoterFault{Node: name,
						Text: fmt.Sprintf("%v, though its node runs; see its log and its disk, and stop no other voter meanwhile", err)}
				}
			})
		}
	}
	asking.Wait()
	return slices.DeleteFunc(faults, func(f *apiv1.VoterFault) bool { return f == nil })
}
