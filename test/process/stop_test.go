package process_test

import (
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/clustertest"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/local"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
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
