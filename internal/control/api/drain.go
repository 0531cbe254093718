package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/sys/poll"
)

// Drain implements OperatorService.
func (s *Server) Drain(ctx context.Context, request *apiv1.DrainRequest) (*apiv1.DrainResponse, error) {
	within := cmp.Or(request.Within.AsDuration(), time.Minute)
	// A drain leads up to a stop. The only voter can never be spared, so that would be no news.
	checkSpare := func() error {
		if request.Name != s.config.Name || request.Force {
			return nil
		}
		asking, cancel := context.WithTimeout(ctx, catalogPatience)
		defer cancel()
		if err := s.config.Catalog.CanSpare(asking, request.Name); !errors.Is(err, catalog.ErrOnlyVoter) {
			return err
		}
		return nil
	}
	if err := checkSpare(); err != nil {
		return nil, errorf(connect.CodeFailedPrecondition, "etcd could not spare it (%w); add --force to drain it all the same", err)
	}
	drain := func(ctx context.Context, cmd catalog.Command) error {
		if err := s.config.Backend.Drain(ctx, cmd); err != nil {
			return err
		}
		if err := s.config.Publisher.HandOver(ctx); err != nil && !request.Force {
			return fmt.Errorf("it is out of service, but its disk is still needed, as its stored copies have not all moved (%w); "+
				"run the command again once other nodes can take them, or add --force if it will come back with its disk", err)
		}
		// The drain itself may have brought an election.
		for began := time.Now(); ; poll.Sleep(ctx, 100*time.Millisecond) {
			if err := checkSpare(); err == nil {
				return nil
			} else if time.Since(began) > 3*catalogPatience || ctx.Err() != nil {
				return fmt.Errorf("it is out of service, but do not stop it, as etcd can no longer spare it (%w)", err)
			}
		}
	}
	return &apiv1.DrainResponse{}, s.operate(ctx, request.Command, request.Name, within, drain,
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

// Stop implements OperatorService.
func (s *Server) Stop(ctx context.Context, request *apiv1.StopRequest) (*apiv1.StopResponse, error) {
	if _, ok := s.config.Catalog.View().Member(request.Name); !ok {
		return nil, noSuchNode(request.Name)
	}
	if request.Name != s.config.Name {
		ctx, cancel := context.WithTimeout(ctx, fanOutPatience)
		defer cancel()
		response, err := s.config.Peers.operator(request.Name).Stop(ctx, request)
		return response, commandError(err)
	}
	response := &apiv1.StopResponse{Started: timestamppb.New(s.started)}
	switch {
	case request.Started == nil:
		return response, nil
	case !request.Started.AsTime().Equal(s.started):
		return nil, errorf(connect.CodeAborted, "it has restarted since this command began")
	}
	return response, commandError(s.config.Backend.Stop(ctx, request.Force))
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
// overlapping ones would keep FinishCalls waiting, and the last would be cut off.
func (s *Server) AnnounceStop() { s.stopping.Store(true) }

// FinishCalls refuses further changes, and waits for those that are under way here, and
// for scale requests. A deploy or a removal may leave this node with new rights.
func (s *Server) FinishCalls(ctx context.Context) {
	s.finishing.Store(true)
	for len(s.deploys)+len(s.scales)+int(s.writes.Load()) > 0 && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(ctx, entryPatience)
	defer cancel()
	s.audit.Settle(ctx)
}

// ImagesInService asks the nodes how many images they have. It leaves out those
// that do not answer, or are draining. Those that lack etcd, and so would not hear of new rights, are listed apart.
func ImagesInService(ctx context.Context, peers *Peers, nodes []string) (withEtcd, without map[string]int) {
	members := make([]catalog.Member, len(nodes))
	for i, name := range nodes {
		members[i].Name = name
	}
	statuses, _ := askEach(ctx, members, func(ctx context.Context, node string) (*apiv1.NodeStatusResponse, error) {
		return peers.node(node).NodeStatus(ctx, &apiv1.NodeStatusRequest{})
	})
	withEtcd, without = map[string]int{}, map[string]int{}
	for _, status := range statuses {
		switch {
		case status.Draining:
		case status.WithoutEtcd || status.Unconfirmed:
			without[status.Name] = len(status.Images)
		default:
			withEtcd[status.Name] = len(status.Images)
		}
	}
	return withEtcd, without
}
