package node

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"path/filepath"

	"github.com/forktree/forktree/internal/control/api"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/losses"
	"github.com/forktree/forktree/internal/control/publish"
	"github.com/forktree/forktree/internal/control/web"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/lobby"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/plan"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/runtime/process/oci"
	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/sys/cores"
	"github.com/forktree/forktree/internal/sys/ram"
)

// serve opens the node's HTTP ports, and returns when the node must stop.
func (n *node) serve(stop context.Context) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(stop)) // outlasts the drain
	defer cancel()
	scrape := n.metricsHandler()
	publisher := publish.New(publish.Config{
		Name: n.Name, Domain: n.Hosts.Domain, Catalog: n.catalog, Depot: n.depot, Runtime: n.runtime, History: &n.starts,
		Peers: n.peers, Events: &n.events, Log: n.Log, Step: n.Hooks.PublishStep, Now: n.clock.Now, FetchImage: oci.FetchBehind(n.hasMetrics),
		AtPeak: n.loop.atPeak,
	})
	go publisher.Run(ctx)
	go cores.Govern(ctx)
	fencing, stopFencing := context.WithCancel(ctx)
	defer stopFencing()
	go n.fenceDeadNodes(fencing)
	go n.recordHistory(ctx)
	record := losses.Open(filepath.Join(n.Dir, "losses"))
	defer n.recordLosses(ctx, record)()
	control := api.NewServer(api.Config{
		Name: n.Name, Site: n.Site, Backend: n, Catalog: n.catalog, Clock: &n.clock, Depot: n.depot, Events: &n.events, History: &n.past,
		Output: &n.output, Sealer: identity.NewSealer(n.Token), BackupKey: identity.BackupKey(n.Token),
		Hosts: n.Hosts.Functions, Domain: n.Hosts.Domain, Calls: n.calls,
		Direct:     directPort{n, publisher},
		Rehearsals: api.Rehearsals{Passes: n.passes(), Read: n.readForRehearsal},
		Publisher:  publisher, Peers: n.peers, Metrics: scrape, Token: identity.APIToken(n.Token), Dashboard: web.Handler(),
		AuditFile: filepath.Join(n.Dir, "audit.json"), Losses: record, Requests: n.requests,
	})
	go control.KeepAuditLog(ctx)

	failed := make(chan error, 3)
	start := func(server *http.Server, listener net.Listener) *http.Server {
		go func() { failed <- server.Serve(listener) }()
		return server
	}
	defer start(lobby.Server(control.Peer()), n.transport.Listener(api.Protocol)).Close()

	if n.ClientMemoryMB == 0 {
		n.gateway.Budget().AllowConnections(ram.Limit() / gateway.MemoryPerAllowance)
	}
	// This one is never drained, since an instance may call until its grace is over.
	inner, err := gateway.NewServer(n.calls, n.gateway.Handle, n.gateway.Budget(), n.Log)
	if err != nil {
		return fmt.Errorf("opening the gateway: %w", err)
	}
	inner.Serve()
	defer inner.Close()

	n.loop.awaitOrders(stop)
	listener, err := transport.TCP{}.Listen(n.GatewayListen)
	if err != nil {
		return fmt.Errorf("opening the gateway: %w", err)
	}
	handler := gateway.Handler(n.gateway.Handle)
	if n.Hooks.WrapGateway != nil {
		handler = n.Hooks.WrapGateway(handler)
	}
	front, err := gateway.NewServer(listener, handler, n.gateway.Budget(), n.Log)
	if err != nil {
		return fmt.Errorf("opening the gateway: %w", err)
	}
	front.TrustProxies(n.TrustedProxies)
	if n.certificates != nil {
		front.UseTLS(n.certificates)
		front.ShareSessions(identity.TicketSecret(n.Token))
	}
	front.Serve()
	defer front.Close()

	if listener, err = n.listenControl(); err != nil {
		return fmt.Errorf("opening the control port: %w", err)
	}
	defer start(lobby.Server(control.Control()), listener).Close()
	if n.MetricsListen != "" {
		if listener, err = (transport.TCP{}).Listen(n.MetricsListen); err != nil {
			return fmt.Errorf("opening the metrics port: %w", err)
		}
		server := lobby.Server(scrape)
		server.SetKeepAlivesEnabled(false) // it has no token, so a connection never leaves the lobby
		defer start(server, lobby.ForHTTP(listener)).Close()
	}
	if n.WeightListen != "" {
		if listener, err = (transport.TCP{}).Listen(n.WeightListen); err != nil {
			return fmt.Errorf("opening the port for the weight: %w", err)
		}
		defer listener.Close()
		go n.tellWeight(listener)
	}
	n.Log.Info("serving", "site", n.Site, "gateway", n.GatewayListen, "control", n.ControlListen)

	select {
	case err := <-failed:
		return err
	case <-n.catalog.Done():
		return n.catalog.Err()
	case <-stop.Done():
		n.shutDown(control, front, inner, publisher, stopFencing)
		n.keepQuorum(n.signalled)
		return nil
	}
}

// Drain and Resume implement api.Backend.
func (n *node) Drain(ctx context.Context, cmd catalog.Command) error {
	return n.drainer.Drain(ctx, cmd)
}
func (n *node) Resume(ctx context.Context, cmd catalog.Command) error {
	return n.drainer.Resume(ctx, cmd)
}

// State implements api.Backend.
func (n *node) State(function string) api.NodeState {
	roles, cuts := n.loop.roles.Load(), n.loop.cuts.Load()
	state := api.NodeState{
		Planner: roles.planner, Leads: roles.leads, Functions: map[string]api.FunctionState{},
		Lead: roles.lead, ReachesThroughOthers: cuts.nodes, UnreachableSites: cuts.sites,
		Draining: n.drainer.reached(rules.Replacing) || n.drainer.stopping.Load(), Heat: n.heat(), StandbyLimit: n.StandbyLimit,
		ControlMessages: n.controlMessages.Load(), ControlBytes: n.controlBytes.Load(),
	}
	for _, f := range *n.loop.functions.Load() {
		state.Instances = append(state.Instances, f.pool.Instances()...)
		if function != "" && f.name != function {
			continue
		}
		heard := f.heard.Load() // first, so that the pool is no older
		status, counters := f.pool.Status(), f.front.Counters()
		hold := cmp.Or(f.hold.Load(), &plan.Hold{})
		stored, _ := n.loop.unmet.Load(f.name)
		unmet, _ := stored.(plan.Unmet)
		state.Functions[f.name] = api.FunctionState{
			Rights: status.Rights, RightsLeaving: status.Leaving, Queued: status.Queued, Executed: status.Executed,
			Offered: counters.Entered, Answered: counters.Answered, Refused: counters.Refused, Failed: counters.Failed,
			Spilled: counters.Spilled, RequestSeconds: counters.RequestTime.Seconds(),
			Ceiling: f.knownCeiling.Load(), LastFailure: status.LastFailure, Held: hold.Instances, HoldOrder: hold.Order,
			Readiness: f.readiness(), Unmet: unmet, Heard: heard, Serves: f.mayServe(), Room: f.front.Room(),
		}
	}
	return state
}
