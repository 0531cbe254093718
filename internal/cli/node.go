package cli

import (
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/node"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/plan/standby"
	"github.com/forktree/forktree/internal/runtime/output"
	"github.com/forktree/forktree/internal/sys/ram"
)

// maxCacheMB keeps sums of bytes from overflowing.
const maxCacheMB = 1 << 30

// nodeLimits are the settings that `up` passes on to its nodes.
type nodeLimits struct {
	room, slots, waiting int
	memoryMB, standbyMB  int64
	reserveMB            int64 // negative unless it is given
	cacheMB              int64
	cacheFlag            *pflag.Flag
	lazyLatency          time.Duration
	logLevel             slog.Level
}

func limitFlags(l *nodeLimits) *pflag.FlagSet {
	flags := pflag.NewFlagSet("limits", pflag.ContinueOnError)
	flags.SortFlags = false
	flags.IntVar(&l.room, "room", 8, "most instances on a node, of all functions together")
	flags.IntVar(&l.slots, "slots", depot.DefaultSlots, "most lazy links that a node has at once")
	flags.IntVar(&l.waiting, "waiting", 4, "blank processes that a node keeps ready to become instances")
	// A limit ends one instance before the machine runs short: under 512 MB, a request that had taken 1.9 GB gets 502. Unless a cgroup
	// has one it is off, because only the operator knows what the machine can spare. Set it in production. See journal/decisions/bounds.md.
	flags.Int64Var(&l.memoryMB, "memory-limit-mb", defaultMemoryMB(),
		"most memory for a node's images and instances, and 0 for no limit; unless given, three quarters of any limit that its cgroup has")
	flags.Int64Var(&l.standbyMB, "standby-mb", standby.DefaultMB, "most memory to keep filled with the images of functions that the node is not running")
	flags.Int64Var(&l.cacheMB, "disk-cache-mb", standby.DefaultCacheMB,
		"most disk space for images cached beside the stored copies; unless given, there is none with --standby-mb 0")
	l.cacheFlag = flags.Lookup("disk-cache-mb")
	// A reserve spares the copies made ahead of demand; what that saves was not measured. It is off because a spike must
	// then copy first: on 32 machines a burst lost 22 to 26% with the image evicted, and nothing with standby. Use it where
	// idle nodes must not fetch images, or to measure that case. See journal/decisions/standby.md and journal/decisions/touched-memory.md.
	flags.Int64Var(&l.reserveMB, "reserve-mb", -1, "in place of --standby-mb: copy no image ahead of demand, and keep this much memory touched for the next; 0 keeps none")
	flags.Lookup("reserve-mb").DefValue = "0" // so that the help shows no default
	// This stands in for a slower fabric. It is off because it only delays lazy clones, and has no gain to measure. Use it
	// in experiments. It has no journal page; journal/decisions/fork-mode.md has what a lazy link is worth.
	flags.DurationVar(&l.lazyLatency, "lazy-latency", 0, "modelled latency to add to each fetch on a lazy link")
	flags.TextVar(&l.logLevel, "log-level", slog.LevelInfo, "the least `level` that a node logs: debug, info, warn or error")
	return flags
}

// defaultMemoryMB leaves a quarter for the node itself: its clients, its voter and a deploy.
func defaultMemoryMB() int64 {
	if limit, limited := ram.GroupLimit(); limited {
		return limit / 4 * 3 >> 20
	}
	return 0
}

// changedFlags spells out again the flags that the command line set.
func changedFlags(flags *pflag.FlagSet) (args []string) {
	flags.VisitAll(func(f *pflag.Flag) {
		if f.Changed {
			args = append(args, "--"+f.Name+"="+f.Value.String())
		}
	})
	return args
}

func (l nodeLimits) validate() error {
	switch {
	case l.room < 0 || l.waiting < 0 || l.memoryMB < 0 || l.standbyMB < 0 || l.reserveMB < -1 || l.lazyLatency < 0:
		return usagef("--room, --waiting, --memory-limit-mb, --standby-mb, --reserve-mb and --lazy-latency cannot be negative")
	case l.cacheMB < 0 || l.cacheMB > maxCacheMB:
		return usagef("--disk-cache-mb must be from 0 to %d", maxCacheMB)
	case l.cacheMB > 0 && l.cacheFlag.Changed && l.reserveMB >= 0:
		return usagef("--reserve-mb copies no image ahead of demand, so it cannot go with --disk-cache-mb")
	case l.slots < 1:
		return usagef("--slots must be at least 1")
	}
	return nil
}

