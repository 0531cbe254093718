package api

import (
	"context"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/readiness"
	"github.com/forktree/forktree/internal/plan/room"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

// A Backend is the running node, as far as the API needs it beyond the
// catalog, the depot, the publisher and the logs.
type Backend interface {
	// NoteOrder says that a scale-out request has just got its order. It replaces those that the node knows of now.
	NoteOrder(function string, order int64)
	// Scale starts a scale-out request and returns when it has ended, at its
	// deadline at the latest. It records the request and the result in the
	// catalog when it can, but works without it.
	Scale(ctx context.Context, request catalog.ScaleOut) (catalog.ScaleResult, error)

	// State is cheap enough to poll ten times a second. Its Functions has only the named one, unless that is "".
	State(function string) NodeState

	// Drain takes the node out of service, and returns once it is empty. The
	// drain goes on if ctx ends first. Resume undoes it.
	Drain(ctx context.Context, cmd catalog.Command) error
	Resume(ctx context.Context, cmd catalog.Command) error
	// Stop has the node drain and exit once ctx ends. Unless it is forced, it
	// refuses if the node is a voter that etcd cannot spare.
	Stop(ctx context.Context, force bool) error
}

// NodeState is what one node knows of itself.
type NodeState struct {
	Planner string // the node that this one takes for its site's planner
	Leads   bool   // other sites' planners report to this node
	Lead    string // the one that it reports to as a planner, if it is one
	// Nodes that it plans with through others, and sites that do not answer it.
	ReachesThroughOthers, UnreachableSites []string

	StandbyLimit int64 // bytes

	Draining  bool
	Heat      float64         // see heat.Temperature
	Instances []dispatch.Info // processes that count against their quotas
	Functions map[string]FunctionState
	// Control-plane messages sent since the node started.
	ControlMessages, ControlBytes uint64
}

// FunctionState holds one function's figures on one node. Counters run from
// the node's start.
type FunctionState struct {
	Rights, Queued int
	RightsLeaving  int    // the part of Rights that is set aside for other nodes
	Ceiling        *int   // the most instances that memory and fitness allow; nil if no limit is known
	LastFailure    string // of the last fork, if it failed
	Readiness      readiness.Node
	Unmet          plan.Unmet
	Room           room.Outlook
	// Heard is the catalog.Function.Written of the record that the node goes by, and
	// Serves the snapshots that may yet be given a request.
	Heard  int64
	Serves []snapshot.ID
	// The last scale-out request that the node has heard of, from the catalog or from
	// other nodes: its total, or zero once its hold has ended, and its order.
	Held      int
	HoldOrder int64
	// Requests that entered here, and how they ended.
	Offered, Answered, Refused, Failed uint64
	Spilled                            uint64 // handed to another node
	Executed                           uint64 // given to an instance here, wherever they entered
	// RequestSeconds integrates the requests that entered here and are not yet
	// answered; its rate is their mean concurrency.
	RequestSeconds float64
}
