package process_test

import (
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// keepsItsConnection leaves the connection open in the clone, as a pool does.
const keepsItsConnection = `pool = []
def connect():
    try:
        pool.append(socket.create_connection(("localhost", %d), 5))
        pool[-1].sendall(b"?")
        return pool[-1].recv(1).decode()
    except OSError as e:
        return str(e)`

func TestStoppedNodeReturnsItsPartOfAConnectionLimit(t *testing.T) {
	t.Parallel()
	database, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer database.Close()
	go func() {
		for conn, err := database.Accept(); err == nil; conn, err = database.Accept() {
			go func(conn net.Conn) { io.Copy(conn, conn); conn.Close() }(conn)
		}
	}()
	port := database.Addr().(*net.TCPAddr).Port
	host := fmt.Sprint("localhost:", port)
	fn, artifact := processtest.Unruly(t)
	fn.Env["BEFORE"], fn.AllowHosts, fn.ConnectionLimits = fmt.Sprintf(keepsItsConnection, port), []string{host}, map[string]int{host: 1}
	fn.Quota = 1
	cluster := clustertest.Start(t, local.Config{Sites: []int{4}})
	leaving, staying := cluster.Node("s0-n3"), cluster.Node("s0-n0")
	clustertest.Deploy(t, cluster, fn, artifact, leaving.Name)
	_, err = cluster.Client().Scale(t.Context(), trial.Hold(fn.Name, 1, leaving.Name))
	check(t, err)
	connects := func(node *local.Node) func() error {
		return func() error { return differs(python(t, node.GatewayURL(), "answer = connect()"), "?") }
	}
	clustertest.Eventually(t, connects(leaving))

	check(t, syscall.Kill(leaving.PID(), syscall.SIGTERM))
	clustertest.Eventually(t, func() error { return differs(leaving.Running(), false) })
	clustertest.Eventually(t, connects(staying))
}

// startCaller returns a node with the only clone of a server that may call a listener.
func startCaller(t *testing.T, limit int) (node *local.Node, listener net.Listener, dial string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	port := listener.Addr().(*net.TCPAddr).Port
	fn, artifact := processtest.Unruly(t)
	fn.AllowHosts, fn.Quota = []string{fmt.Sprint("localhost:", port)}, 1
	if limit > 0 {
		fn.ConnectionLimits = map[string]int{fn.AllowHosts[0]: limit}
	}
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	node = cluster.Node("s0-n1")
	clustertest.Deploy(t, cluster, fn, artifact, node.Name)
	_, err = cluster.Client().Scale(t.Context(), trial.Hold(fn.Name, 1, node.Name))
	check(t, err)
	clustertest.Eventually(t, func() error { return differs(python(t, node.GatewayURL(), "answer = 1"), "1") })
	return node, listener, fmt.Sprintf(`socket.create_connection(("localhost", %d), 20)`, port)
}

// The server writes until every buffer on the way is full, and the host begins to read only once the node has exited.
func TestWhatAServerWroteOutlastsItsNodesStop(t *testing.T) {
	t.Parallel()
	node, listener, dial := startCaller(t, 0)
	written := python(t, node.GatewayURL(), `conn, answer = `+dial+`, 0
conn.settimeout(0.3)
try:
    while True: answer += conn.send(bytes(1 << 16))
except TimeoutError: conn.close()`)
	host, err := listener.Accept()
	check(t, err)
	defer host.Close()
	check(t, syscall.Kill(node.PID(), syscall.SIGTERM))
	clustertest.Eventually(t, func() error { return differs(node.Running(), false) })
	if got, err := io.Copy(io.Discard, host); fmt.Sprint(got) != written || err != nil {
		t.Errorf("of %s bytes the host got %d, and then %v", written, got, err)
	}
}

// restartUnderAQuery kills a node whose one permit is in use, and returns the host's side of that connection.
func restartUnderAQuery(t *testing.T) (listener net.Listener, busy net.Conn, connect func() string, killed time.Time) {
	t.Parallel()
	node, listener, dial := startCaller(t, 1)
	connect = func() string {
		return python(t, node.GatewayURL(), "try: "+dial+`.sendall(b"slow query"); answer = "connected"`+"\nexcept OSError: answer = 'refused'")
	}
	clustertest.Eventually(t, func() error { return differs(connect(), "connected") })
	busy, err := listener.Accept()
	check(t, err)
	t.Cleanup(func() { busy.Close() })
	killed = time.Now()
	check(t, node.Kill())
	check(t, node.Restart())
	check(t, node.WaitReady(t.Context()))
	clustertest.Eventually(t, func() error { return differs(python(t, node.GatewayURL(), "answer = 1"), "1") })
	return listener, busy, connect, killed
}

func TestRestartedNodeKeepsThePlaceOfAConnectionUntilItsHostClosesIt(t *testing.T) {
	_, busy, connect, killed := restartUnderAQuery(t)
	for range 2 { // the first may find the node still without its permit
		if got := connect(); got != "refused" && time.Since(killed) < time.Minute { // when the kernel forgets it
			t.Fatalf("a second connection under a limit of 1 was %s", got)
		}
	}
	busy.Close()
	clustertest.Eventually(t, func() error { return differs(connect(), "connected") })
}

// The notice is answered by a reset, which leaves the node no socket to count.
func TestRestartedNodeKeepsItsNewConnectionsWithinTheLimit(t *testing.T) {
	listener, busy, connect, _ := restartUnderAQuery(t)
	_, err := busy.Write([]byte("a notice"))
	check(t, err)
	clustertest.Eventually(t, func() error { return differs(connect(), "connected") })
	held, err := listener.Accept()
	check(t, err)
	defer held.Close()
	testenv.KnownBug(t, "K75").Errorf("the host has accepted %v under a limit of 1, and has yet to close %v", held.RemoteAddr(), busy.RemoteAddr())
	check(t, differs(connect(), "refused"))
}
