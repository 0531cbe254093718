package local

import (
	"errors"
	"fmt"
	"slices"

	"github.com/forktree/forktree/internal/peer/linkmodel"
)

// Config describes a cluster to start. Only Home and Sites are required.
type Config struct {
	// Home is the folder under which everything is kept, as in FORKTREE_HOME.
	Home string
	// Sites holds the number of nodes in each site.
	Sites []int
	// Links gives the modelled links' rates and round trips; Up fills in its
	// nodes. Nil turns the model off.
	Links *linkmodel.Spec

	// Binary is the forktree program. The default is the running one.
	Binary string
	// Args are further flags for every node, such as --room=8.
	Args []string
	// Customize, if set, may change anything but the name and site of a node
	// before it first starts.
	Customize func(*NodeSpec)

	// Detach lets the nodes outlive this process. Without it the kernel kills
	// them when this process dies, however that happens.
	Detach bool
	// OwnSessions gives each node a session, as Detach and systemd do. Where the kernel shares processors between
	// sessions, all nodes together would otherwise weigh as much as one server. It is off so that the nodes cannot starve
	// the process that started them; turn it on to measure. journal/decisions/cores.md has the figures.
	OwnSessions bool
}

// A NodeSpec says how one node is started, the first time and every time after.
type NodeSpec struct {
	Name string `json:"name"`
	Site string `json:"site"`
	// Voter nodes embed etcd.
	Voter bool `json:"voter"`

	PeerAddr    string `json:"peer_addr"`
	GatewayAddr string `json:"gateway_addr"`
	ControlAddr string `json:"control_addr"`

	// The command line is Prefix, Binary, Subcommand, the node's flags, Args.
	// A prefix, such as `ip netns exec NAME`, must exec the rest and not fork.
	Prefix     []string `json:"prefix,omitempty"`
	Binary     string   `json:"binary"`
	Subcommand []string `json:"subcommand"`
	Args       []string `json:"args,omitempty"`
	// Env is added to this process's environment.
	Env []string `json:"env,omitempty"`
}

// SiteName names the site at an index of Config.Sites.
func SiteName(site int) string { return fmt.Sprintf("s%d", site) }

// NodeName names a site's node. Both count from zero.
func NodeName(site, node int) string { return fmt.Sprintf("s%d-n%d", site, node) }

func (c Config) validate() error {
	if c.Home == "" {
		return errors.New("a local cluster needs a home folder")
	}
	if len(c.Sites) == 0 || slices.Min(c.Sites) < 1 {
		return errors.New("a cluster needs at least one site, and a site at least one node")
	}
	return nil
}

func (c Config) nodeCount() (count int) {
	for _, nodes := range c.Sites {
		count += nodes
	}
	return count
}

// voters picks the nodes that embed etcd: three, or one in a smaller cluster,
// in as many sites as possible.
func voters(sites []int) map[string]bool {
	wanted := 3
	if (Config{Sites: sites}).nodeCount() < wanted {
		wanted = 1
	}
	chosen := map[string]bool{}
	for node := 0; len(chosen) < wanted; node++ {
		for site, nodes := range sites {
			if node < nodes && len(chosen) < wanted {
				chosen[NodeName(site, node)] = true
			}
		}
	}
	return chosen
}

// nodeSpecs lays the nodes out, with three of ports for each.
func (c Config) nodeSpecs(ports []int) []NodeSpec {
	isVoter := voters(c.Sites)
	nextAddr := func() string {
		port := ports[0]
		ports = ports[1:]
		return loopback(port)
	}
	var specs []NodeSpec
	for site, nodes := range c.Sites {
		for node := range nodes {
			name := NodeName(site, node)
			spec := NodeSpec{
				Name: name, Site: SiteName(site), Voter: isVoter[name],
				GatewayAddr: nextAddr(), ControlAddr: nextAddr(), PeerAddr: nextAddr(),
				Binary: c.Binary, Subcommand: []string{"node"}, Args: slices.Clone(c.Args),
			}
			if c.Customize != nil {
				c.Customize(&spec)
			}
			specs = append(specs, spec)
		}
	}
	return specs
}
