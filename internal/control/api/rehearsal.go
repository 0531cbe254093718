package api

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/rehearsal"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/telemetry/event"
)

const (
	maxPlanBytes = 8 * manifest.MaxRequestsBytes // JSON may spell a byte with six
	// passSlack is how long a pass outlasts its rehearsal's last request.
	passSlack = time.Minute
	// maxRehearsalEvents is the most that one node reports.
	maxRehearsalEvents = 32
)

// Rehearsals is what a node gives the API for them.
type Rehearsals struct {
	Passes gateway.Passes
	// Read fills in all but the Tally. The Gateway's URL is that by which the node reaches its own.
	Read func(functions []string) rehearsal.Reading
}

// BeginRehearsal implements RehearsalService.
func (s *Server) BeginRehearsal(ctx context.Context, request *apiv1.BeginRehearsalRequest) (*apiv1.BeginRehearsalResponse, error) {
	view, err := s.viewWith(ctx, request.Function)
	if err != nil {
		return nil, err
	}
	plan, err := planOf(request)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if len(request.Generators) == 0 {
		return &apiv1.BeginRehearsalResponse{Pass: s.passFor(request.Function, callerOf(ctx).hash, plan)}, nil
	}
	members := slices.DeleteFunc(slices.Clone(view.Members), func(m catalog.Member) bool { return !slices.Contains(request.Generators, m.Name) })
	if len(members) != len(request.Generators) || len(members) > rehearsal.MaxGenerators {
		return nil, errorf(connect.CodeInvalidArgument, "the generators must be different members, and %d at most", rehearsal.MaxGenerators)
	}
	_, failed := askEachWithin(ctx, members, fanOutPatience, func(ctx context.Context, node string) (*apiv1.GenerateResponse, error) {
		return s.rehearser(node).Generate(ctx, &apiv1.GenerateRequest{Rehearsal: request, Holder: callerOf(ctx).hash})
	})
	if len(failed) > 0 {
		s.readEach(ctx, members, &apiv1.WatchRehearsalRequest{Function: request.Function, Id: request.Id, EndedAfter: durationpb.New(0)})
		return nil, errorf(connect.CodeFailedPrecondition, "%s cannot generate its part of the load: %s", failed[0].Node, failed[0].Error)
	}
	return &apiv1.BeginRehearsalResponse{}, nil
}

func planOf(request *apiv1.BeginRehearsalRequest) (plan rehearsal.Plan, err error) {
	if err := json.Unmarshal(request.GetPlanJson(), &plan); err != nil {
		return plan, err
	}
	if len(request.Generators) > 0 && (len(plan.Requests) == 0 || request.Id == "" || len(request.Id) > 64) {
		return plan, errors.New("nodes that generate load need requests, and an id of up to 64 bytes")
	}
	return plan, plan.Validate()
}

func (s *Server) passFor(function, holder string, plan rehearsal.Plan) string {
	return s.config.Rehearsals.Passes.Issue(function, holder, plan.Samples, plan.Length()+passSlack)
}

// WatchRehearsal implements RehearsalService.
func (s *Server) WatchRehearsal(ctx context.Context, request *apiv1.WatchRehearsalRequest) (*apiv1.WatchRehearsalResponse, error) {
	skipped := func(m catalog.Member) bool { return slices.Contains(request.Skip, m.Name) }
	response := &apiv1.WatchRehearsalResponse{}
	response.Nodes, response.Unreachable = s.readEach(ctx, slices.DeleteFunc(slices.Clone(s.config.Catalog.View().Members), skipped), request)
	if request.EndedAfter != nil {
		reached := s.reachOf(ctx, request.Function)
		unrelated := func(short *apiv1.Shortfall) bool { return !slices.Contains(reached, short.Function) }
		response.Shortfalls = slices.DeleteFunc(s.takeCensus(ctx).Shortfalls, unrelated)
	}
	return response, nil
}

// readEach waits longer before and after a rehearsal than during it, when the next reading is soon due.
func (s *Server) readEach(ctx context.Context, members []catalog.Member, watch *apiv1.WatchRehearsalRequest) (
	[]*apiv1.ReadResponse, []*apiv1.Unreachable) {
	patience, functions := nodePatience, s.reachOf(ctx, watch.Function)
	if watch.Id == "" || watch.EndedAfter != nil {
		patience = fanOutPatience
	}
	return askEachWithin(ctx, members, patience, func(ctx context.Context, node string) (*apiv1.ReadResponse, error) {
		return s.rehearser(node).Read(ctx, &apiv1.ReadRequest{Watch: watch, Functions: functions})
	})
}

func (s *Server) rehearser(node string) apiv1.RehearsalPeerServiceClient {
	if node == s.config.Name {
		return s
	}
	uncompressed := connect.WithAcceptCompression("gzip", nil, nil) // it is asked often, and when the node is busiest
	return apiv1.NewRehearsalPeerServiceClient(s.config.Peers.http, peerURL(node), connect.WithReadMaxBytes(maxAnswerBytes), uncompressed)
}

// reachOf leaves out the callees that the caller's token does not cover.
func (s *Server) reachOf(ctx context.Context, function string) []string {
	view := s.config.Catalog.View()
	reached := rehearsal.Reach(function, func(name string) manifest.Function { return view.Functions[name].Spec })
	return slices.DeleteFunc(reached, func(name string) bool { return !callerOf(ctx).Covers(name) })
}

// Generate implements RehearsalPeerService. The request cannot choose where the load goes: that is
// the node's own gateway, which refuses the pass for any other function.
func (s *Server) Generate(_ context.Context, request *apiv1.GenerateRequest) (*apiv1.GenerateResponse, error) {
	begin := request.Rehearsal
	plan, err := planOf(begin)
	part := slices.Index(begin.GetGenerators(), s.config.Name)
	if err != nil || part < 0 {
		return nil, errorf(connect.CodeInvalidArgument, "this node has no part in a valid plan (%v)", err)
	}
	return &apiv1.GenerateResponse{}, s.generators.Start(begin.Function+"/"+begin.Id, rehearsal.Job{
		Plan: plan, Gateways: []rehearsal.Gateway{*s.config.Rehearsals.Read(nil).Gateway}, Pass: s.passFor(begin.Function, request.Holder, plan),
		Part: part, Parts: len(begin.Generators), Start: time.Now(),
	})
}

// Read implements RehearsalPeerService.
func (s *Server) Read(_ context.Context, request *apiv1.ReadRequest) (_ *apiv1.ReadResponse, err error) {
	watch := request.Watch
	functions, over := request.Functions, watch.GetEndedAfter() != nil
	reading, response := s.config.Rehearsals.Read(functions), &apiv1.ReadResponse{}
	if watch.GetId() != "" {
		reading.Gateway, reading.Tally = nil, s.generators.Tally(watch.Function+"/"+watch.Id, over)
	}
	if over {
		response.Events = s.obstacles(functions, watch.EndedAfter.AsDuration())
	}
	response.ReadingJson, err = json.Marshal(reading)
	return response, err
}

// obstacles returns the node's recent events that say what held the functions back.
func (s *Server) obstacles(functions []string, within time.Duration) (events []*apiv1.Event) {
	kinds := []event.Kind{event.Refused, event.Allotted, event.Serving, event.ScaleOutFailed}
	for _, e := range s.config.Events.After(0) {
		if time.Since(e.Time) <= within && slices.Contains(kinds, e.Kind) && slices.Contains(functions, e.Function) {
			events = append(events, apiv1.NewEvent(s.config.Name, e))
		}
	}
	return events[:min(len(events), maxRehearsalEvents)]
}
