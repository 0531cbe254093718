package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/losses"
	"github.com/forktree/forktree/internal/control/rehearsal"
	"github.com/forktree/forktree/internal/sys/panics"
	"github.com/forktree/forktree/internal/telemetry/history"
	"github.com/forktree/forktree/internal/telemetry/requestlog"
)

const (
	// A node makes so many reports at once, and reads its own records for so many.
	maxReports, maxRecordReads = 8, 64
	// reportPatience is for a node that waits for a second to end, and then reads a week's record.
	reportPatience = 6 * time.Second
)

// Report implements ReportService.
func (s *Server) Report(ctx context.Context, request *apiv1.ReportRequest) (*apiv1.ReportResponse, error) {
	view, err := s.viewWith(ctx, request.Function)
	if err != nil {
		return nil, err
	}
	now := s.config.Clock.Now()
	since, until := pastTime(request.Since, now), pastTime(request.Until, now)
	if !since.Before(until) {
		return nil, errorf(connect.CodeInvalidArgument, "--since must be in the past, and before --until")
	}
	report, err := s.report(ctx, view, s.reachOf(ctx, request.Function), since.Unix(), until.Add(time.Second-1).Unix(), request.Rehearsals)
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(report)
	return &apiv1.ReportResponse{ReportJson: text}, err
}

// pastTime is no later than now, and no earlier than 1970.
func pastTime(t *apiv1.PastTime, now time.Time) time.Time {
	ago := t.GetAgo().AsDuration()
	if t.GetAt() != nil {
		ago = now.Sub(t.At.AsTime())
	}
	return now.Add(-min(max(ago, 0), now.Sub(time.Unix(0, 0))))
}

// report takes the function first, and then those that it can reach.
func (s *Server) report(ctx context.Context, view *catalog.View, functions []string, from, to int64, rehearsals bool) (*losses.Report, error) {
	if err := s.reports.enter("reports"); err != nil {
		return nil, err
	}
	defer s.reports.leave()
	fn := view.Functions[functions[0]]
	q := losses.Inquiry{From: from, To: to, Rehearsals: rehearsals, Members: len(view.Members), Deadline: fn.Spec.Deadline}
	q.Deployed = slices.MinFunc(fn.History(), func(a, b catalog.Publication) int { return a.Published.Compare(b.Published) }).Published
	recall := &apiv1.RecallRequest{}
	for _, name := range functions {
		reached := view.Functions[name]
		stream := losses.StreamOf(name, reached.Deletions)
		q.Subjects = append(q.Subjects, losses.Subject{Name: name, Stream: stream, Calls: reached.Spec.Calls, Hosts: hostsOf(reached)})
		recall.Streams = append(recall.Streams, stream)
	}
	query, _ := json.Marshal(q.Query()) // plain data
	parts, failed := askEachWithin(ctx, view.Members, reportPatience, func(ctx context.Context, node string) (losses.Part, error) {
		member, _ := view.Member(node)
		part := losses.Part{Node: node, Site: member.Site, Machine: member.Machine}
		response, err := s.reporter(node).Summarize(ctx, &apiv1.SummarizeRequest{QueryJson: query})
		if err != nil {
			return part, orTooOld(err)
		}
		return part, json.Unmarshal(response.SummaryJson, &part.Summary)
	})
	q.Parts = parts
	for _, node := range failed {
		if node.Error == errTooOld.Error() {
			q.Missing = append(q.Missing, losses.Missing{Node: node.Node, Reason: losses.TooOld})
		} else {
			q.Missing = append(q.Missing, losses.Missing{Node: node.Node, Reason: losses.Unreachable, Detail: node.Error})
		}
	}
	if recall.Seconds = q.Seconds(); len(recall.Seconds) > 0 {
		s.recallEach(ctx, q.Parts, recall)
	}
	return q.Report(), ctx.Err()
}

func hostsOf(fn catalog.Function) []string {
	return slices.Concat(fn.Spec.AllowHosts, fn.Spec.Databases)
}

func (s *Server) recallEach(ctx context.Context, parts []losses.Part, recall *apiv1.RecallRequest) {
	members, byName := make([]catalog.Member, len(parts)), map[string]*losses.Part{}
	for i := range parts {
		members[i].Name, byName[parts[i].Node] = parts[i].Node, &parts[i]
	}
	_, failed := askEachWithin(ctx, members, reportPatience, func(ctx context.Context, node string) (struct{}, error) {
		response, err := s.reporter(node).Recall(ctx, recall)
		byName[node].Records = response.GetRecords()
		return struct{}{}, err
	})
	for _, node := range failed {
		byName[node.Node].Trouble = "it gave its counts, but not what the causes are judged by: " + node.Error
	}
}

var errTooOld = errors.New("its version of forktree keeps no record of requests")

func orTooOld(err error) error {
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return errTooOld
	}
	return err
}

func (s *Server) reporter(node string) apiv1.ReportPeerServiceClient {
	if node == s.config.Name {
		return s
	}
	return apiv1.NewReportPeerServiceClient(s.config.Peers.http, peerURL(node), connect.WithReadMaxBytes(maxAnswerBytes))
}

// Summarize implements ReportPeerService.
func (s *Server) Summarize(ctx context.Context, request *apiv1.SummarizeRequest) (*apiv1.SummarizeResponse, error) {
	var query losses.Query
	if err := json.Unmarshal(request.QueryJson, &query); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return fromDisk(ctx, s, func() (*apiv1.SummarizeResponse, error) {
		text, err := json.Marshal(s.config.Losses.Summarize(ctx, query))
		return &apiv1.SummarizeResponse{SummaryJson: text}, err
	})
}

