// Package node joins the parts of one forktree server. Its loop shows them to package plan/node, which makes the decisions.
//
// Run builds the parts, and serve opens their ports. The loop (loop.go) follows the catalog (function.go), and the
// rules reach the machine, the depot and the pools through machineport.go, depotport.go and poolport.go.
// No request passes through it.
package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/forktree/forktree/internal/control/api"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/connlimit"
	"github.com/forktree/forktree/internal/control/fence"
	"github.com/forktree/forktree/internal/control/publish"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/mesh"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/peer/transport/speedtest"
	"github.com/forktree/forktree/internal/peer/wallclock"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/runtime/output"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/reads"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/runtime/wasm/pgpool"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/sys/cores"
	"github.com/forktree/forktree/internal/sys/ram"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/telemetry/history"
	"github.com/forktree/forktree/internal/telemetry/requestlog"
	"github.com/forktree/forktree/internal/telemetry/tracing"
)

type node struct {
	Config
	events    event.Log
	output    output.Log
	past      history.Log
	requests  *requestlog.Log
	starts    reads.History
	witness   fence.Witness
	clock     wallclock.Clock
	databases *pgpool.Pools
	transport *transport.Transport
	catalog   *catalog.Catalog
	depot     *depot.Depot
	runtime   runtime.Runtime
	mesh      *mesh.Mesh
	gateway   *gateway.Gateway
	calls     *calls.Listener
	loop      *loop
	peers     *api.Peers
	drainer   *drainer
	stop      func()     // acts as the end of Run's context does
	stops     sync.Mutex // held while a request to stop is weighed

	signalled   context.Context // Run's own, which stop does not end
	keepsQuorum atomic.Bool     // the stop that is under way came by a command, and was not forced

	certificates *gateway.Certificates // nil without TLS

	controlMessages, controlBytes atomic.Uint64
}

