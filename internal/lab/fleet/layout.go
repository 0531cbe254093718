// Package fleet runs a scenario on many machines. The operator starts the same
// command on each; nothing here starts or stops anything on another machine.
//
// A machine runs its own node, its share of the load and the promise checker,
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
)

// A Layout says which machine is which of a scenario's nodes.
type Layout struct {
	Nodes []scenario.Node
	Hosts []string // by node
	Port  int      // the first of five, the same on every machine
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
	return l, nil
}

// Index returns a host's node, or -1.
func (l Layout) Index(host string) int { return slices.Index(l.Hosts, host) }

func (l Layout) addr(node, port int) string {
	return net.JoinHostPort(l.Hosts[node], strconv.Itoa(l.Port+port))
}

// onLoopback is true in a rehearsal, where each node has an address of 127/8.
func (l Layout) onLoopback(node int) bool { return net.ParseIP(l.Hosts[node]).IsLoopback() }

func (l Layout) listen(node, port int) string {
	if l.onLoopback(node) {
		return l.addr(node, port)
	}
	return ":" + strconv.Itoa(l.Port+port)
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