// fromDisk returns when ctx ends, though a disk hangs. The reads that it holds meanwhile are bounded.
func fromDisk[T any](ctx context.Context, s *Server, read func() (*T, error)) (*T, error) {
	if err := s.recordReads.enter("reads of its records"); err != nil {
		return nil, err
	}
	var answer *T
	done := make(chan error, 1)
	go func() {
		err := errors.New("the node failed, and its log says why")
		defer func() {
			if bug := recover(); bug != nil {
				panics.Report(nil, "a read of the records", bug)
			}
			s.recordReads.leave()
			done <- err
		}()
		answer, err = read()
	}()
	select {
	case err := <-done:
		return answer, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Recall implements ReportPeerService.
func (s *Server) Recall(ctx context.Context, request *apiv1.RecallRequest) (*apiv1.RecallResponse, error) {
	return fromDisk(ctx, s, func() (*apiv1.RecallResponse, error) {
		return &apiv1.RecallResponse{Records: s.config.Losses.Recall(request.Streams, request.Seconds)}, nil
	})
}

// FindRequest implements ReportService.
func (s *Server) FindRequest(ctx context.Context, request *apiv1.FindRequestRequest) (*apiv1.FindRequestResponse, error) {
	if _, _, err := requestlog.ParseID(request.Id); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	view, response := s.config.Catalog.View(), &apiv1.FindRequestResponse{}
	type answer struct {
		node string
		*apiv1.LookUpResponse
	}
	asking, found := context.WithCancel(ctx) // so that a frozen node holds up no id but its own
	defer found()
	answers, failed := askEachWithin(asking, view.Members, reportPatience, func(ctx context.Context, node string) (answer, error) {
		said, err := s.reporter(node).LookUp(ctx, &apiv1.LookUpRequest{Id: request.Id})
		if said.GetOurs() {
			found()
		}
		return answer{node, said}, orTooOld(err)
	})
	at := slices.IndexFunc(answers, func(a answer) bool { return a.Ours })
	if at < 0 {
		response.Unreachable = failed
		return response, nil
	}
	var entries []requestlog.Entry
	if err := json.Unmarshal(answers[at].EntriesJson, &entries); err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(e requestlog.Entry) bool { return e.Function != "" && !callerOf(ctx).Covers(e.Function) })
	if response.Node = answers[at].node; len(entries) > 0 {
		response.EntriesJson, _ = json.Marshal(entries) // it came from JSON
		response.FindingJson = s.findingFor(ctx, view, entries[0])
	}
	return response, nil
}

// findingFor returns what ran out as a request was lost. One that failed has its cause in its entry, unless a callee held it up.
func (s *Server) findingFor(ctx context.Context, view *catalog.View, e requestlog.Entry) []byte {
	if _, deployed := view.Functions[e.Function]; !deployed || !e.LackedCapacity() && !e.Broke() {
		return nil
	}
	explains := func(f losses.Finding) bool {
		return f.Cause == rehearsal.Callee || f.Cause != rehearsal.Errors && !e.Broke()
	}
	second := e.Time.Unix() + 1
	for _, around := range []int64{0, 1} { // a request that ends as a second does may be counted in either
		report, err := s.report(ctx, view, s.reachOf(ctx, e.Function), second-1-around, min(second+around, s.config.Clock.Now().Unix()+1), true)
		if err != nil || e.Broke() && report.Causes[rehearsal.Errors] > 0 {
			break
		}
		if at := slices.IndexFunc(report.Findings, explains); at >= 0 {
			text, _ := json.Marshal(report.Findings[at]) // plain data
			return text
		}
	}
	return nil
}

// LookUp implements ReportPeerService.
func (s *Server) LookUp(ctx context.Context, request *apiv1.LookUpRequest) (*apiv1.LookUpResponse, error) {
	run, number, err := requestlog.ParseID(request.Id)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return fromDisk(ctx, s, func() (*apiv1.LookUpResponse, error) {
		entries, ours, err := s.config.Requests.Find(run, number)
		if err != nil && len(entries) == 0 {
			return nil, err
		}
		text, err := json.Marshal(entries)
		return &apiv1.LookUpResponse{Ours: ours, EntriesJson: text}, err
	})
}

// causesCachedFor is 5 s in a small fleet, and 40 s with 800 nodes, since every node is asked twice.
func causesCachedFor(members int) time.Duration {
	return max(history.Period, time.Duration(members)*50*time.Millisecond)
}

// causes gives the dashboard the findings for the time of its history, rehearsals included. A page asks only while it shows losses.
func (s *Server) causes(r *http.Request) []losses.Finding {
	view, function := s.config.Catalog.View(), r.FormValue("function")
	if _, deployed := view.Functions[function]; !deployed {
		return []losses.Finding{}
	}
	reach := s.reachOf(r.Context(), function) // which differs from one token to another
	cache := &s.sweeper.of(strings.Join(reach, " "), view.Functions[function].Deletions).causes
	return cache.get(causesCachedFor(len(view.Members))*9/10, func() []losses.Finding {
		end := history.LastEnd(s.config.Clock.Now())
		report, _ := s.report(context.Background(), view, reach, end-int64(history.Length*history.Period/time.Second), end, true)
		return cmp.Or(report, &losses.Report{}).Findings
	})
}