// Run runs a node until ctx ends or the node must stop. It opens its gateway
// and its control port only once it has caught up with the catalog.
func Run(ctx context.Context, config Config) error {
	n := &node{Config: config, signalled: ctx}
	n.Log = cmp.Or(n.Log, slog.Default())
	ctx, n.stop = context.WithCancel(ctx)
	defer n.stop()

	unlock, err := lockDir(n.Dir)
	if err != nil {
		return err
	}
	defer unlock()
	ram.ForgetKills()
	tracer, err := n.prepareGateway()
	if err != nil {
		return err
	}
	defer tracer.Close()
	credentials, err := identity.New(n.Token, n.Name)
	if err != nil {
		return err
	}
	n.transport, err = transport.New(transport.Config{Listen: n.PeerListen, Network: n.Network, Credentials: credentials, Log: n.Log})
	if err != nil {
		return err
	}
	defer n.transport.Close()
	n.witness.Transport = n.transport
	n.transport.Handle(fence.Protocol, n.witness.Serve)
	n.transport.Handle(wallclock.Protocol, wallclock.Serve)
	if n.catalog, err = n.join(ctx); err != nil {
		return err
	}
	defer n.closeOrLeave("the catalog", n.catalog)
	n.peers = api.NewPeers(n.dialer(api.Protocol))
	if n.Temporary {
		defer n.resign() // after the runtime has ended every instance
	}
	n.transport.SetEpoch(func() string { return n.catalog.View().Epoch })

	n.clock.Follow(ctx, wallclock.Config{Others: n.otherMembers, Dial: n.dialer(wallclock.Protocol), Log: n.Log})
	n.loop = newLoop(n)
	if n.depot, err = n.openDepot(); err != nil {
		return err
	}
	defer n.closeOrLeave("the stored copies", n.depot)
	secrets := secrets{n.catalog, identity.NewSealer(n.Token)}
	n.calls = calls.NewListener()
	services := wasm.Services{Screen: n.hasMetrics, Secret: secrets.Read, Output: n.output.Add, Calls: n.calls, StoredCode: n.depot.StoredCode}
	n.databases = pgpool.New(n.Name, services.Secret)
	services.Databases = n.databases
	defer n.databases.Close()
	defaultRuntime, err := wasm.New(wasm.Config{Waiting: n.Waiting, Log: n.Log, Services: services})
	if err != nil {
		return err
	}
	permits := connlimit.New(context.WithoutCancel(ctx), n.catalog) // a draining node still connects
	defer permits.Close()                                           // after the runtime has closed its connections
	servers := process.New(process.Config{Log: n.Log, Output: n.output.Add, Secrets: secrets, Permits: permits, Calls: n.calls, NodeNumber: n.catalog.Number,
		Screen: n.hasMetrics})
	n.runtime = runtime.Set{manifest.RuntimeWasm: defaultRuntime, manifest.RuntimeProcess: servers}
	defer n.runtime.Close()
	if n.Hooks.WrapRuntime != nil {
		n.runtime = n.Hooks.WrapRuntime(n.runtime)
	}
	n.mesh = mesh.New(mesh.Config{
		Dial: n.dialer(mesh.Protocol), Note: n.loop.deliver, ClientOf: gateway.CallerOf, Log: n.Log,
		ClosesIdle: n.sharesSite, // other sites are few, and take long to dial
		Exchange: func(ctx context.Context, from string, payload []byte, body mesh.Body) ([]byte, mesh.Body) {
			return n.gateway.ExchangePeer(ctx, from, payload, body)
		},
	})
	defer n.mesh.Close()
	n.Hosts.Own, _, _ = net.SplitHostPort(n.advertised(n.GatewayListen))
	n.requests = requestlog.Open(filepath.Join(n.Dir, "requests"), n.clock.Now)
	n.gateway = gateway.New(n.Name, n.mesh, n.loop.requested, gateway.Options{
		Hosts: n.Hosts, Proxies: n.TrustedProxies, ClientHeader: n.ClientHeader, Memory: n.ClientMemoryMB << 20, Tracer: tracer,
		StreamMemory: n.StreamMemoryMB << 20, Passes: n.passes(), CookieSecrets: identity.CookieSecrets(n.Token, n.FormerToken),
		Members: gateway.Members{Locate: n.locate, Unreachable: n.mesh.Unreachable}, Requests: n.requests,
	})
	n.drainer = &drainer{
		name: n.Name, site: n.Site, delay: n.DrainDelay, log: n.Log,
		catalog: n.catalog, depot: n.depot, gateway: n.gateway, peers: n.peers, loop: n.loop, permits: permits,
	}
	n.loop.start(&dispatch.Node{
		Name: n.Name, Runtime: n.runtime, Room: dispatch.NewRoom(n.Room), Spares: n.StandbyLimit > 0 && !n.ReserveOnly,
		Acquire: n.depot.Acquire, Changed: n.loop.changed, Log: n.events.Add, Now: n.clock.Now, History: &n.starts,
	})
	n.transport.Handle(transport.Pages, n.depot.ServeConn)
	n.transport.Handle(mesh.Protocol, n.mesh.Accept)
	n.transport.Handle(speedtest.Protocol, speedtest.Serve)
	if n.Hooks.Started != nil {
		n.Hooks.Started(n.catalog, n.depot)
	}
	return n.serve(ctx)
}

// prepareGateway finds mistakes in the settings before the node has joined.
func (n *node) prepareGateway() (tracer *tracing.Tracer, err error) {
	if len(n.GatewayCerts) > 0 {
		if n.certificates, err = gateway.LoadCertificates(n.GatewayCerts, n.GatewayKeys, n.Log); err != nil {
			return nil, err
		}
	}
	return tracing.New(n.Tracing, n.Name, n.Site, n.Log)
}

func (n *node) join(ctx context.Context) (*catalog.Catalog, error) {
	metrics, err := n.metricsAddresses(ctx)
	if err != nil {
		return nil, err
	}
	self := catalog.Member{
		Name: n.Name, Site: n.Site, Room: n.Room, Temporary: n.Temporary, Machine: cores.ThisMachine().ID(), PeerAddr: n.advertised(n.transport.Addr()),
		GatewayURL: "http://" + n.advertised(n.GatewayListen), ControlURL: "https://" + n.advertised(n.ControlListen), Metrics: metrics,
	}
	if n.certificates != nil {
		self.GatewayURL = "https://" + n.advertised(n.GatewayListen)
	}
	if isLoopback(n.ControlListen) {
		self.ControlURL = "http://" + n.ControlListen
	}
	return catalog.Open(ctx, catalog.Config{
		Self: self, Dir: n.catalogDir(), PeersFile: filepath.Join(n.Dir, "peers.json"), Transport: n.transport,
		Voters: n.Voters, Join: n.Join, External: n.External, Recover: n.Recover, AcceptLoss: n.AcceptLoss, HasData: len(n.storedFiles()) > 0, Log: n.Log,
		AgreedTime: n.clock.Confirmed, AcceptLoneVoter: n.AcceptLoneVoter,
		JoinToken: n.Token, FormerToken: n.FormerToken, Replaced: n.setSnapshotsAside, SpoolFile: filepath.Join(n.Dir, "scales.json"),
	})
}

