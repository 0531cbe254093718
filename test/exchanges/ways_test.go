package exchanges

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// The witnesses, by the names of their functions, and the doors that lead to them.
const (
	goFunction, http1Server, h2cServer = "go", "http1", "h2c"
	byGateway, byCall, byControlPort   = "the gateway", "a call", "a direct request"
)

var witnesses = []string{goFunction, http1Server, h2cServer}

// A court has the witnesses on one node, and a caller there and on another. Neither has room for more, so none can move.
type court struct {
	*ledger
	cluster        *local.Cluster
	serving, entry *local.Node
	ways           []way
}

// A way leads from a client to a witness.
type way struct {
	node          *local.Node
	door, witness string
	http2         bool
}

func (w way) String() string {
	return fmt.Sprintf("%s at %s to %s (HTTP/2: %v)", w.door, w.node.Name, w.witness, w.http2)
}

// takesUploads reports whether the witness may run before a request has ended.
func (w way) takesUploads() bool { return w.witness != goFunction && w.door != byControlPort }

func openCourt(t *testing.T) *court {
	pack, c := buildServer(t), &court{ledger: newLedger(t)}
	c.cluster = clustertest.Start(t, local.Config{Sites: []int{3}, Args: []string{"--reserve-mb=0"}, Customize: func(n *local.NodeSpec) {
		n.Args = slices.Concat(n.Args, []string{fmt.Sprint("--room=", map[string]int{"s0-n1": 4, "s0-n2": 1}[n.Name])})
	}})
	c.serving, c.entry = c.cluster.Nodes[1], c.cluster.Nodes[2]
	const limits = "min: 1, quota: 1, deadline: 2s, timeout: 10s, idle_timeout: 10s, grace: 0s, stream_grace: 0s"
	deployServer := func(name, role, protocol string, on *local.Node) {
		fn := c.manifest(t, name, asServer(role, protocol)+"ready: /, "+limits)
		if role == "caller" {
			fn.Calls, fn.IdleTimeout = witnesses, hangsAfter
		}
		clustertest.Deploy(t, c.cluster, fn, pack(fn), on.Name)
	}
	must(t, c.entry.Kill())
	fn := c.manifest(t, goFunction, limits)
	module, err := wasm.Build(t.Context(), witnessFolder, fn)
	must(t, err)
	clustertest.Deploy(t, c.cluster, fn, module, c.serving.Name)
	deployServer(http1Server, "witness", "http1", c.serving)
	deployServer(h2cServer, "witness", "h2c", c.serving)
	for _, node := range []*local.Node{c.serving, c.entry} {
		if !node.Running() {
			clustertest.Restart(t, node)
		}
		deployServer("caller-"+node.Name, "caller", "http1", node)
		for _, witness := range witnesses {
			c.ways = append(c.ways, way{node, byGateway, witness, false}, way{node, byGateway, witness, true},
				way{node, byCall, witness, false}, way{node, byCall, witness, true}, way{node, byControlPort, witness, false})
		}
		c.awaitServing(t)
	}
	return c
}

func (c *court) awaitServing(t *testing.T) {
	for _, w := range c.ways {
		clustertest.Eventually(t, func() error {
			x := c.newExchange(w, errand{})
			if x.run(t); x.failure != nil {
				return fmt.Errorf("%v: %w", w, x.failure)
			}
			return nil
		})
	}
}

// reach returns a witness's address, and a transport with no connection yet, which therefore repeats nothing.
func (c *court) reach(w way) (url string, _ *http.Transport) {
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: new(net.Dialer).DialContext}
	transport.Protocols.SetHTTP1(!w.http2)
	transport.Protocols.SetUnencryptedHTTP2(w.http2)
	switch w.door {
	case byControlPort:
		return w.node.ControlURL() + "/direct/" + w.witness + "/1/", transport
	case byCall:
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return w.dialAsCaller() }
		return "http://" + w.witness + ".forktree.internal/", transport
	}
	return w.node.GatewayURL() + "/function/" + w.witness + "/", transport
}

// dialAsCaller borrows a connection that an instance on the node has opened.
func (w way) dialAsCaller() (net.Conn, error) {
	conn, err := net.Dial("tcp", w.node.GatewayAddr)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(conn, "GET /function/caller-%s/?to=%s HTTP/1.1\r\nHost: court\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n", w.node.Name, w.witness)
	if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || response.StatusCode != http.StatusSwitchingProtocols {
		conn.Close()
		return nil, fmt.Errorf("%w: the caller answered %v, %v", errNoRoom, response, err)
	}
	return conn, nil
}
