package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/publish"
	"github.com/forktree/forktree/internal/sys/poll"
)

// The catalog says where copies should be. These checks go by what the nodes say that they have.

// verifyPatience is how long a command waits for a restarted node to read its copy.
const verifyPatience = writePatience / 2

func stores(node *apiv1.NodeStatusResponse, snapshot string) bool {
	return slices.Contains(node.Stored, snapshot)
}

// canSupply also counts a whole image, from which the stored copies are made again.
func canSupply(node *apiv1.NodeStatusResponse, snapshot string) bool {
	return stores(node, snapshot) ||
		slices.ContainsFunc(node.Images, func(image *apiv1.Image) bool { return image.Snapshot == snapshot && image.Whole })
}

// anyNodeHas asks the listed nodes first, and the whole fleet only if they fail it.
func (s *Server) anyNodeHas(ctx context.Context, r catalog.Revision, has func(*apiv1.NodeStatusResponse, string) bool) bool {
	id, members := r.Snapshot.ID().String(), s.config.Catalog.View().Members
	listed := slices.DeleteFunc(slices.Clone(members), func(m catalog.Member) bool { return !slices.Contains(r.Stored, m.Name) })
	var found, verifying atomic.Bool
	ask := func(members []catalog.Member) bool {
		ctx, enough := context.WithCancel(ctx)
		defer enough()
		fanOut(ctx, s, members, func(ctx context.Context, node apiv1.NodeServiceClient) (bool, error) {
			status, err := node.NodeStatus(ctx, &apiv1.NodeStatusRequest{})
			if err == nil && has(status, id) {
				found.Store(true)
				enough()
			} else if slices.Contains(status.GetUnverified(), id) {
				verifying.Store(true)
			}
			return true, err
		})
		return found.Load()
	}
	for began := time.Now(); !ask(listed) && !ask(members); {
		if !verifying.Swap(false) || time.Since(began) > verifyPatience || !poll.Sleep(ctx, 200*time.Millisecond) {
			return false
		}
	}
	return true
}

// checkNotLastHolder refuses to forget a node that has stopped, if a kept revision that it
// stores is on the disk of no node that answers.
func (s *Server) checkNotLastHolder(ctx context.Context, node string) error {
	if _, err := s.config.Catalog.Begin(ctx); err != nil {
		return err
	}
	view := s.config.Catalog.View()
	functions, stored := view.Functions, s.storedBeside(ctx, view, node)
	for _, name := range slices.Sorted(maps.Keys(functions)) {
		for _, r := range functions[name].Revisions() {
			if slices.Contains(r.Stored, node) && !stored[r.Snapshot.ID().String()] && !s.anyNodeHas(ctx, r, stores) {
				return fmt.Errorf("revision %d of %s is stored on %s, and no node that answers has a copy; "+
					"start %s and `forktree node drain` it, or add --disk-lost if its disk is gone for good", r.Number, name, strings.Join(r.Stored, " and "), node)
			}
		}
	}
	return nil
}

// storedBeside returns the snapshots on the disks of the nodes that share a revision with the
// named one. It asks each of them once, since a round trip for each revision would outlast a command.
func (s *Server) storedBeside(ctx context.Context, view *catalog.View, node string) map[string]bool {
	partners, stored := map[string]bool{}, map[string]bool{}
	for _, fn := range view.Functions {
		for _, r := range fn.Revisions() {
			for _, other := range r.Stored {
				partners[other] = partners[other] || other != node && slices.Contains(r.Stored, node)
			}
		}
	}
	answers, _ := s.statuses(ctx, slices.DeleteFunc(slices.Clone(view.Members), func(m catalog.Member) bool { return !partners[m.Name] }))
	for _, answer := range answers {
		for _, id := range answer.Stored {
			stored[id] = true
		}
	}
	return stored
}

// checkCopiesForTraffic refuses to give more traffic to a revision that no node could start.
// If another command changes the function meanwhile, the catalog refuses this one.
func (s *Server) checkCopiesForTraffic(ctx context.Context, cmd catalog.Command, request *apiv1.SetTrafficRequest) error {
	if _, err := s.config.Catalog.Begin(ctx); err != nil {
		return err
	}
	fn, deployed := s.config.Catalog.View().Functions[request.Function]
	if !deployed {
		return nil
	}
	percents := request.Percents
	if back, _ := fn.RollbackTo(); request.Rollback {
		percents = map[int32]int32{int32(back): 100}
	}
	for _, r := range fn.Revisions() {
		if int(percents[int32(r.Number)]) <= r.Percent || s.anyNodeHas(ctx, r, canSupply) {
			continue
		}
		if applied, err := s.config.Catalog.Applied(ctx, cmd); applied || err != nil {
			return err
		}
		return fmt.Errorf("the traffic stays as it is, because %s", r.Unreachable())
	}
	return nil
}

// shortOfCopies ends a sentence on a kept revision that is not stored as promised, and says
// whether it is out of reach altogether. A copy that is still being read counts.
func (c census) shortOfCopies(r catalog.Revision) (text string, lost bool) {
	id := r.Snapshot.ID().String()
	holders := c.holders[id]
	switch {
	case len(holders) == 0 && !c.hasCopy(id):
		return "cannot be given traffic: " + r.Unreachable(), true
	case len(holders) == 0:
		return "is only in memory, and on the disk of no node that answers", false
	case len(holders) == 1:
		return "has only one stored copy on the nodes that answer, on " + holders[0], false
	case publish.InOneSite(c.view, holders):
		return "is stored in only one site, on " + strings.Join(holders, " and "), false
	}
	return "", false
}
