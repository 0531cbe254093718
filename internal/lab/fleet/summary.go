package fleet

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/backoffice"
	"github.com/forktree/forktree/internal/lab/bench"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/lab/load"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/telemetry/event"
)

const (
	// mostEvents are kept for people to read. The report and the checker use all.
	mostEvents = 300
	// maxFileBytes bounds a summary or a probe when it is unpacked.
	maxFileBytes = 64 << 20
)

// A Summary is all that one node's part has to say of a run. Its file is under
// 50 KB for a scenario with one function, a few more for each other one, and some 30 bytes more for each payment.
type Summary struct {
	Node      string    `json:"node,omitempty"`
	Policy    string    `json:"policy"`
	Standby   string    `json:"standby"`
	Seed      uint64    `json:"seed"`
	Slow      bool      `json:"slow,omitempty"` // its link was capped
	Hardware  string    `json:"hardware"`
	Roles     []string  `json:"roles,omitempty"` // at the start
	Conducted bool      `json:"conducted,omitempty"`
	Launched  time.Time `json:"launched,omitzero"` // the node's process
	SawAll    time.Time `json:"saw_all,omitzero"`  // when it served, and knew of all members
	Start     time.Time `json:"start"`
	// ClockS is how far the fleet's clock was ahead of the machine's.
	ClockS float64 `json:"clock_s"`
	// ClockError is why that could not be measured. The times here then cannot be compared with others.
	ClockError string `json:"clock_error,omitempty"`
	// LateS is how long after the start a machine that offers load heard of it.
	LateS float64 `json:"late_s,omitempty"`
	// AnswerWithin is the conductor's word on check.Config's.
	AnswerWithin time.Duration `json:"answer_within_ns,omitempty"`

	Load      *load.Summary      `json:"load,omitempty"`
	History   check.History      `json:"history"`
	Earlier   []check.History    `json:"earlier,omitempty"` // up to each loss of power
	Published []bench.Published  `json:"published,omitempty"`
	Ledger    *backoffice.Ledger `json:"ledger,omitempty"`
	Intake    bench.Intake       `json:"intake,omitzero"`
	Arrivals  bench.Arrivals     `json:"arrivals,omitempty"`
	Hits      []Hit              `json:"hits,omitempty"`
	FencedAtS []float64          `json:"fenced_at_s,omitempty"`
	Notes     []string           `json:"notes,omitempty"`

	Roots     []string                `json:"roots,omitempty"` // functions whose image was whole at the start
	Flows     []Flow                  `json:"flows,omitempty"` // they sum to what moved after the start
	CopyCost  report.CopyCost         `json:"copy_cost"`
	Functions map[string]NodeFunction `json:"functions,omitempty"`
	Samples   []Sample                `json:"samples,omitempty"`
	Events    []event.Event           `json:"events,omitempty"`

	// Of the scored window.
	Staged     []string           `json:"staged,omitempty"`
	IdleBytes  *int64             `json:"idle_bytes,omitempty"` // nil if the node had an instance at its start
	Executions map[string]int64   `json:"executions,omitempty"`
	CPUPct     float64            `json:"cpu_pct"`
	CPUSeconds map[string]float64 `json:"cpu_seconds,omitempty"`
	CPU        host.CPUUse        `json:"cpu,omitzero"`
	CPUSpans   []host.CPUUse      `json:"cpu_spans,omitempty"`
	Work       report.NodeWork    `json:"work,omitzero"`
}

// A Hit says that the scenario's event of that index struck the machine's node.
type Hit struct {
	Event int     `json:"event"`
	AtS   float64 `json:"at_s"`
}

// A Flow is chunk bytes to and from one peer.
type Flow struct {
	Snapshot string `json:"snapshot"`
	Peer     string `json:"peer"`
	Sent     int64  `json:"sent"`
	Received int64  `json:"received"`
}

// A NodeFunction is what a node did for one function.
type NodeFunction struct {
	Forks    report.Forks    `json:"forks"`
	Orphans  report.Orphans  `json:"orphans"`
	CloneMS  []float64       `json:"clone_ms,omitempty"`
	Staffing report.Staffing `json:"staffing,omitzero"`

	Placements []report.Placement `json:"placements,omitempty"` // that the node made as a planner
	Orders     map[string]float64 `json:"orders,omitempty"`     // the same; see report.Orders
	Holder     *report.Holder     `json:"holder,omitempty"`
}

// A Sample is a node at one moment. Counters run from the node's start.
type Sample struct {
	AtS       float64 `json:"at_s"`
	CPUPct    int     `json:"cpu_pct"` // of the machine, since the last sample
	Silent    bool    `json:"silent,omitempty"`
	Planner   string  `json:"planner"`
	Instances int     `json:"instances"`
	Ready     int     `json:"ready"`
	Rights    int     `json:"rights"`
	ImagePct  int     `json:"image_pct"`
	Children  int     `json:"children"`
	Offered   uint64  `json:"offered"`
	Spilled   uint64  `json:"spilled"`
	Refused   uint64  `json:"refused"`
	Executed  uint64  `json:"executed"`

	Functions map[string]FunctionSample `json:"functions,omitempty"` // if there are several
}

// A FunctionSample is one function's part of a Sample.
type FunctionSample struct {
	Instances      int     `json:"instances,omitempty"`
	Ready          int     `json:"ready,omitempty"`
	Rights         int32   `json:"rights,omitempty"`
	Queued         int32   `json:"queued,omitempty"`
	Offered        uint64  `json:"offered,omitempty"`
	Spilled        uint64  `json:"spilled,omitempty"`
	Refused        uint64  `json:"refused,omitempty"`
	Failed         uint64  `json:"failed,omitempty"`
	Executed       uint64  `json:"executed,omitempty"`
	RequestSeconds float32 `json:"request_seconds,omitempty"`
}

