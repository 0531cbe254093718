// Package fleet runs a scenario on many machines. The operator starts the same
// command on each; nothing here starts anything on another machine.
//
// For each of its nodes, a machine runs that node, its share of the load and the promise checker,
// inflicts on its own node the faults that the scenario aims at it, and writes
// a small Summary. One machine also conducts: it deploys and scales through the
// ordinary control API. Merge turns all summaries into the usual report.
package fleet

import (
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/forktree/forktree/internal/lab/scenario"
)

// Ports, from a layout's first.
const (
	gatewayPort = iota
	controlPort
	peerPort
	probePort    // during a run, one machine serves the time here
	providerPort // on loopback only
	powerPort

	// portsEach is how far apart the first ports of a machine's nodes lie.
	portsEach = 8
	// mostOnAMachine keeps their ports in range.
	mostOnAMachine = 256
)

// A Layout says which machine is which of a scenario's nodes.
type Layout struct {
	Nodes []scenario.Node
	Hosts []string // by node: HOST, or HOST+K for the Kth of several nodes on that machine
	Port  int      // the first that a machine uses, the same on all
}

// ReadLayout takes a file with one host for each node, site after site.
func ReadLayout(s *scenario.Scenario, path string, port int) (Layout, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Layout{}, fmt.Errorf("read the hosts: %w", err)
	}
	l := Layout{Nodes: s.Fleet.Nodes(), Hosts: strings.Fields(string(text)), Port: port}
	if len(l.Hosts) != len(l.Nodes) {
		return Layout{}, fmt.Errorf("%s lists %d hosts, but %s has %d nodes", path, len(l.Hosts), s.Name, len(l.Nodes))
	}
	taken := map[string]bool{}
	for node, line := range l.Hosts {
		_, text, shares := strings.Cut(line, "+")
		if k, err := strconv.Atoi(text); shares && (err != nil || k < 0 || k >= mostOnAMachine) {
			return Layout{}, fmt.Errorf("%s has %q; after the + must come a number from 0 to %d", path, line, mostOnAMachine-1)
		}
		addr := l.addr(node, gatewayPort)
		if taken[addr] {
			return Layout{}, fmt.Errorf("%s gives two nodes the place %s; write HOST+0, HOST+1 and so on for nodes that share a machine", path, line)
		}
		taken[addr] = true
	}
	return l, nil
}

// Index returns a host's node, or -1.
func (l Layout) Index(host string) int { return slices.Index(l.Hosts, host) }

// NodesOn lists the nodes of a machine.
func (l Layout) NodesOn(machine string) (nodes []int) {
	for node := range l.Hosts {
		if l.machine(node) == machine {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (l Layout) machine(node int) string {
	name, _, _ := strings.Cut(l.Hosts[node], "+")
	return name
}

// firstOnMachine is true of the node that does what a machine needs only once.
func (l Layout) firstOnMachine(node int) bool { return l.NodesOn(l.machine(node))[0] == node }

func (l Layout) port(node, port int) string {
	_, text, _ := strings.Cut(l.Hosts[node], "+")
	k, _ := strconv.Atoi(text) // 0 if there is none
	return strconv.Itoa(l.Port + k*portsEach + port)
}

func (l Layout) addr(node, port int) string {
	return net.JoinHostPort(l.machine(node), l.port(node, port))
}

// onLoopback is true in a rehearsal, where each node has an address of 127/8.
func (l Layout) onLoopback(node int) bool { return net.ParseIP(l.machine(node)).IsLoopback() }

func (l Layout) listen(node, port int) string {
	if l.onLoopback(node) {
		return l.addr(node, port)
	}
	return ":" + l.port(node, port)
}

// loopback is how a machine reaches one of its own ports without the network.
func (l Layout) loopback(node, port int) string {
	if l.onLoopback(node) {
		return l.addr(node, port)
	}
	return "127.0.0.1" + l.listen(node, port)
}

func (l Layout) controlURL(node int) string {
	if l.onLoopback(node) {
		return "http://" + l.addr(node, controlPort)
	}
	return "https://" + l.addr(node, controlPort)
}

// gateways are all nodes', since buyers go to another site when their own is lost.
func (l Layout) gateways() map[string]string {
	urls := map[string]string{}
	for i, n := range l.Nodes {
		urls[n.Name] = "http://" + l.addr(i, gatewayPort)
	}
	return urls
}

// site lists the nodes that share a site with one, itself included.
func (l Layout) site(node int) (nodes []int) {
	for i, n := range l.Nodes {
		if n.Site == l.Nodes[node].Site {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

func (l Layout) voters() []int { return scenario.FleetVoters(l.Nodes) }
