package node

import (
	"log/slog"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/fence"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/telemetry/tracing"
)

// Config describes one node.
type Config struct {
	Name, Site string
	Dir        string // private to the node
	Temporary  bool   // see catalog.Member
	Token      string // the cluster's join token
	// FormerToken, if set, opens stored copies from before the join token was changed.
	FormerToken string

	// Addresses to listen on, as host:port.
	GatewayListen, PeerListen, ControlListen string
	// Advertise is the host by which others reach this node. By default it is
	// the one listened on, or the machine's name if that is a wildcard.
	Advertise string
	Network   transport.Network // between nodes; default TCP

	GatewayCerts, GatewayKeys []string // files, in pairs; with none the gateway speaks plain HTTP
	Hosts                     gateway.Hosts
	TrustedProxies            gateway.Proxies
	ClientHeader              string // see gateway.Options
	StreamMemoryMB            int64  // 0 is the default
	ClientMemoryMB            int64  // 0 is the default
	MetricsListen             string // optional; the control port has the metrics too, behind its token
	WeightListen              string // optional, for HAProxy's agent check
	Tracing                   tracing.Config
	// A node that is told to stop drains for DrainTimeout at most. If a load
	// balancer checks it, it keeps its gateway open for DrainDelay at least.
	DrainDelay, DrainTimeout time.Duration

	// FenceCommands are run on a node that has been silent for FenceAfter, if demand needs its rights.
	FenceCommands fence.Commands
	FenceAfter    time.Duration

	// Where the catalog lives; see catalog.Config.
	Join            []string
	Voters          map[string]string
	External        catalog.External
	Recover         bool
	AcceptLoss      string
	AcceptLoneVoter bool

	Room int // instances, of all functions together

	Slots       int           // lazy links
	MemoryLimit int64         // bytes, for images and instances' private memory; 0 is none
	LazyLatency time.Duration // added to each lazy fetch
	Waiting     int           // blank processes kept ready to become instances

	StandbyLimit int64 // bytes of images that nothing runs, and of memory kept touched for one
	// ReserveOnly spends StandbyLimit on touched memory alone. No image is copied ahead
	// of demand, and one that demand has brought stays until its memory is needed.
	ReserveOnly bool
	CacheLimit  int64 // bytes of images cached on the disk, beside the stored copies

	Log   *slog.Logger
	Hooks Hooks
}

// Hooks let the lab swap policies and inject faults. No flag or request can set
// them, so a production node has none.
type Hooks struct {
	Policy      plan.Policy
	Depot       depot.Hooks
	HeatStale   func() bool // reports of free resources are dropped while it is true
	PublishStep func(label string)
	WrapRuntime func(runtime.Runtime) runtime.Runtime
	WrapGateway func(gateway.Handler) gateway.Handler
	WrapRights  func([]quota.Parcel) []quota.Parcel
	// Started is called once the node has caught up, before it serves.
	Started func(*catalog.Catalog, *depot.Depot)
}
