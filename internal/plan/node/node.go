// Package node holds the rules by which one node runs its functions: what each pool may fork from, which images
// are fetched, kept and dropped, what the planner is told, and how its orders are carried out.
//
// It has no I/O, no clock and no goroutine. It sees and acts through the interfaces in parts.go, which the real
// node and the simulator both implement.
package node

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/agent"
)

const never = time.Duration(math.MaxInt64)

// Config describes a node.
type Config struct {
	Name         string
	Room         int   // instances
	StandbyLimit int64 // bytes of images that it may keep for functions that it is not running
	ReserveOnly  bool  // planners send it no standby copies, and it keeps the images that it has
	Agent        *agent.Agent
	Machine      Machine
	Depot        Depot
}

// A Node is one node's decisions. Tell it of changes with Deploy, Delete, Touch and TouchSnapshot, and follow those with
// Sync. Call Tick whenever Due has come, and pass the agent's orders to Obey. Times are on the agent's clock.
type Node struct {
	Config
	now   time.Duration // of the call that is under way
	phase Phase

	functions  []*Function // by name, deleted ones too
	byName     map[string]*Function
	bySnapshot map[string][]*Function // main and canary revisions
	visits
	lists
	lags
	forecastAt   time.Duration
	idleCores    float64 // its share of the machine's, at the last observation
	privateBytes int64   // of all instances, as each pool last said
}

// New returns a node with no functions.
func New(config Config) *Node {
	return &Node{Config: config, byName: map[string]*Function{}, lists: lists{stale: allLists}, lags: lags{callersDrain: map[*Function]bool{}}, forecastAt: never}
}

// Add gives a name its pool, for good. The function counts as deleted until Deploy.
func (n *Node) Add(name string, pool Pool) *Function {
	f := &Function{node: n, name: name, pool: pool}
	n.byName[name], n.functions = f, insertByName(n.functions, f)
	f.touch()
	return f
}

func insertByName(functions []*Function, f *Function) []*Function {
	at, _ := slices.BinarySearchFunc(functions, f, compareNames)
	return slices.Insert(functions, at, f)
}

func compareNames(a, b *Function) int { return cmp.Compare(a.name, b.name) }

// deployed returns nil unless a function of that name is.
func (n *Node) deployed(name string) *Function {
	if f := n.byName[name]; f != nil && f.Deployed() {
		return f
	}
	return nil
}

// Sync looks at the functions that are awake, and tells their pools what they can fork from.
func (n *Node) Sync(now time.Duration) {
	n.begin(now)
	n.sync()
}

func (n *Node) begin(now time.Duration) {
	n.now = now
	if phase := n.Machine.Phase(); phase != n.phase {
		n.phase = phase
		n.TouchAll()
	}
}

func (n *Node) sync() {
	n.syncLags()
	n.syncPlanned() // the agent needs it to say what each pool must keep
	for _, f := range n.awake {
		f.sync()
	}
	n.syncPlanned()
	n.syncDepot()
}

// Due is when Tick should next be called.
func (n *Node) Due() time.Duration { return min(n.Agent.Due(), n.forecastAt) }

// Tick runs what is due. It returns the functions that it has described to the agent, and whether it did describe the node.
func (n *Node) Tick(now time.Duration) (visited []*Function, observed bool) {
	n.begin(now)
	if now >= n.forecastAt {
		n.renewForecasts()
	}
	if now >= n.Agent.Due() {
		n.Agent.Tick(now, func() (seen plan.Observation) {
			seen, visited = n.observe()
			observed = true
			return seen
		})
	}
	return visited, observed
}
