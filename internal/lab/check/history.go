package check

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/telemetry/event"
)

// History is one machine's record of a run. It survives encoding as JSON.
// Times from different machines are compared, so their clocks must agree.
type History struct {
	Config Config
	Ended  time.Time

	// What the harness did and heard.
	Deploys    []Deploy
	Reads      []Read
	Faults     []Fault
	ScaleOuts  []ScaleOut
	Events     []NodeEvent
	Links      []LinkPeak
	Executions map[string]int64 // by function

	// What the checker saw for itself.
	Processes []Process
	Copies    []Copy

	// What is left of the attempts once each has been checked alone.
	Found      Findings
	Served     []Served
	Instances  []Instance
	Unanswered []Unanswered
	MayHaveRun map[string]int64 // by function
	// The same one-in-256 sample of ids on every machine, for repeats between them.
	RequestIDs, OrderIDs []string

	Unchecked []string // what could not be looked at, and why
}

// Deploy is one call to publish a function.
type Deploy struct {
	Function     string
	Version      uint64 // of the data in its heap
	Snapshot     string // in hex; empty if the call failed, in which case it may still have published
	Began, Ended time.Time
}

// Read is a node's answer to "what is this function's current snapshot?".
type Read struct {
	Node, Function string
	Snapshot       string // empty if the function is not deployed
	Began, Ended   time.Time
	// Cached allows the answer to be out of date, though never to go backwards.
	Cached bool
}

// FaultKind is a scenario's word for a fault.
type FaultKind string

// These kinds excuse something. Any other may be recorded, and excuses nothing.
const (
	Kill      FaultKind = "kill"
	Pause     FaultKind = "pause"
	Partition FaultKind = "partition"
	SlowLink  FaultKind = "slow_link"
	Stop      FaultKind = "stop" // only that the node is no place for a copy
)

// Fault is something that the harness did to whole nodes. Killing or pausing
// only an instance is not one.
type Fault struct {
	Kind        FaultKind
	Nodes       []string
	Began       time.Time // just before it struck
	Ended       time.Time // when the nodes were restarted, resumed or healed; zero for never
	DiskDamaged bool      // the disk was emptied, put back in time or corrupted in between
}

func (f Fault) hit(node string, from, to time.Time) bool {
	mayBeOn := node == CallersNode || slices.Contains(f.Nodes, node)
	return mayBeOn && !f.Began.After(to) && (f.Ended.IsZero() || !f.Ended.Before(from))
}

// ScaleOut is one explicit request, as its client saw it.
type ScaleOut struct {
	Function      string
	Wanted, Ready int
	Outcome       string // "ready" or "failed"; anything else means that no result came
	Reason        string
	Began, Ended  time.Time
}

// NodeEvent is an event and the node that logged it.
type NodeEvent struct {
	Node  string
	Event event.Event
}

// LinkPeak is the most lazy links that a witness saw at one node at once.
type LinkPeak struct {
	Node    string
	Links   int
	Witness string
}

// Process is the life of one instance process. It was certainly an instance
// from FirstSeen to LastSeen, and certainly not before After or after Before.
type Process struct {
	Node                               string
	PID                                int
	Snapshot                           string
	After, FirstSeen, LastSeen, Before time.Time
}

// Copy is one stored file for as long as it stayed unchanged.
type Copy struct {
	Node, Snapshot string
	From           time.Time // when it got its name
	Until          time.Time // when it was first seen gone or changed; zero if it lasted
	Defect         string    // empty if every chunk verified
}

// Served sums up the answers that showed one snapshot and one data version.
type Served struct {
	Function, Snapshot string
	Version            uint64
	HasVersion         bool // false for answers without lookups
	Answers            int
	First              time.Time // when the first of them arrived
}

// Instance is an instance's id and the snapshot that its answers showed.
type Instance struct{ ID, Snapshot string }

// Unanswered is a group of requests to one node that were sent at about the same
// time and ended alike, in silence or a broken connection.
type Unanswered struct {
	Node        string
	Outcome     Outcome
	Requests    int
	Sent, Ended time.Time // the earliest and the latest
	Detail      string    `json:",omitempty"` // of one of them
}

// merge joins the histories of several machines.
func merge(histories []History) History {
	all := History{Executions: map[string]int64{}, MayHaveRun: map[string]int64{}}
	for _, h := range histories {
		if len(h.Config.Nodes) >= len(all.Config.Nodes) {
			all.Config = h.Config
		}
		if all.Ended.IsZero() || h.Ended.Before(all.Ended) {
			all.Ended = h.Ended
		}
		all.Deploys = append(all.Deploys, h.Deploys...)
		all.Reads = append(all.Reads, h.Reads...)
		all.Faults = append(all.Faults, h.Faults...)
		all.ScaleOuts = append(all.ScaleOuts, h.ScaleOuts...)
		all.Events = append(all.Events, h.Events...)
		all.Links = append(all.Links, h.Links...)
		all.Processes = append(all.Processes, h.Processes...)
		all.Copies = append(all.Copies, h.Copies...)
		all.Served = append(all.Served, h.Served...)
		all.Instances = append(all.Instances, h.Instances...)
		all.Unanswered = append(all.Unanswered, h.Unanswered...)
		all.RequestIDs = append(all.RequestIDs, h.RequestIDs...)
		all.OrderIDs = append(all.OrderIDs, h.OrderIDs...)
		all.Unchecked = append(all.Unchecked, h.Unchecked...)
		all.Found.merge(h.Found)
		for function, n := range h.Executions {
			all.Executions[function] += n
		}
		for function, n := range h.MayHaveRun {
			all.MayHaveRun[function] += n
		}
	}
	return all
}

// struck reports whether a fault of one of the kinds was on a node at any time
// from from to to.
func (h *History) struck(node string, from, to time.Time, kinds ...FaultKind) bool {
	return slices.ContainsFunc(h.Faults, func(f Fault) bool {
		return slices.Contains(kinds, f.Kind) && f.hit(node, from, to)
	})
}
