package process_test

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// startDNS runs a name server that knows only what the options tell it.
func startDNS(t *testing.T, options ...string) *net.Resolver {
	free := must(net.Listen("tcp4", "127.0.0.1:0"))
	address := free.Addr().(*net.TCPAddr)
	free.Close()
	server := exec.CommandContext(t.Context(), testenv.Tool(t, "dnsmasq"), append(options,
		"--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts", "--local=/#/", "--bind-interfaces", "--listen-address=127.0.0.1", fmt.Sprint("--port=", address.Port))...)
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Wait() })
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(5 * time.Millisecond) {
		if conn, err := net.Dial("tcp4", address.String()); err == nil {
			conn.Close()
			break
		}
	}
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, address.String())
	}}
}

func TestWildcardHostsAndDNS(t *testing.T) {
	t.Parallel()
	processtest.Need(t, "checkout-node")
	var accepted atomic.Int32
	port, long := echo(t, &accepted), strings.Repeat("x", 250)
	v := newVault(nil)
	v.resolver = startDNS(t, "--host-record=a.shop.test,b.eu.shop.test,shop.test,badshop.test,db.test,127.0.0.1",
		"--srv-host=_mongodb._tcp.db.test,a.shop.test,27017", "--txt-record=db.test,"+long+","+long+","+long)
	s := must(v.warm(t, fmt.Sprintf(`import subprocess
def talk(host, port=%d):
    with socket.create_connection((host, port)) as conn:
        conn.sendall(b"hello")
        return conn.recv(5).decode()
ares = lambda call: subprocess.check_output(["node", "-e", f"require('dns').promises.{call}.then(r => console.log(JSON.stringify(r)))"], text=True).strip()
cached = socket.gethostbyname("a.shop.test")`, port), func(fn *manifest.Function) {
		fn.AllowHosts, fn.MemoryLimitBytes = []string{fmt.Sprint("*.shop.test:", port), fmt.Sprint("db.test:", port)}, 2<<30
		warmsUpWithAllHosts(fn)
	}))
	in := s.clone(s.whole())

	expect(t, in, `answer = talk(cached), talk("B.eu.shop.test"), talk("db.test")`, "('hello', 'hello', 'hello')")
	expect(t, in, `answer = cached == socket.gethostbyname("a.shop.test") != socket.gethostbyname("b.eu.shop.test")`, "True")
	expect(t, in, fmt.Sprintf(`talk("a.shop.test", %d)`, port+1), refused(syscall.ECONNREFUSED))
	const noSuchName = "OSError -2"
	for _, name := range []string{"missing.shop.test", "shop.test", "badshop.test"} {
		expect(t, in, fmt.Sprintf(`talk(%q)`, name), noSuchName)
	}
	v.awaitLine(t, `looked up "badshop.test", which allow_hosts does not list`)

	// c-ares reads no /etc/hosts for these, and the last answer needs TCP.
	expect(t, in, `answer = ares("resolve4('db.test')")`, `["127.70.0.1"]`)
	expect(t, in, `answer = ares("resolveSrv('_mongodb._tcp.db.test')")`, `[{"name":"a.shop.test","port":27017,"priority":0,"weight":0}]`)
	expect(t, in, `answer = ares("resolveTxt('db.test')").count("x")`, "750")
}

func TestHostIsReachedWhileOneOfItsAddressesIsSilent(t *testing.T) {
	t.Parallel()
	host := must(net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 9, 0, 1)}))
	defer host.Close()
	port := host.Addr().(*net.TCPAddr).Port
	// A listener whose queue is full answers nothing. Being nearer, its address comes first.
	silent := must(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0))
	defer syscall.Close(silent)
	if err := cmp.Or(syscall.Bind(silent, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 9}, Port: port}), syscall.Listen(silent, 0)); err != nil {
		t.Fatal(err)
	}
	defer must(net.Dial("tcp", fmt.Sprint("127.0.0.9:", port))).Close()

	r := process.New(process.Config{Resolver: startDNS(t, "--host-record=db.test,127.0.0.9", "--host-record=db.test,127.9.0.1")})
	defer r.Close()
	fn, artifact := unrulyFolder(t, "pass")
	fn.AllowHosts = []string{fmt.Sprint("db.test:", port)}
	s, _, err := tryPackage(t, r, fn, artifact)
	if err != nil {
		t.Fatal(err)
	}
	expect(t, s.replica(s.whole()), fmt.Sprintf(`for _ in range(2): socket.create_connection(("db.test", %d), timeout=4.9)`, port), "")
}

func TestCallToAFunctionByAnotherPortIsExplained(t *testing.T) {
	t.Parallel()
	v := newVault(nil)
	s := must(v.warm(t, "pass", func(fn *manifest.Function) { fn.Calls = []string{"stock", "pricing"} }))
	in := s.clone(s.whole())
	for _, port := range []int{443, 8080} {
		expect(t, in, fmt.Sprintf(`socket.create_connection(("pricing.forktree.internal", %d))`, port), refused(syscall.ECONNREFUSED))
		v.awaitLine(t, fmt.Sprintf("pricing.forktree.internal:%d was refused: call it at http://pricing.forktree.internal/", port))
	}
}
