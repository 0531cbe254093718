// Package web sends what real web applications send, from real clients, by every way that leads to a server.
package web

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// The site is deployed twice: as a server that is spoken to in HTTP/1, and as one that says protocol: h2c.
const inHTTP1, inH2C = "one.localhost", "two.localhost"

// A door is an address that leads to the site.
type door struct {
	name, addr string
	tls        bool
}

// A backend is a node, as HAProxy knows it.
type backend struct {
	gateway    string
	weightPort int
}

// A shop is the site on one node, two nodes that only pass requests on, and HAProxy.
type shop struct {
	*local.Cluster
	serving, entry                              *local.Node
	direct, local, hop, secure, proxy, proxyTLS door
}

func (s *shop) doors() []door { return []door{s.local, s.hop, s.secure, s.proxy, s.proxyTLS} }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openShop(t testing.TB, instances int) *shop {
	processtest.Need(t, "shop-node")
	folder, certificate := t.TempDir(), writeCertificate(t)
	build := exec.Command("go", "build", "-ldflags=-s", "-o", folder, "./site")
	build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	must(t, build.Run())

	ports, claim, err := local.ClaimPorts(6)
	must(t, err)
	t.Cleanup(claim.Release)
	at := func(i int) string { return fmt.Sprint("127.0.0.1:", ports[i]) }

	flags := []string{"--reserve-mb=0", "--domain=localhost", "--trusted-proxy=" + proxySource + "/32", "--proxy-header=proxy-protocol"}
	s := &shop{Cluster: clustertest.Start(t, local.Config{Sites: []int{3}, Args: flags, Customize: func(n *local.NodeSpec) {
		n.Args = slices.Concat(n.Args, map[string][]string{
			"s0-n0": {"--weight-listen", at(3)},
			"s0-n1": {"--weight-listen", at(4), "--room=0"},
			"s0-n2": {"--weight-listen", at(5), "--room=0", "--gateway-cert", certificate, "--gateway-key", certificate},
		}[n.Name])
	}})}
	s.serving, s.entry = s.Nodes[0], s.Nodes[1]
	for name, protocol := range map[string]string{"one": "http1", "two": "h2c"} {
		fn, err := manifest.Parse("forktree.yaml", fmt.Appendf(nil, `{name: %s, protocol: %s, min: %d, quota: %[3]d, runtime: process,
			command: [./site, "127.0.0.1:8080"], port: 8080, ready: /get, sample: {path: /get},
			concurrency: 64, deadline: 1m, timeout: 1m, stream_grace: 1s}`,
			name, protocol, instances))
		must(t, err)
		artifact, err := process.Build(t.Context(), folder, fn)
		must(t, err)
		clustertest.Deploy(t, s.Cluster, fn, artifact, s.serving.Name)
	}

	s.direct, s.proxy, s.proxyTLS = door{"direct", at(0), false}, door{"HAProxy", at(1), false}, door{"HAProxy+TLS", at(2), true}
	s.local, s.hop = door{"local", s.serving.GatewayAddr, false}, door{"hop", s.entry.GatewayAddr, false}
	s.secure = door{"hop+TLS", s.Nodes[2].GatewayAddr, true}
	background(t, filepath.Join(folder, "site"), s.direct.addr)
	startHAProxy(t, s.proxy, backend{s.local.addr, ports[3]}, backend{s.hop.addr, ports[4]})
	startHAProxy(t, s.proxyTLS, backend{s.secure.addr, ports[5]}, backend{s.secure.addr, ports[5]})
	s.awaitServing(t, append(s.doors(), s.direct)...)
	return s
}

const proxySource = "127.0.0.2"

// startHAProxy changes the shipped configuration's addresses and size, and otherwise only what that says to.
func startHAProxy(t testing.TB, front door, first, second backend) {
	shipped, err := os.ReadFile(filepath.Join(clustertest.Root(t), "deploy", "haproxy.cfg"))
	must(t, err)
	config := string(shipped)
	for from, to := range map[string]string{
		"bind :80": "bind " + front.addr + "\n source " + proxySource, "maxconn 100000": "maxconn 400\n nbthread 2",
		"10.0.0.1:7700": fmt.Sprint(first.gateway, " agent-port ", first.weightPort),
		"10.0.0.2:7700": fmt.Sprint(second.gateway, " agent-port ", second.weightPort),
		"fall 2":        map[bool]string{false: "fall 2", true: "fall 2 check-ssl verify none"}[front.tls],
	} {
		if !strings.Contains(config, from) {
			t.Fatalf("the configuration has no %q", from)
		}
		config = strings.ReplaceAll(config, from, to)
	}
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	must(t, os.WriteFile(path, []byte(config), 0o600))
	background(t, testenv.Tool(t, "haproxy"), "-db", "-f", path)
}

func background(t testing.TB, program string, args ...string) {
	command := exec.CommandContext(t.Context(), program, args...)
	command.Stderr, command.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	ctx := t.Context()
	running.Go(func() {
		runtime.LockOSThread() // Pdeathsig comes when the thread ends
		if err := command.Run(); ctx.Err() == nil {
			t.Errorf("%s ended early: %v", command, err)
		}
	})
}

// writeCertificate returns a file that has the key too.
func writeCertificate(t testing.TB) (path string) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	pair := donor.TLS.Certificates[0]
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	must(t, err)
	path = filepath.Join(t.TempDir(), "site.pem")
	must(t, os.WriteFile(path, slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
	), 0o600))
	return path
}

func (s *shop) awaitServing(t testing.TB, doors ...door) {
	for _, d := range doors {
		for _, host := range []string{inHTTP1, inH2C} {
			client := d.client(t, false)
			clustertest.Eventually(t, func() error {
				response, err := client.Get(d.url(host) + "/get")
				if err != nil {
					return err
				}
				response.Body.Close()
				if response.StatusCode != http.StatusOK {
					return fmt.Errorf("%s at %s: %s", host, d.name, response.Status)
				}
				return nil
			})
		}
	}
}

func (d door) url(host string) string {
	_, port, _ := net.SplitHostPort(d.addr)
	if d.tls {
		return "https://" + host + ":" + port
	}
	return "http://" + host + ":" + port
}

// client speaks only the one version, and passes answers on as they came.
func (d door) client(t testing.TB, h2 bool) *http.Client {
	transport := &http.Transport{
		Protocols: new(http.Protocols), DisableCompression: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, d.addr)
		},
	}
	transport.Protocols.SetHTTP1(!h2)
	transport.Protocols.SetHTTP2(h2)
	transport.Protocols.SetUnencryptedHTTP2(h2)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

func TestRealClientsByEveryDoor(t *testing.T) {
	t.Parallel()
	s := openShop(t, 1)
	for _, d := range s.doors() {
		t.Run(d.name, func(t *testing.T) {
			t.Run("httpbin", func(t *testing.T) { compareWithDirect(t, s.direct, d) })
			t.Run("hints", func(t *testing.T) { expectHints(t, d) })
			t.Run("grpc-go", func(t *testing.T) { callGRPC(t, d) })
			t.Run("curl", func(t *testing.T) { useCurl(t, d) })
			t.Run("h2load", func(t *testing.T) { useH2load(t, d) })
			t.Run("Chromium", func(t *testing.T) { useChromium(t, d) })
		})
	}
}
