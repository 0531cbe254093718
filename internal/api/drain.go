package api

import (
	"cmp"
	"context"
	"time"

	"github.com/forktree/forktree/internal/api/apiv1"
	"github.com/forktree/forktree/internal/catalog"
)

// Drain implements OperatorService.
func (s *Server) Drain(ctx context.Context, request *apiv1.DrainRequest) (*apiv1.DrainResponse, error) {
	within := cmp.Or(request.Within.AsDuration(), time.Minute)
	return &apiv1.DrainResponse{}, s.operate(ctx, request.Command, request.Name, within, s.config.Backend.Drain,
		func(ctx context.Context, node apiv1.OperatorServiceClient) error {
			_, err := node.Drain(ctx, request)
			return err
		})
}

// Resume implements OperatorService.
func (s *Server) Resume(ctx context.Context, request *apiv1.ResumeRequest) (*apiv1.ResumeResponse, error) {
	return &apiv1.ResumeResponse{}, s.operate(ctx, request.Command, request.Name, fanOutPatience, s.config.Backend.Resume,
		func(ctx context.Context, node apiv1.OperatorServiceClient) error {
			_, err := node.Resume(ctx, request)
			return err
		})
}

// operate acts here if this is the named node, and otherwise asks that one.
func (s *Server) operate(ctx context.Context, given *apiv1.Command, name string, within time.Duration,
	here func(context.Context, catalog.Command) error, there func(context.Context, apiv1.OperatorServiceClient) error,
) error {
	if _, ok := s.config.Catalog.View().Member(name); !ok {
		return noSuchNode(name)
	}
	if name != s.config.Name {
		ctx, cancel := context.WithTimeout(ctx, within+nodePatience)
		defer cancel()
		return commandError(there(ctx, s.config.Peers.operator(name)))
	}
	cmd, err := s.command(ctx, given)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	return commandError(here(ctx, cmd))
}

// AnnounceStop tells clients to take their next calls to another node. Otherwise
// overlapping ones would keep AwaitCalls waiting, and the last would be cut off.
func (s *Server) AnnounceStop() { s.stopping.Store(true) }

// AwaitCalls waits for the deploys and scale requests that are under way here.
func (s *Server) AwaitCalls(ctx context.Context) {
	for len(s.deploys)+len(s.scales) > 0 && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
}

// ImagesInService asks the nodes how many images they have. It leaves out those
// that do not answer, or are draining.
func ImagesInService(ctx context.Context, peers *Peers, nodes []string) map[string]int {
	members := make([]catalog.Member, len(nodes))
	for i, name := range nodes {
		members[i].Name = name
	}
	statuses, _ := askEach(ctx, members, func(ctx context.Context, node string) (*apiv1.NodeStatusResponse, error) {
		return peers.node(node).NodeStatus(ctx, &apiv1.NodeStatusRequest{})
	})
	images := map[string]int{}
	for _, status := range statuses {
		if !status.Draining {
			images[status.Name] = len(status.Images)
		}
	}
	return images
}
