package api

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/plan/calendar"
	"github.com/forktree/forktree/internal/plan/readiness"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/telemetry/history"
)

// An Overview is one function in the whole fleet, for the dashboard. A viewer
// may only look, so it has nothing of the manifest, which may hold secrets.
type Overview struct {
	PeriodMillis int64            `json:"period_ms"` // asking more often gives the same again
	CatalogDown  bool             `json:"catalog_down,omitempty"`
	Functions    []string         `json:"functions"`
	Function     OverviewFunction `json:"function"`
	Readiness    *apiv1.Readiness `json:"readiness,omitempty"`
	Nodes        []OverviewNode   `json:"nodes"`
	ScaleOuts    []ScaleOutGlance `json:"scale_outs"`        // newest first
	Windows      []OverviewWindow `json:"windows,omitempty"` // the next to open first
}

// An OverviewWindow is a scheduled sale that is not over, or has ended within the history.
type OverviewWindow struct {
	calendar.Window
	Phase calendar.Phase `json:"phase"`
}

// An OverviewFunction is zero if nothing is deployed.
type OverviewFunction struct {
	Name           string `json:"name"`
	Revision       int64  `json:"revision"`
	Snapshot       string `json:"snapshot"`
	MemoryBytes    int64  `json:"memory_bytes"`
	Quota          int    `json:"quota"`
	Min            int    `json:"min"`
	Priority       int    `json:"priority"`
	DeadlineMillis int64  `json:"deadline_ms"`

	Stranded  int            `json:"stranded,omitempty"` // of Quota, on nodes that do not answer
	Canary    catalog.Canary `json:"canary,omitzero"`
	Deletions int            `json:"deletions,omitempty"` // of earlier functions of this name
}

// An OverviewNode is a member, with what it said if it answered.
type OverviewNode struct {
	Site string `json:"site"`
	Room int    `json:"room"`
	Down bool   `json:"down,omitempty"`
	Glance
	FunctionGlance
}

const scaleOutsShown, windowsShown = 6, 24

func (s *Server) overview(r *http.Request) Overview {
	view := s.config.Catalog.View()
	o := Overview{PeriodMillis: sweepPeriod(len(view.Members)).Milliseconds()}
	o.Functions = callerOf(r.Context()).Visible(slices.Sorted(maps.Keys(view.Functions)))
	name := r.FormValue("function")
	if !slices.Contains(o.Functions, name) {
		name = cmp.Or(o.Functions...)
	}
	swept := s.fleetSweep(name)
	o.CatalogDown = swept.catalogDown
	answers := map[string]readiness.Node{}
	o.ScaleOuts = requestedScaleOuts(view, name)
	for _, m := range view.Members {
		node := OverviewNode{Site: m.Site, Room: m.Room, Down: true, Glance: Glance{Name: m.Name}}
		if g := swept.glances[m.Name]; g != nil {
			node.Down, node.Glance = false, *g
			if f := g.Functions[name]; f != nil {
				node.FunctionGlance = *f
			}
			o.ScaleOuts = append(o.ScaleOuts, node.ScaleOuts...)
			answers[m.Name] = node.Readiness
			node.Functions, node.ScaleOuts, node.Readiness = nil, nil, readiness.Node{}
		}
		o.Nodes = append(o.Nodes, node)
	}
	if fn, ok := view.Functions[name]; ok {
		o.Function = OverviewFunction{
			Name: name, Revision: fn.Main, Snapshot: fn.Snapshot.ID().String(), MemoryBytes: fn.Snapshot.MemoryBytes,
			Quota: fn.Spec.Quota, Min: fn.Spec.Min, Priority: fn.Spec.Priority, DeadlineMillis: fn.Spec.Deadline.Milliseconds(),
			Canary: fn.Canary, Deletions: fn.Deletions,
		}
		o.Function.Stranded = s.strandedAmong(name, o.Nodes, swept.catalogDown)
		o.Windows = overviewWindows(fn.Windows, s.config.Clock.Now())
		o.Readiness = estimateReadiness(view, fn, answers, swept.catalogDown)
	}
	// A planner that took a scale-out over knows its end; the one before does not.
	ended := map[string]bool{}
	for _, s := range o.ScaleOuts {
		ended[s.ID] = ended[s.ID] || s.Outcome != ""
	}
	o.ScaleOuts = slices.DeleteFunc(o.ScaleOuts, func(s ScaleOutGlance) bool { return s.Outcome == "" && ended[s.ID] })
	slices.SortFunc(o.ScaleOuts, func(a, b ScaleOutGlance) int { return b.Began.Compare(a.Began) })
	o.ScaleOuts = o.ScaleOuts[:min(len(o.ScaleOuts), scaleOutsShown)]
	return o
}

