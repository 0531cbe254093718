// Package netns_test runs clusters with the link model off. Each node has a
// network namespace, each site a bridge, and the kernel makes the partitions and
// counts the bytes. It needs root or user namespaces, ip and nft.
package netns_test

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// A network is one flat subnet. Sites' bridges hang on a core bridge, each by
// one uplink. Clients have a port on every site's bridge, so that they use no
// uplink and no partition cuts them off.
type network struct {
	*trial.Trial
	t       *testing.T
	ip, nft string
	hosts   map[string]string // by node
}

func start(t *testing.T, sites []int, functions ...trial.Function) *network {
	return startWithArgs(t, nil, sites, functions...)
}

func startWithArgs(t *testing.T, args []string, sites []int, functions ...trial.Function) *network {
	n := &network{t: t, ip: testenv.Tool(t, "ip"), nft: testenv.Tool(t, "nft"), hosts: map[string]string{}}
	// ip keeps namespaces as mounts under /run, which must not be the machine's.
	if err := syscall.Mount("tmpfs", "/run", "tmpfs", 0, ""); err != nil {
		t.Fatal(err)
	}
	n.run(n.ip, "link add core up type bridge")
	for site, nodes := range sites {
		name := local.SiteName(site)
		n.run(n.ip, "link add %s up type bridge", name)
		n.run(n.ip, "link add %s-uplink up master %[1]s type veth peer name core-%[1]s", name)
		n.run(n.ip, "link set core-%s up master core", name)
		n.run(n.ip, "address add 10.201.%d.254/24 dev %s", site, name)
		for i := range nodes {
			node := local.NodeName(site, i)
			n.hosts[node] = fmt.Sprintf("10.201.%d.%d", site, i+1)
			n.run(n.ip, "netns add %s", node)
			n.run(n.ip, "link add %s up master %s type veth peer name eth0 netns %[1]s", node, name)
			n.run(n.ip, "-n %s address add %s/16 dev eth0", node, n.hosts[node])
			n.run(n.ip, "-n %s link set eth0 up", node)
			n.run(n.ip, "-n %s link set lo up", node)
		}
	}
	n.Trial = trial.Start(t, trial.Config{Functions: functions, Config: local.Config{Sites: sites, Args: args, Customize: func(spec *local.NodeSpec) {
		host := n.hosts[spec.Name]
		spec.Prefix = []string{n.ip, "netns", "exec", spec.Name}
		spec.GatewayAddr, spec.ControlAddr, spec.PeerAddr = host+":7700", host+":7701", host+":7702"
	}}})
	return n
}

func (n *network) run(program, format string, args ...any) []byte {
	n.t.Helper()
	cmd := exec.Command(program, strings.Fields(fmt.Sprintf(format, args...))...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		n.t.Fatalf("%v: %v\n%s", cmd, err, out)
	}
	return out
}

// bytesInto is what the kernel has passed down a site's uplink, headers included.
func (n *network) bytesInto(site string) int64 {
	var links []struct {
		Stats64 struct{ Rx struct{ Bytes int64 } }
	}
	if err := json.Unmarshal(n.run(n.ip, "-json -statistics link show %s-uplink", site), &links); err != nil || len(links) != 1 {
		n.t.Fatalf("read the counters of %s's uplink: %v", site, err)
	}
	return links[0].Stats64.Rx.Bytes
}

// drop has the kernel silently lose every packet from one group of nodes to
// another. heal fails the test if there was none.
func (n *network) drop(from, to []string) (heal func()) {
	var sources []string
	for _, node := range from {
		sources = append(sources, n.hosts[node])
	}
	over := n.Struck(check.Partition, slices.Concat(from, to)...)
	table := "from-" + strings.Join(from, "-")
	nft := func(node, format string, args ...any) []byte {
		return n.run(n.ip, "netns exec %s %s %s", node, n.nft, fmt.Sprintf(format, args...))
	}
	for _, node := range to {
		nft(node, "add table ip %s ; add chain ip %[1]s in { type filter hook input priority 0 ; } ; add rule ip %[1]s in ip saddr { %s } counter drop",
			table, strings.Join(sources, ", "))
	}
	return func() {
		dropped := false
		for _, node := range to {
			dropped = dropped || !strings.Contains(string(nft(node, "list table ip %s", table)), "packets 0 ")
			nft(node, "delete table ip %s", table)
		}
		if over(); !dropped {
			n.t.Errorf("no packet from %v to %v was dropped", from, to)
		}
	}
}

// cut drops both ways.
func (n *network) cut(a, b []string) (heal func()) {
	there, back := n.drop(a, b), n.drop(b, a)
	return func() { there(); back() }
}
