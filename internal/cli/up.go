package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/sys/poll"
)

type upOptions struct {
	sites, nodesPerSite int
	detach              bool

	modelLinks             bool
	siteMbit, nodeMbit     float64
	minSiteRTT, maxSiteRTT time.Duration
	nodeRTT                time.Duration
}

func upCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Start a cluster on this machine",
		Long: `Start a cluster on this machine. Every node is a process with its own ports,
folder and log under FORKTREE_HOME, and all traffic between nodes crosses
modelled links.

Without --detach the command stays in front, and Ctrl-C deletes the cluster.
If the cluster exists but some nodes are dead, they are restarted with their data.`,
		Example: `  forktree up --sites 2 --nodes-per-site 2 --detach
  forktree up --sites 4 --nodes-per-site 4 --site-link-mbit 1000`,
		Args: cobra.NoArgs,
	}
	var o upOptions
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&o.sites, "sites", 2, "number of sites")
	flags.IntVar(&o.nodesPerSite, "nodes-per-site", 2, "nodes in each site")
	// Detaching frees the terminal, for scripts. It is off because the nodes then run until `down`. It has no measurement or
	// journal page.
	flags.BoolVar(&o.detach, "detach", false, "return once the cluster is ready, and leave it running")
	asJSON := jsonFlag(cmd)
	var limitValues nodeLimits
	limits := limitFlags(&limitValues)
	flags.AddFlagSet(limits)
	flags.BoolVar(&o.modelLinks, "model-links", true, "limit and delay the traffic between nodes")
	flags.Float64Var(&o.siteMbit, "site-link-mbit", 10_000, "each site's link, each way, shared by its nodes")
	flags.Float64Var(&o.nodeMbit, "node-link-mbit", 10_000, "each node's link, each way")
	flags.DurationVar(&o.minSiteRTT, "min-site-rtt", 10*time.Millisecond, "shortest round trip between two sites")
	flags.DurationVar(&o.maxSiteRTT, "max-site-rtt", 60*time.Millisecond, "longest round trip between two sites")
	flags.DurationVar(&o.nodeRTT, "node-rtt", 200*time.Microsecond, "round trip inside a site")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := o.config()
		if err = cmp.Or(err, limitValues.validate()); err != nil {
			return err
		}
		config.Args = changedFlags(limits)
		cluster, err := local.Up(cmd.Context(), config)
		if err != nil {
			return err
		}
		dashboard, err := cluster.Client().DashboardLink(cmd.Context())
		switch {
		case err != nil:
			err = fmt.Errorf("the cluster has started, but gave no link to its dashboard: %w", err)
		case *asJSON:
			err = printJSON(cmd.OutOrStdout(), describeCluster(cluster, dashboard))
		default:
			printCluster(cmd.OutOrStdout(), cluster, dashboard)
		}
		if o.detach {
			return err
		}
		cmd.PrintErrln("Press Ctrl-C to stop the cluster and delete its data.")
		watchCluster(cmd.Context(), cmd.ErrOrStderr(), cluster)
		return errors.Join(err, cluster.Down())
	}
	return cmd
}

func (o upOptions) config() (local.Config, error) {
	const maxNodes = 1000
	switch {
	case o.sites < 1 || o.nodesPerSite < 1 || o.sites > maxNodes/o.nodesPerSite:
		return local.Config{}, usagef("--sites and --nodes-per-site must be at least 1, and make at most %d nodes", maxNodes)
	case o.siteMbit <= 0 || o.nodeMbit <= 0:
		return local.Config{}, usagef("a link's rate must be above 0; --model-links=false lifts all limits")
	case o.nodeRTT < 0 || o.minSiteRTT < 0 || o.minSiteRTT > o.maxSiteRTT:
		return local.Config{}, usagef("a round trip cannot be negative, nor --min-site-rtt above --max-site-rtt")
	}
	dir, err := home()
	config := local.Config{Home: dir, Sites: slices.Repeat([]int{o.nodesPerSite}, o.sites), Detach: o.detach}
	if o.modelLinks {
		config.Links = &linkmodel.Spec{SiteMbit: o.siteMbit, NodeMbit: o.nodeMbit, NodeRTT: o.nodeRTT, SiteRTT: o.siteRTT}
	}
	return config, err
}

// siteRTT scatters the pairs of sites over the range, the same way every time.
func (o upOptions) siteRTT(a, b string) time.Duration {
	share := float64(crc32.ChecksumIEEE([]byte(min(a, b)+" "+max(a, b)))) / (1 << 32)
	return o.minSiteRTT + time.Duration(share*float64(o.maxSiteRTT-o.minSiteRTT))
}

func describeCluster(cluster *local.Cluster, dashboard string) any {
	type node struct {
		Name    string `json:"name"`
		Site    string `json:"site"`
		PID     int    `json:"pid"`
		Gateway string `json:"gateway"`
		Control string `json:"control"`
		Data    string `json:"data"`
		Log     string `json:"log"`
	}
	var nodes []node
	for _, n := range cluster.Nodes {
		nodes = append(nodes, node{n.Name, n.Site, n.PID(), n.GatewayURL(), n.ControlURL(), n.Dir(), n.LogPath()})
	}
	return struct {
		Gateways  []string `json:"gateways"`
		Dashboard string   `json:"dashboard"`
		Nodes     []node   `json:"nodes"`
	}{cluster.Gateways(), dashboard, nodes}
}

func printCluster(w io.Writer, cluster *local.Cluster, dashboard string) {
	table := newTable(w)
	fmt.Fprintln(table, "NODE\tGATEWAY\tPID\tLOG")
	for _, n := range cluster.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", n.Name, n.GatewayURL(), n.PID(), n.LogPath())
	}
	table.Flush()
	fmt.Fprintf(w, "\nDashboard: %s\n  That link works once; `forktree dashboard` prints another.\nNext: %s\n", dashboard, firstDeploy())
}

// watchCluster reports nodes that die, until ctx ends or the cluster is deleted.
func watchCluster(ctx context.Context, w io.Writer, cluster *local.Cluster) {
	reported := map[string]bool{}
	for poll.Sleep(ctx, 500*time.Millisecond) {
		// Opening it afresh shows what other commands have done to it.
		now, err := local.Open(cluster.Home())
		if err != nil || now.JoinToken() != cluster.JoinToken() {
			return
		}
		cluster.Nodes = now.Nodes
		for _, node := range cluster.Nodes {
			dead := !node.Running()
			if dead && !reported[node.Name] {
				fmt.Fprintf(w, "%s has exited; see %s\n", node.Name, node.LogPath())
			}
			reported[node.Name] = dead
		}
	}
}

func downCommand() *cobra.Command {
	var asJSON *bool
	cmd := &cobra.Command{
		Use:     "down",
		Short:   "Stop the local cluster and delete its data",
		Example: "  forktree down",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := home()
			if err != nil {
				return err
			}
			cluster, err := local.Open(dir)
			if errors.Is(err, local.ErrNoCluster) {
				return printResult(cmd, *asJSON, map[string]int{"stopped": 0}, "No cluster is up in %s.", dir)
			} else if err != nil {
				return err
			}
			if err := cluster.Down(); err != nil {
				return err
			}
			nodes := len(cluster.Nodes)
			return printResult(cmd, *asJSON, map[string]int{"stopped": nodes}, "Stopped %s and deleted the cluster's data.", count(nodes, "node"))
		},
	}
	asJSON = jsonFlag(cmd)
	return cmd
}