func (l nodeLimits) apply(config *node.Config) {
	config.Room, config.Slots, config.Waiting = l.room, l.slots, l.waiting
	config.MemoryLimit, config.LazyLatency = l.memoryMB<<20, l.lazyLatency
	config.StandbyLimit = l.standbyMB << 20
	if config.ReserveOnly = l.reserveMB >= 0; config.ReserveOnly {
		config.StandbyLimit = l.reserveMB << 20
	}
	if !config.ReserveOnly && (l.standbyMB > 0 || l.cacheFlag.Changed) {
		config.CacheLimit = l.cacheMB << 20
	}
	config.Log = slog.New(slog.NewTextHandler(nodeLog, &slog.HandlerOptions{Level: l.logLevel}))
}

// logPatience is how long a node that stops waits for its last lines to be read.
const logPatience = 5 * time.Second

var nodeLog = output.NewSpool(os.Stderr, func(lines int) {
	slog.Warn("lines were dropped from this log while it was not being read", "lines", lines)
})

// nodeOptions holds what the flags of `node` set.
type nodeOptions struct {
	config               node.Config
	limits               nodeLimits
	tokenFile, linkModel string
	formerTokenFile      string
	logFormat            string
	temporaryFlag        *pflag.Flag
}

// NodeCommand returns the command that runs one node. adjust, if not nil, may
// change the configuration that the flags describe; only the lab does.
func NodeCommand(adjust func(*node.Config) error) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node",
		Long: `Run one node in front, until it is interrupted. It is a gateway, a host for
instances and a source of pages. When interrupted it drains first; a second
interrupt ends it at once.

All nodes of a cluster share one join token, from --token-file or ` + joinTokenEnv + `.
The cluster's catalog lives in etcd. Either one or three nodes embed it (give each
the same --voter flags, and the others --join), or it is external (--etcd). With
none of these flags the node starts a cluster of its own, which others on its
machine can join. To go from one voter to three, restart two other nodes and then
the voter with the same three --voter flags, and then the rest.`,
		Example: `  # On each of edge1, edge2 and edge3:
  forktree node --site paris --token-file join-token \
      --voter edge1=edge1:7702 --voter edge2=edge2:7702 --voter edge3=edge3:7702

  # On every other machine:
  forktree node --site oslo --token-file join-token --join edge1:7702,edge2:7702`,
		Args: cobra.NoArgs,
	}
	var o nodeOptions
	o.register(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		// A write to a log whose reader has ended then fails, where it would end the process.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
		defer nodeLog.Flush(logPatience)
		config, err := o.resolve()
		if err == nil && adjust != nil {
			err = adjust(&config)
		}
		if err != nil {
			return err
		}
		if err := node.Run(cmd.Context(), config); cmd.Context().Err() == nil {
			return err
		}
		return nil // being told to stop is how a node ends well
	}
	return cmd
}

