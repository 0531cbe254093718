package api

import (
	"context"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// With every node slow to answer, fanOutPatience still covers 2,500 of them.
	fanOutWidth = 512
	// nodePatience covers a TLS handshake across the world with a busy node.
	nodePatience   = 2 * time.Second
	fanOutPatience = 10 * time.Second

	// Commands that wait for the fleet may have polledNodes asked in a second, after the first pollBurst.
	polledNodes, pollBurst = 2000, 8000
)

// awaitPoll paces a question to every node that its caller will soon ask again. In a large
// fleet it would otherwise be under way all the time, on a node that also serves buyers.
func (s *Server) awaitPoll(ctx context.Context, members int) {
	poll.Sleep(ctx, s.polls.ReserveN(time.Now(), min(members, pollBurst)).Delay())
}

// fanOut asks each member, and returns the answers in the members' order.
func fanOut[T any](ctx context.Context, s *Server, members []catalog.Member, ask func(context.Context, apiv1.NodeServiceClient) (T, error)) ([]T, []*apiv1.Unreachable) {
	return askEach(ctx, members, func(ctx context.Context, node string) (T, error) { return ask(ctx, s.node(node)) })
}

// node returns a node's service, which for this one needs no connection.
func (s *Server) node(name string) apiv1.NodeServiceClient {
	if name == s.config.Name {
		return s
	}
	return s.config.Peers.node(name)
}

// askEach is fanOut for any service.
func askEach[T any](ctx context.Context, members []catalog.Member, ask func(ctx context.Context, node string) (T, error)) ([]T, []*apiv1.Unreachable) {
	return askEachWithin(ctx, members, nodePatience, ask)
}

func askEachWithin[T any](
	ctx context.Context, members []catalog.Member, patience time.Duration, ask func(ctx context.Context, node string) (T, error),
) ([]T, []*apiv1.Unreachable) {
	ctx, cancel := context.WithTimeout(ctx, fanOutPatience)
	defer cancel()
	results, errs := make([]T, len(members)), make([]error, len(members))
	group := newGroup()
	for i, member := range members {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			results[i], errs[i] = ask(ctx, member.Name)
		})
	}
	group.Wait()

	var answers []T
	var unreachable []*apiv1.Unreachable
	for i, member := range members {
		if errs[i] != nil {
			unreachable = append(unreachable, &apiv1.Unreachable{Node: member.Name, Error: plainError(errs[i]).Error()})
		} else {
			answers = append(answers, results[i])
		}
	}
	return answers, unreachable
}

func (s *Server) statuses(ctx context.Context, members []catalog.Member) ([]*apiv1.NodeStatusResponse, []*apiv1.Unreachable) {
	return s.statusesOf(ctx, members, "")
}

// statusesOf asks about one function, or about all if that is "".
func (s *Server) statusesOf(ctx context.Context, members []catalog.Member, function string) (
	[]*apiv1.NodeStatusResponse, []*apiv1.Unreachable) {
	return fanOut(ctx, s, members, func(ctx context.Context, node apiv1.NodeServiceClient) (*apiv1.NodeStatusResponse, error) {
		return node.NodeStatus(ctx, &apiv1.NodeStatusRequest{Function: function})
	})
}
