package faults_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// A firstFlight keeps what a TLS client sends before it hears anything.
type firstFlight struct {
	net.Conn
	sent strings.Builder
}

func (f *firstFlight) Write(p []byte) (int, error) { return f.sent.Write(p) }
func (f *firstFlight) Read([]byte) (int, error)    { return 0, io.EOF }

func TestStrangersAtThePrivatePortsCostANodeLittleMemoryAndNoOperator(t *testing.T) {
	const mostMB = 600
	ports, claim, err := local.ClaimPorts(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(claim.Release)
	metrics := fmt.Sprint("127.0.0.1:", ports[0])
	node := clustertest.Start(t, local.Config{Sites: []int{1}, Args: []string{"--metrics-listen=" + metrics}}).Nodes[0]

	var hello firstFlight
	tls.Client(&hello, &tls.Config{ServerName: "node", NextProtos: slices.Repeat([]string{"x"}, 30_000)}).Handshake()
	fields := func(count int) string {
		var header strings.Builder
		header.WriteString("POST / HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\n")
		for i := range count {
			fmt.Fprintf(&header, "%x:\n", i)
		}
		return header.String()
	}
	before := memoryMB(t, node)
	for _, attack := range []struct {
		what, addr, raw string
		connections     int
	}{
		{"endless headers at the control port", node.ControlAddr, fields(140_000), 60},
		{"long headers at the control port", node.ControlAddr, fields(5000), 1500},
		{"long headers at the metrics port", metrics, fields(5000), 1500},
		{"long hellos at the control port", node.ControlAddr, hello.sent.String(), 1000},
		{"long hellos at the peer port", node.PeerAddr, hello.sent.String(), 1000},
	} {
		hangUp := stall(t, attack.addr, attack.raw, attack.connections)
		if _, err := node.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{}); err != nil {
			t.Errorf("beside %s: %v", attack.what, err)
		}
		if response, _ := clustertest.Get(t, "http://"+metrics+"/metrics"); response.StatusCode != http.StatusOK {
			t.Errorf("beside %s a scrape got %s", attack.what, response.Status)
		}
		grown := 0
		for range 20 {
			time.Sleep(50 * time.Millisecond)
			grown = max(grown, memoryMB(t, node)-before)
		}
		if t.Logf("%s: %d MB", attack.what, grown); grown > mostMB {
			t.Fatalf("%s made the node grow by %d MB", attack.what, grown)
		}
		hangUp()
	}

	conn, err := net.Dial("tcp", node.ControlAddr)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(time.Minute))
	io.WriteString(conn, fields(1)+"\n")
	if said, err := io.ReadAll(conn); os.IsTimeout(err) || !strings.HasPrefix(string(said), "HTTP/1.1 401") {
		t.Errorf("a request whose body never comes got %q, %v", said, err)
	}
}
