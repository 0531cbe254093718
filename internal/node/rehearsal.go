package node

import (
	"net"
	"slices"

	"github.com/forktree/forktree/internal/control/access"
	"github.com/forktree/forktree/internal/control/rehearsal"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/plan"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/telemetry/event"
)

func (n *node) passes() gateway.Passes {
	apiToken := identity.APIToken(n.Token)
	return gateway.Passes{Key: identity.PassKey(n.Token), Now: n.clock.Now, Valid: func(hash string) bool {
		view := n.catalog.View()
		for _, token := range view.Tokens {
			if token.Hash == hash {
				return token.State(access.Issuer{Key: apiToken, Epoch: view.Epoch}, n.clock.Now()) == access.Valid
			}
		}
		return false
	}}
}

// readForRehearsal is api.Rehearsals.Read.
func (n *node) readForRehearsal(functions []string) rehearsal.Reading {
	view := n.catalog.View()
	self, _ := view.Member(n.Name)
	reading := rehearsal.Reading{
		Node: n.Name, Site: self.Site, Room: self.Room, Machine: self.Machine, Cores: n.loop.machine.Count(), IdleCores: *n.loop.idleCores.Load(),
		RoomFree: n.loop.shared.Room.Free(), Draining: n.drainer.reached(rules.Replacing),
		Functions: map[string]rehearsal.FunctionReading{},
		Gateway:   &rehearsal.Gateway{URL: "http://" + fromThisMachine(n.GatewayListen), Certificates: n.certificates.Leaves()},
	}
	if n.certificates != nil {
		reading.Gateway.URL = "https://" + fromThisMachine(n.GatewayListen)
	}
	for _, f := range *n.loop.functions.Load() {
		if slices.Contains(functions, f.name) {
			reading.Functions[f.name] = f.read(new(view.Functions[f.name].Spec))
		}
	}
	return reading
}

// read gives what a diagnosis goes by.
func (f *function) read(spec *manifest.Function) rehearsal.FunctionReading {
	status, counters, ceiling := f.pool.Status(), f.front.Counters(), f.knownCeiling.Load()
	r := rehearsal.FunctionReading{
		Quota: spec.Quota, Calls: spec.Calls, Hosts: slices.Concat(spec.AllowHosts, spec.Databases),
		Rights: status.Rights, Ready: status.Ready, Starting: status.Live - status.Ready, Queued: status.Queued,
		Arriving: status.Copy == plan.Arriving, Full: ceiling != nil && status.Live >= *ceiling, Failure: status.LastFailure,
		UsedCores: status.Usage.Cores, StartTime: status.StartTime, RunTime: f.pool.RunTime(), Places: status.Ready * spec.Lanes(),
		Hold: status.Service, Executed: status.Executed,
		Counters: rehearsal.Counters{
			Entered: counters.Entered, Answered: counters.Answered, Dropped: counters.Refused + counters.Failed,
			Failed: counters.Failed, Time: counters.RequestTime,
		},
	}
	for _, instance := range f.pool.Instances() {
		r.Replicas = r.Replicas || instance.Mode == event.ModeCold
	}
	return r
}

// fromThisMachine is the address by which a node reaches its own listener. The advertised one may lie beyond a NAT.
func fromThisMachine(listen string) string {
	host, port, _ := net.SplitHostPort(listen)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return net.JoinHostPort("127.0.0.1", port)
	}
	return listen
}