func (n *node) catalogDir() string { return filepath.Join(n.Dir, "catalog") }

func (n *node) openDepot() (*depot.Depot, error) {
	hooks := n.Hooks.Depot
	if hooks.AtStep == nil {
		hooks.AtStep = n.Hooks.PublishStep
	}
	keys := []snapshot.Key{identity.StorageKey(n.Token)}
	if n.FormerToken != "" {
		keys = append(keys, identity.StorageKey(n.FormerToken))
	}
	d, err := depot.Open(depot.Config{
		Keys: keys, DiskReserve: func() int64 { return catalog.DiskReserve(n.catalogDir(), filepath.Join(n.Dir, "snapshots")) },
		Node: n.Name, Dir: n.Dir, Slots: n.Slots, MemoryLimit: n.MemoryLimit, StandbyLimit: n.StandbyLimit, LazyLatency: n.LazyLatency,
		CacheLimit: n.CacheLimit, Dial: n.dialer(transport.Pages), Holders: n.possibleHolders,
		Shortcuts: func(id snapshot.ID, unpublished ...snapshot.Manifest) depot.Shortcuts {
			return publish.Shortcuts(n.catalog.View(), n.Name, id, unpublished)
		},
		IdleCores:   func() float64 { return *n.loop.idleCores.Load() },
		SharesCores: func() bool { return neighbours(n.catalog.View().Members, n.Name) > 0 },
		Changed:     n.loop.copiesChanged, Event: n.events.Add, Log: n.Log, Hooks: hooks,
	})
	if err != nil {
		return nil, err
	}
	if why := d.Stats().LazyUnsupported; why != nil {
		n.Log.Warn("this node cannot use userfaultfd, so it makes full forks only", "why", why)
	}
	return d, nil
}

func (n *node) dialer(protocol string) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, name string) (net.Conn, error) {
		member, ok := n.catalog.View().Member(name)
		if !ok {
			return nil, fmt.Errorf("%s is not a member of the cluster", name)
		}
		conn, err := n.transport.Dial(ctx, name, member.PeerAddr, protocol)
		if err != nil && member.TooOld {
			return nil, fmt.Errorf("its version of forktree is too old for this cluster, so upgrade it (%w)", err)
		}
		if pages, ok := conn.(*transport.Conn); ok && protocol == transport.Pages {
			n.transport.KeepQueuesShort(pages, member.Site == n.Site)
		}
		return conn, err
	}
}

func (n *node) sharesSite(name string) bool {
	member, listed := n.catalog.View().Member(name)
	return listed && member.Site == n.Site
}

func (n *node) locate(name string) (remote, listed bool) {
	member, listed := n.catalog.View().Member(name)
	return member.Site != n.Site, listed && !member.Fenced
}

func (n *node) otherMembers() (names []string) {
	for _, m := range n.catalog.View().Members {
		if m.Name != n.Name && !m.Fenced {
			names = append(names, m.Name)
		}
	}
	return names
}

// possibleHolders lists this site's nodes, then those with a stored copy, then
// the rest. Each node starts the rest at a different place.
func (n *node) possibleHolders(id snapshot.ID) []string {
	view := n.catalog.View()
	var stored, near, publishers, far []string
	for _, fn := range view.Owners(id) {
		for _, publication := range fn.History() {
			if publication.Snapshot == id {
				stored = publication.Stored
			}
		}
	}
	self := slices.IndexFunc(view.Members, func(m catalog.Member) bool { return m.Name == n.Name })
	for i := 1; i < len(view.Members); i++ {
		switch m := view.Members[(max(self, 0)+i)%len(view.Members)]; {
		case m.Site == n.Site:
			near = append(near, m.Name)
		case slices.Contains(stored, m.Name):
			publishers = append(publishers, m.Name)
		default:
			far = append(far, m.Name)
		}
	}
	return slices.Concat(near, publishers, far)
}

// advertised returns the address by which others reach one that is listened on.
func (n *node) advertised(listen string) string {
	host, port, _ := net.SplitHostPort(listen)
	if ip := net.ParseIP(host); host == "" || ip != nil && ip.IsUnspecified() {
		host, _ = os.Hostname()
	}
	return net.JoinHostPort(cmp.Or(n.Advertise, host), port)
}

func isLoopback(listen string) bool {
	host, _, _ := net.SplitHostPort(listen)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