// summarize ends the watch. No task may be running.
func (m *machine) summarize(finish func() check.History) {
	s := &m.summary
	s.Slow = m.switches.LinkKbit.Load() > 0
	s.Published = m.deployer.Published()
	for i := range s.Published {
		s.Published[i].Ended = m.steady(s.Published[i].Ended)
	}
	var events []event.Event
	for _, l := range m.lives {
		events = append(events, l.events...)
		s.Intake.Count(l.status)
		m.checker.PeakLinks(s.Node, int(l.status.GetDepot().GetPeakSlots()), "the node")
		for _, t := range l.status.GetDepot().GetTraffic() {
			s.Flows = append(s.Flows, Flow{t.Snapshot, t.Peer, t.SentBytes, t.ReceivedBytes})
		}
	}
	m.checker.Events(s.Node, events)
	s.Arrivals = bench.ArrivalsOf(events)
	for function, n := range m.executions() {
		m.checker.Executions(function, n)
	}
	s.History = finish()
	m.steadyHistory(&s.History)
	s.Launched, s.SawAll = m.steady(s.Launched), m.steady(s.SawAll)

	s.Functions = map[string]NodeFunction{}
	for _, f := range m.Scenario.Functions {
		if m.Node != NoNode {
			s.Functions[f.Name] = m.observe(f.Name, events)
		}
	}
	events = slices.DeleteFunc(events, func(e event.Event) bool { return e.Time.Before(s.Start) })
	s.Events = events[:min(len(events), mostEvents)]
}

// steadyHistory puts this machine's own readings on the fleet's clock.
func (m *machine) steadyHistory(h *check.History) {
	steady := func(times ...*time.Time) {
		for _, t := range times {
			*t = m.steady(*t)
		}
	}
	steady(&h.Ended)
	for i := range h.Processes {
		p := &h.Processes[i]
		steady(&p.After, &p.FirstSeen, &p.LastSeen, &p.Before)
	}
	for i := range h.Copies {
		steady(&h.Copies[i].From, &h.Copies[i].Until)
	}
	for i := range h.Deploys {
		steady(&h.Deploys[i].Began, &h.Deploys[i].Ended)
	}
	for i := range h.ScaleOuts {
		steady(&h.ScaleOuts[i].Began, &h.ScaleOuts[i].Ended)
	}
	for i := range h.Reads {
		steady(&h.Reads[i].Began, &h.Reads[i].Ended)
	}
	for i := range h.Faults {
		steady(&h.Faults[i].Began, &h.Faults[i].Ended)
	}
}

func (m *machine) observe(function string, events []event.Event) (f NodeFunction) {
	self := m.Layout.Nodes[m.Node]
	snapshots := map[string]bool{}
	for _, r := range m.summary.History.Reads {
		if r.Function == function && r.Snapshot != "" {
			snapshots[r.Snapshot] = true
		}
	}
	var own []report.LoggedEvent
	for _, e := range events {
		if e.Function == function || snapshots[e.Snapshot] {
			own = append(own, report.LoggedEvent{LoggedBy: self.Name, Event: e})
		}
	}
	f.Staffing = report.StaffingOf(m.Scenario, own, m.summary.Start)
	own = slices.DeleteFunc(own, func(e report.LoggedEvent) bool { return e.Time.Before(m.summary.Start) })
	f.Orders = report.Orders(own, m.summary.Start)
	f.Holder = &report.Holder{Node: self.Name, Site: self.Site}
	if !slices.Contains(m.summary.Roots, function) {
		f.Holder = report.FirstCopy(self.Name, self.Site, own, m.summary.Start, m.Scenario.Score.To)
	}
	scored := slices.DeleteFunc(own, func(e report.LoggedEvent) bool { return !m.Scenario.Score.Contains(e.Time.Sub(m.summary.Start)) })
	f.Forks, f.Orphans = report.CountForks(scored), report.CountOrphans(scored)
	f.Placements, f.CloneMS = report.ListPlacements(scored), report.CloneTimes(scored)
	return f
}

// WriteFile saves a Summary or a Probe as gzipped JSON.
func WriteFile(path string, value any) error {
	var packed bytes.Buffer
	w, _ := gzip.NewWriterLevel(&packed, gzip.BestCompression) // the level is valid
	if err := json.NewEncoder(w).Encode(value); err != nil {
		return err
	}
	if err := w.Close(); err != nil {
		return err
	}
	return os.WriteFile(path, packed.Bytes(), 0o644)
}

// ReadFiles loads what WriteFile saved. A file may be several of those, one after the other.
func ReadFiles[T Summary | Probe](paths []string) (values []T, err error) {
	for _, path := range paths {
		packed, err := os.ReadFile(path)
		for rest := bytes.NewReader(packed); err == nil; {
			var value T
			err = decodeNext(rest, &value)
			if values = append(values, value); rest.Len() == 0 {
				break
			}
		}
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
	}
	return values, nil
}

func decode(packed []byte, value any) error { return decodeNext(bytes.NewReader(packed), value) }

func decodeNext(packed *bytes.Reader, value any) error {
	r, err := gzip.NewReader(packed)
	if err != nil {
		return err
	}
	r.Multistream(false)
	text, err := io.ReadAll(io.LimitReader(r, maxFileBytes))
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode(value)
}