func (o *nodeOptions) register(flags *pflag.FlagSet) {
	c := &o.config
	flags.SortFlags = false
	flags.StringVar(&c.Name, "name", "", "the node's name, unique in its cluster (default: the host's name)")
	flags.StringVar(&c.Site, "site", "default", "the site that it stands in")
	flags.StringVar(&c.Dir, "data", "", "its private folder (default: "+homeEnv+"/nodes/NAME)")
	// With this a machine can go at any time, and leaves no member or stored copy to miss. It is off where the folder lasts, since a deploy
	// needs two lasting nodes. Turn it on for machines that an autoscaler takes away. See journal/decisions/kubernetes.md.
	flags.BoolVar(&c.Temporary, "temporary", false,
		"hold no stored copy, and leave the cluster for good on stopping (default: if the folder is a Kubernetes emptyDir, unless the node votes)")
	o.temporaryFlag = flags.Lookup("temporary")
	flags.StringVar(&o.tokenFile, "token-file", "", "file that holds the join token")
	// This keeps stored snapshots readable under a new join token; it has no gain to measure. It is off because an old token
	// should open nothing. Give it only while the token is being changed. See journal/decisions/server-secrets.md.
	flags.StringVar(&o.formerTokenFile, "former-token-file", "", "file that holds the join token before this one, for the snapshots that were stored under it")

	flags.StringVar(&c.GatewayListen, "gateway-listen", ":7700", "address for functions' requests")
	flags.StringVar(&c.ControlListen, "control-listen", ":7701", "address for the control API and the dashboard: HTTPS, and on loopback HTTP too")
	flags.StringVar(&c.PeerListen, "peer-listen", ":7702", "address for other nodes")
	flags.StringVar(&c.Advertise, "advertise", "", "host by which others reach this node (default: the one listened on, or the host's name)")

	flags.StringSliceVar(&c.Join, "join", nil, "peer addresses of nodes already in the cluster")
	flags.StringToStringVar(&c.Voters, "voter", nil, "a node that embeds etcd, as `NAME=HOST:PORT` (once or three times)")
	flags.StringSliceVar(&c.External.Endpoints, "etcd", nil, "endpoints of an external etcd")
	flags.StringVar(&c.External.CAFile, "etcd-ca", "", "file of authorities that vouch for the external etcd")
	flags.StringVar(&c.External.CertFile, "etcd-cert", "", "client certificate for the external etcd")
	flags.StringVar(&c.External.KeyFile, "etcd-key", "", "its key")
	// This lets a cluster of several machines do with one voter; it has no gain to measure. It is off because such a voter,
	// put back on an old disk, can serve withdrawn releases. Use it for trials. See journal/bugs/bug-j101-lone-voter-wholly-old.md.
	flags.BoolVar(&c.AcceptLoneVoter, "accept-lone-voter", false,
		"join a cluster whose only voter is on another machine, although an old copy of that one's disk could undo confirmed commands")
	// This brings etcd back when its voters cannot recover by themselves; the time saved was not measured. It is off because
	// it may lose confirmed writes. Use it once a voter or two disks are gone for good, and the missing voters are known to
	// be stopped. See journal/decisions/etcd-recovery.md.
	flags.BoolVar(&c.Recover, "recover-catalog", false, "for one start, revive etcd without the voters that are lost; confirmed writes may be lost too")
	// This lets nodes follow a catalog that has lost commands; it has no gain to measure. It is off because nodes that took
	// an empty catalog once deleted every snapshot. Use it after restoring etcd, or starting it afresh, on purpose. See
	// journal/bugs/bug-c12-another-catalog.md.
	flags.StringVar(&c.AcceptLoss, "accept-catalog-loss", "", "have all nodes follow a catalog that is empty or older than they knew it; takes the `EPOCH` that a node's refusal names")

	flags.AddFlagSet(productionFlags(c, &o.logFormat))
	flags.AddFlagSet(limitFlags(&o.limits))
	flags.Int("neighbours", 0, "")
	_ = flags.MarkDeprecated("neighbours", "nodes now measure how fast they copy") // fails only for an unknown name
	// The model gives nodes on one machine the delays and shared links of a network. It is off because it only slows a real
	// one. `up` turns it on. journal/decisions/link-model.md has its cost.
	flags.StringVar(&o.linkModel, "link-model", "", "file of modelled links that the nodes on one machine share, as \"up\" makes")
}

func (o *nodeOptions) resolve() (config node.Config, err error) {
	config = o.config
	if err := o.limits.validate(); err != nil {
		return config, err
	}
	o.limits.apply(&config)
	if err := resolveProduction(&config, o.logFormat, o.limits.logLevel); err != nil {
		return config, err
	}
	if len(config.External.Endpoints) > 0 && len(config.Voters)+len(config.Join) > 0 {
		return config, usagef("--etcd takes the place of --voter and --join; give one kind only")
	}
	if config.Name == "" {
		config.Name, _ = os.Hostname()
	}
	if err := identity.CheckName(config.Name); err != nil {
		return config, usagef("%w; give the node a --name", err)
	}
	if config.Site == "" { // to the planners, no name means no site at all
		return config, usagef("--site cannot be empty; name the site that the node stands in")
	}
	if config.Token, err = joinToken(o.tokenFile); err != nil {
		return config, err
	}
	if o.formerTokenFile != "" {
		if config.FormerToken, err = joinToken(o.formerTokenFile); err != nil {
			return config, err
		}
	}
	if config.Dir == "" {
		dir, err := home()
		if err != nil {
			return config, err
		}
		config.Dir = filepath.Join(dir, "nodes", config.Name)
	}
	_, votes := config.Voters[config.Name]
	votes = votes || len(config.Voters)+len(config.Join)+len(config.External.Endpoints) == 0
	if !o.temporaryFlag.Changed {
		config.Temporary = !votes && inEmptyDir(config.Dir)
	} else if config.Temporary && votes {
		return config, usagef("a voter cannot be --temporary; give the node --join or --etcd")
	}
	if o.linkModel != "" {
		model, err := linkmodel.Open(o.linkModel)
		if err != nil {
			return config, fmt.Errorf("--link-model: %w", err)
		}
		config.Network = model.Network(config.Name)
	}
	config.Log = config.Log.With("node", config.Name)
	slog.SetDefault(config.Log)
	if o.tokenFile != "" && isInside(o.tokenFile, config.Dir) {
		config.Log.Warn("the join token is in the data folder, so whoever has a copy of that can read snapshots and secrets; keep it elsewhere")
	}
	return config, nil
}

func isInside(file, folder string) bool {
	file, _ = filepath.Abs(file) // without a working directory, neither has been found
	folder, _ = filepath.Abs(folder)
	way, err := filepath.Rel(folder, file)
	return err == nil && filepath.IsLocal(way)
}
