package api

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/runtime/output"
)

const (
	// maxTail bounds an answer, and is also shared out among the nodes asked.
	maxTail         = 10_000
	leastTailOfNode = 16
	// maxTailBytes is shared out too. A node gives at least one line.
	maxTailBytes = 24 << 20
)

// Tail implements AuthorService.
func (s *Server) Tail(ctx context.Context, request *apiv1.TailRequest) (*apiv1.TailResponse, error) {
	filter, view := request.GetFilter(), s.config.Catalog.View()
	if !filter.GetEvents() && filter.GetFunction() == "" {
		return nil, errorf(connect.CodeInvalidArgument, "name the function whose output is wanted")
	}
	members := view.Members
	if filter.Node != "" {
		member, ok := view.Member(filter.Node)
		if !ok {
			return nil, noSuchNode(filter.Node)
		}
		members = []catalog.Member{member}
	}
	last := min(max(int(request.Last), 0), maxTail)
	each, who := int32(max(leastTailOfNode, maxTail/len(members))), callerOf(ctx)
	sifted := who.Limited() && filter.Function == "" // others' events must not take the places of its own
	if !sifted {
		each = min(each, int32(last))
	}
	parts, unreachable := askEach(ctx, members, func(ctx context.Context, node string) (*apiv1.NodeTailResponse, error) {
		return s.follower(node).NodeTail(ctx, &apiv1.NodeTailRequest{Filter: filter, Last: each, Cursor: request.Cursors[node]})
	})

	tail := &apiv1.TailResponse{Cursors: map[string]*apiv1.Cursor{}, Unreachable: unreachable}
	maps.Copy(tail.Cursors, request.Cursors) // a node that is away keeps its place
	for _, part := range parts {
		tail.Lines, tail.Events = append(tail.Lines, part.Lines...), append(tail.Events, part.Events...)
		tail.Cursors[part.Node] = part.Cursor
		tail.Missed += part.Missed
	}
	if sifted {
		own := newFilter(who.Grant, view)
		tail.Events = slices.DeleteFunc(tail.Events, func(e *apiv1.Event) bool { return !own.apply(e.ProtoReflect()) })
	}
	tail.Lines, tail.Events = newest(tail.Lines, last, &tail.Missed), newest(tail.Events, last, &tail.Missed)
	return tail, nil
}

// newest sorts by time, and keeps the last count. It adds the rest to missed.
func newest[T interface{ GetTime() *timestamppb.Timestamp }](items []T, count int, missed *int64) []T {
	slices.SortStableFunc(items, func(a, b T) int { return a.GetTime().AsTime().Compare(b.GetTime().AsTime()) })
	older := max(len(items)-count, 0)
	*missed += int64(older)
	return items[older:]
}

// NodeTail implements FollowService.
func (s *Server) NodeTail(_ context.Context, request *apiv1.NodeTailRequest) (*apiv1.NodeTailResponse, error) {
	filter, last := request.GetFilter(), max(int(request.Last), 0)
	cursor := &apiv1.Cursor{Started: timestamppb.New(s.started)}
	if request.Cursor.GetStarted().AsTime().Equal(cursor.Started.AsTime()) {
		cursor.Seq = request.Cursor.Seq
	}
	tail := &apiv1.NodeTailResponse{Node: s.config.Name, Cursor: cursor}
	if !filter.GetEvents() {
		// One more than none, to learn where the end is.
		lines, missed := s.config.Output.After(filter.GetFunction(), cursor.Seq, max(last, 1))
		beyond := linesBeyond(lines, s.tailBytes(filter))
		tail.Missed = int64(missed + beyond)
		for _, line := range lines[beyond:] {
			cursor.Seq = line.Seq
			tail.Lines = append(tail.Lines, &apiv1.OutputLine{
				Time: timestamppb.New(line.Time), Node: s.config.Name, Instance: line.Instance, Text: line.Text,
			})
		}
		return tail, nil
	}
	for _, e := range s.config.Events.After(cursor.Seq) {
		tail.Missed += int64(e.Seq - cursor.Seq - 1)
		cursor.Seq = e.Seq
		if (len(filter.Kinds) == 0 || slices.Contains(filter.Kinds, string(e.Kind))) && (filter.Function == "" || s.concerns(e.Function, e.Snapshot, filter.Function)) {
			tail.Events = append(tail.Events, apiv1.NewEvent(s.config.Name, e))
		}
	}
	tail.Events = newest(tail.Events, last, &tail.Missed)
	return tail, nil
}

func (s *Server) tailBytes(filter *apiv1.TailFilter) int {
	if filter.GetNode() != "" {
		return maxTailBytes
	}
	return maxTailBytes / max(len(s.config.Catalog.View().Members), 1)
}

// linesBeyond counts the oldest lines that must be left out, for the rest to fit.
func linesBeyond(lines []output.Line, bytes int) int {
	for i, line := range slices.Backward(lines) {
		bytes -= len(line.Text)
		if bytes < 0 {
			return min(i+1, len(lines)-1)
		}
	}
	return 0
}

// concerns allows for events about images, which name only a snapshot.
func (s *Server) concerns(function, snapshot, wanted string) bool {
	if function != "" {
		return function == wanted
	}
	fn, deployed := s.config.Catalog.View().Functions[wanted]
	return deployed && slices.ContainsFunc(fn.History(), func(p catalog.Publication) bool { return p.Snapshot.String() == snapshot })
}

// CatchUp implements FollowService.
func (s *Server) CatchUp(ctx context.Context, request *apiv1.CatchUpRequest) (*apiv1.CatchUpResponse, error) {
	return &apiv1.CatchUpResponse{}, s.config.Catalog.AwaitFleet(ctx, request.Revision)
}

// spread waits for every node to know what this one does, and names those that did not say so.
func (s *Server) spread(ctx context.Context) []*apiv1.Unreachable {
	request := &apiv1.CatchUpRequest{Revision: s.config.Catalog.FleetRevision()}
	_, unreachable := askEach(ctx, s.config.Catalog.View().Members, func(ctx context.Context, node string) (*apiv1.CatchUpResponse, error) {
		return s.follower(node).CatchUp(ctx, request)
	})
	return unreachable
}

func (s *Server) follower(node string) apiv1.FollowServiceClient {
	if node == s.config.Name {
		return s
	}
	return s.config.Peers.follower(node)
}