// strandedAmong reads the ledger only while some node is away.
func (s *Server) strandedAmong(function string, nodes []OverviewNode, catalogDown bool) int {
	var away []*apiv1.Unreachable
	for _, node := range nodes {
		if node.Down {
			away = append(away, &apiv1.Unreachable{Node: node.Name})
		}
	}
	if len(away) == 0 || catalogDown {
		return 0
	}
	ledger := s.sweeper.ledger.get(history.Period, func() []catalog.Parcel {
		ctx, cancel := context.WithTimeout(context.Background(), glancePatience)
		defer cancel()
		parcels, _ := s.config.Catalog.Ledger(ctx) // the page says when etcd does not answer
		return parcels
	})
	return strandedOf(&apiv1.StatusResponse{Stranded: stranded(ledger, away)}, function)
}

func overviewWindows(windows []calendar.Window, now time.Time) (list []OverviewWindow) {
	for _, w := range windows {
		if len(list) < windowsShown && now.Sub(w.End) < history.Length*history.Period {
			list = append(list, OverviewWindow{w, w.Phase(now)})
		}
	}
	return list
}

// requestedScaleOuts leaves out those of deleted functions of that name.
func requestedScaleOuts(view *catalog.View, function string) (list []ScaleOutGlance) {
	deletion := int64(-1)
	for _, request := range view.ScaleOuts {
		// A delete writes a request for no instances, with no time to meet it in.
		if request.Function == function && request.Instances == 0 && request.Deadline.Equal(request.Created) {
			deletion = max(deletion, request.Order)
		}
	}
	for _, request := range view.ScaleOuts {
		if request.Function != function || request.Order <= deletion {
			continue
		}
		s := ScaleOutGlance{ID: request.ID, Began: request.Created, Wanted: request.Instances}
		if result := request.Result; result != nil {
			s.Outcome, s.Ready, s.Seconds, s.Reason = result.Outcome, result.Ready, result.Took.Seconds(), result.Reason
		}
		list = append(list, s)
	}
	return list
}

// storyLength is how many events the dashboard shows of one fork.
const storyLength = 40

// story returns what has happened to a function on one node, oldest first. Only
// the node's own site is asked, since the planners that chose it are there.
func (s *Server) story(r *http.Request) []event.Event {
	view := s.config.Catalog.View()
	subject, _ := view.Member(r.FormValue("node"))
	function := r.FormValue("function")
	snapshot := view.Functions[function].Snapshot.ID().String()
	placements := &apiv1.EventsRequest{Function: function, Kinds: []string{string(event.Placed)}}
	logs, _ := askEach(r.Context(), membersBySite(view)[subject.Site], func(ctx context.Context, node string) (*apiv1.EventsResponse, error) {
		request := placements
		if node == subject.Name {
			request = &apiv1.EventsRequest{}
		}
		return s.node(node).Events(ctx, request)
	})
	story := []event.Event{}
	for _, log := range logs {
		for _, e := range log.Events {
			if e.Subject() == subject.Name && e.Snapshot == snapshot && e.Instance == "" && cmp.Or(e.Function, function) == function {
				story = append(story, e.Native())
			}
		}
	}
	slices.SortStableFunc(story, func(a, b event.Event) int { return a.Time.Compare(b.Time) })
	return story[max(0, len(story)-storyLength):]
}
