package bots

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	function = "shop"
	// service is how long a buyer's request holds an instance.
	service = 3 * time.Millisecond
	// direct stands for no proxy, beside the values of gateway.Proxies.Header.
	direct = "direct"
)

// openSale deploys the shop on two sites of two nodes, and returns the addresses
// that clients connect to. Clients are told apart by their addresses in 127.0.0.0/8.
func openSale(t testing.TB, front string, adjust func(*manifest.Function), flags ...string) (doors []string) {
	if flags = append(flags, "--reserve-mb=0"); front != direct {
		flags = append(flags, "--trusted-proxy=127.0.0.1/32", "--proxy-header="+front)
	}
	cluster := clustertest.Start(t, local.Config{Sites: []int{2, 2}, Args: flags, Links: &linkmodel.Spec{
		SiteMbit: 10_000, NodeMbit: 10_000, NodeRTT: 200 * time.Microsecond,
		SiteRTT: func(string, string) time.Duration { return 30 * time.Millisecond },
	}})
	fn, module := wasmtest.Unruly(t)
	fn.Name = function
	adjust(&fn)
	clustertest.Deploy(t, cluster, fn, module)
	for _, node := range cluster.Nodes {
		clustertest.Eventually(t, func() error { return buy(node.GatewayAddr, buyerAt(0), 0, "") })
		doors = append(doors, node.GatewayAddr)
	}
	if front != direct {
		doors = []string{startHAProxy(t, front, doors)}
	}
	return doors
}

func startHAProxy(t testing.TB, header string, gateways []string) (addr string) {
	ports, claim, err := local.ClaimPorts(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(claim.Release)
	addr = fmt.Sprint("127.0.0.1:", ports[0])
	config := "global\n maxconn 4000\n nbthread 1\nlisten sale\n bind " + addr + "\n balance roundrobin\n" +
		" timeout connect 1m\n timeout client 1m\n timeout server 1m\n"
	if header == gateway.ProxyProtocol {
		config += " mode tcp\n default-server send-proxy-v2\n"
	} else {
		config += " mode http\n option forwardfor\n http-reuse always\n" // so buyers and bots share connections
	}
	for i, server := range gateways {
		config += fmt.Sprintf(" server node%d %s\n", i, server)
	}
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	if err := os.WriteFile(path, []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	proxy := exec.CommandContext(t.Context(), testenv.Tool(t, "haproxy"), "-db", "-f", path)
	// In a session of its own it need not share its turns on a processor with the bots.
	proxy.Stderr, proxy.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	if err := proxy.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { proxy.Wait() })
	clustertest.Eventually(t, func() error { return buy(addr, buyerAt(0), 0, "") })
	return addr
}

func buyerAt(i int) net.IP { return net.IPv4(127, 1, byte(i/250), byte(1+i%250)) }
func botAt(i int) net.IP   { return net.IPv4(127, 2, 0, byte(1+i)) }

type client struct {
	net.Conn
	in *bufio.Reader
}

func connect(door string, from net.IP) (client, error) {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).Dial("tcp", door)
	return client{conn, bufio.NewReader(conn)}, err
}

// A refusal is a 429. Its text is the body.
type refusal struct{ body string }

func (r refusal) Error() string { return r.body }

// ask holds an instance for that long. It returns nil, a refusal, or an error that nothing excuses.
func (c client) ask(cost time.Duration, number int, header string) error {
	c.SetDeadline(time.Now().Add(time.Minute))
	fmt.Fprintf(c, "GET /function/%s/sleep?ms=%d&say=%d HTTP/1.1\r\nHost: shop\r\n%s\r\n", function, cost.Milliseconds(), number, header)
	response, err := http.ReadResponse(c.in, nil)
	if err != nil {
		return err
	}
	body, err := io.ReadAll(response.Body)
	switch {
	case response.StatusCode == http.StatusTooManyRequests && response.Header.Get("Retry-After") != "":
		return refusal{string(body)}
	case err != nil || response.StatusCode != http.StatusOK || string(body) != fmt.Sprint(number):
		return fmt.Errorf("request %d got %s %q (%v)", number, response.Status, body, err)
	}
	return nil
}

// buy sends one request on a connection of its own.
func buy(door string, from net.IP, number int, header string) error {
	c, err := connect(door, from)
	if err != nil {
		return err
	}
	defer c.Close()
	return c.ask(service, number, header)
}

// An attack is bots that each ask again as soon as they are answered. Every request
// claims to come from another address.
type attack struct {
	connections, addresses int
	cost                   time.Duration
	header                 string

	answered  [8]atomic.Int64 // by address
	overShare atomic.Int64
}

// launch returns the function that ends the attack.
func (a *attack) launch(t testing.TB, doors []string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var bots sync.WaitGroup
	var requests atomic.Int64
	for i := range a.connections {
		bots.Go(func() {
			c, err := connect(doors[i/a.addresses%len(doors)], botAt(i%a.addresses))
			if err == nil {
				context.AfterFunc(ctx, func() { c.Close() })
			}
			for err == nil {
				number := int(requests.Add(1))
				err = c.ask(a.cost, number, fmt.Sprintf("X-Forwarded-For: %s\r\nForwarded: for=%[1]s\r\n%s", buyerAt(number%60_000), a.header))
				if refused, ok := err.(refusal); ok {
					if err = nil; strings.Contains(refused.body, "had its share") {
						a.overShare.Add(1)
					}
				} else if err == nil {
					a.answered[i%a.addresses].Add(1)
				}
			}
			if ctx.Err() == nil {
				t.Errorf("a bot is due an answer or a refusal too: %v", err)
			}
		})
	}
	return func() {
		cancel()
		bots.Wait()
	}
}
