// Package gateway admits requests, finds each an instance here or on another
// node, and answers each exactly once: one goroutine owns a request from its
// first byte to its last, and every wait that it makes has a limit.
package gateway

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/telemetry/requestlog"
	"github.com/forktree/forktree/internal/telemetry/tracing"
)

// Peers reach other nodes' gateways; see package mesh.
type Peers interface {
	Usable(node string) bool
	Connect(node string)
	Backlog(node string) (bytes int)
	Lag(node string) time.Duration
	Owes(node string, client uint64) bool
	Exchange(ctx context.Context, node string, timeout time.Duration, body mesh.Body, parts ...[]byte) ([]byte, mesh.Body, error)
}

// Options are what an operator may add to a gateway.
type Options struct {
	Hosts   Hosts
	Proxies Proxies
	Passes  Passes
	// CookieSecrets are the same on all nodes. The first signs buyers' cookies, and any may have signed one.
	CookieSecrets [][]byte
	Members       Members
	// ClientHeader, where a request has it, tells clients apart in place of their addresses.
	ClientHeader string
	Memory       int64           // the size of the Budget; 0 is DefaultMemory
	StreamMemory int64           // the size of the room for open streams; 0 is DefaultStreamMemory
	Tracer       *tracing.Tracer // nil is off
	Requests     *requestlog.Log // nil keeps none
}

// A Gateway is one node's front door.
type Gateway struct {
	node  string
	peers Peers
	wake  func(function string)
	born  time.Time

	options   Options
	draining  atomic.Bool
	cutOff    atomic.Bool
	givenUp   atomic.Bool
	checkedAt atomic.Int64 // when readiness was last asked about
	shed      atomic.Int64 // how far the weight is below the full one

	idPrefix  string // differs after a restart
	lastID    atomic.Uint64
	budget    *Budget
	streams   *streamRoom
	directory atomic.Pointer[directory]

	largeCallers, largePaths marks // those that have lately had large answers

	pacing     sync.Mutex // guards ownAnswers
	ownAnswers fair.Limiter
}

// New returns a gateway with no functions. wake is called, and must not block,
// when a function's requests come after a quiet spell.
func New(node string, peers Peers, wake func(function string), options Options) *Gateway {
	g := &Gateway{
		node: node, peers: peers, wake: wake, born: time.Now(), options: options,
		idPrefix: options.Requests.IDPrefix(), budget: newBudget(cmp.Or(options.Memory, DefaultMemory)),
	}
	g.streams = newStreamRoom(cmp.Or(options.StreamMemory, DefaultStreamMemory), g.budget)
	g.directory.Store(&directory{functions: map[string]*Function{}, hosts: options.Hosts})
	return g
}

// Budget is for the gateway's Server to share.
func (g *Gateway) Budget() *Budget { return g.budget }

// StreamRoomUsed is how much of the room for open streams is taken, from 0 to 1.
func (g *Gateway) StreamRoomUsed() float64 { return float64(g.streams.fullness.Load()) / 16 }

func (g *Gateway) now() time.Duration { return time.Since(g.born) }

// A Function is one deployed function's place at the gateway.
type Function struct {
	gateway *Gateway
	pool    *dispatch.Pool
	spec    atomic.Pointer[manifest.Function]
	lastAt  atomic.Int64 // of a request

	noSnapshot, cutOff atomic.Bool
	roomState
	door door

	entered, fromOtherSites   atomic.Uint64
	answered, refused, failed atomic.Uint64
	overShare, rateLimited    atomic.Uint64
	spilled, aborted          atomic.Uint64
	requestTime               atomic.Int64
	latencies                 latencies
	endings                   endings
	revisions                 atomic.Pointer[revisions]

	mu              sync.Mutex
	router          *route.Router
	rates, refusals fair.Limiter
	callsMade       map[string]uint64 // by callee
}

// Add starts serving a function. rank is the node's place in its site. Only one
// goroutine may call it.
func (g *Gateway) Add(spec manifest.Function, pool *dispatch.Pool, rank int) *Function {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	f := &Function{gateway: g, pool: pool, router: route.New(g.node, rank, random, g.peers.Usable)}
	f.revisions.Store(&revisions{})
	f.SetSpec(spec)
	f.Reinstate()
	return f
}

// Withdraw makes the function unknown to new requests. Those that it has are
// still answered. Only the goroutine that calls Add may call it, or Reinstate.
func (f *Function) Withdraw() { f.gateway.list(f.spec.Load().Name, nil) }

// Reinstate undoes Withdraw. The counters carry on.
func (f *Function) Reinstate() { f.gateway.list(f.spec.Load().Name, f) }

// SetSpec replaces the function's settings. Only the goroutine that calls Add may call it.
func (f *Function) SetSpec(spec manifest.Function) {
	f.gateway.budget.allowBodies(spec.MaxBodyBytes)
	f.syncRoom(&spec)
	f.spec.Store(&spec)
	if f.gateway.directory.Load().functions[spec.Name] == f {
		f.gateway.list(spec.Name, f) // its hosts may have changed
	}
}

// SetSnapshotUnreachable makes refusals say that they are not for overload.
func (f *Function) SetSnapshotUnreachable(unreachable bool) { f.noSnapshot.Store(unreachable) }

// SetRoutes takes the planner's advice.
func (f *Function) SetRoutes(table *route.Table) {
	f.pool.SetStartable(table.Startable)
	f.mu.Lock()
	f.router.SetTable(f.gateway.now(), table, f.gateway.peers.Connect)
	free := f.router.Free()
	f.mu.Unlock()
	if f.pool.Parked() && f.wouldForward() {
		f.pool.Recheck()
	} else if free > 0 {
		f.pool.Reroute(free)
	}
}

// Lost is route.Router.Lost.
func (f *Function) Lost() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.router.Lost(f.gateway.now())
}

// Counters count requests since the node started.
type Counters struct {
	Entered                   uint64 // from clients
	Answered, Refused, Failed uint64 // how those ended
	OverShare                 uint64 // of Refused, those whose client had had its share
	RateLimited               uint64 // no part of Entered, since they are no demand
	FromOtherSites            uint64
	Spilled                   uint64
	Aborted                   uint64        // of Answered, the streams that did not end whole
	RequestTime               time.Duration // the sum of those that have ended
}

// Counters returns the function's counters.
func (f *Function) Counters() Counters {
	return Counters{
		Entered: f.entered.Load(), Answered: f.answered.Load(), Refused: f.refused.Load(), Failed: f.failed.Load(),
		OverShare: f.overShare.Load(), RateLimited: f.rateLimited.Load(),
		Aborted:        f.aborted.Load(),
		FromOtherSites: f.fromOtherSites.Load(), Spilled: f.spilled.Load(), RequestTime: time.Duration(f.requestTime.Load()),
	}
}

// quietSpell is a gap between requests after which the planner may have
// stopped paying attention.
const quietSpell = 500 * time.Millisecond

func (f *Function) count(counter *atomic.Uint64) {
	counter.Add(1)
	now := int64(f.gateway.now())
	if now-f.lastAt.Swap(now) > int64(quietSpell) {
		f.gateway.wake(f.spec.Load().Name)
	}
}
