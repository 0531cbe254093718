package apiv1

import (
	"cmp"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/telemetry/event"
)

// NewEvent encodes an event from the named node's log.
func NewEvent(loggedBy string, e event.Event) *Event {
	out := &Event{
		LoggedBy: loggedBy, Seq: e.Seq, Time: timestamppb.New(e.Time), Kind: string(e.Kind),
		Function: e.Function, Snapshot: e.Snapshot, Instance: e.Instance,
		Node: e.Node, Parent: e.Parent, Mode: e.Mode,
		ScaleOut: e.ScaleOut, Wanted: int32(e.Wanted), Ready: int32(e.Ready), Reason: e.Reason,
	}
	if e.Took != 0 {
		out.Took = durationpb.New(e.Took)
	}
	if e.Predicted != 0 {
		out.Predicted = durationpb.New(e.Predicted)
	}
	if why := e.Why; why != nil {
		out.Why = &Why{Planner: why.Planner, Need: why.Need, Parents: why.Parents, LazyParent: why.LazyParent, Mode: why.Mode}
		for _, candidate := range why.Candidates {
			rating := &Rating{Node: candidate.Node, Score: candidate.Score}
			for _, term := range candidate.Terms {
				rating.Terms = append(rating.Terms, &Term{Name: term.Name, Value: term.Value})
			}
			out.Why.Candidates = append(out.Why.Candidates, rating)
		}
	}
	return out
}

// Native undoes NewEvent.
func (e *Event) Native() event.Event {
	out := event.Event{
		Seq: e.Seq, Time: e.Time.AsTime(), Kind: event.Kind(e.Kind),
		Function: e.Function, Snapshot: e.Snapshot, Instance: e.Instance,
		Node: e.Node, Parent: e.Parent, Mode: e.Mode,
		ScaleOut: e.ScaleOut, Wanted: int(e.Wanted), Ready: int(e.Ready), Took: e.Took.AsDuration(), Predicted: e.Predicted.AsDuration(), Reason: e.Reason,
	}
	if why := e.Why; why != nil {
		out.Why = &event.Why{Planner: why.Planner, Need: why.Need, Parents: why.Parents, LazyParent: why.LazyParent, Mode: why.Mode}
		for _, candidate := range why.Candidates {
			rating := event.Rating{Node: candidate.Node, Score: candidate.Score}
			for _, term := range candidate.Terms {
				rating.Terms = append(rating.Terms, event.Term{Name: term.Name, Value: term.Value})
			}
			out.Why.Candidates = append(out.Why.Candidates, rating)
		}
	}
	return out
}

// Subject is the node that the event is about.
func (e *Event) Subject() string { return cmp.Or(e.Node, e.LoggedBy) }
