package process_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// A leaver is a node with the only instance of a server, which needs a greeting on each of some connections as it starts.
type leaver struct {
	*local.Node
	cluster  *local.Cluster
	function string
	host     net.Listener
	down     atomic.Bool // the host hangs up
}

func (l *leaver) listen(t *testing.T, address string) {
	host, err := net.Listen("tcp", address)
	check(t, err)
	t.Cleanup(func() { host.Close() })
	l.host = host
	go func() {
		for conn, err := host.Accept(); err == nil; conn, err = host.Accept() {
			go func() {
				if !l.down.Load() {
					fmt.Fprint(conn, 1)
					_, _ = io.Copy(io.Discard, conn)
				}
				conn.Close()
			}()
		}
	}()
}

func newLeaver(t *testing.T, quota, connections, limit int, heldOn ...string) *leaver {
	l := &leaver{}
	l.listen(t, "127.0.0.1:0")
	port := l.host.Addr().(*net.TCPAddr).Port
	fn, artifact := processtest.Unruly(t)
	fn.Env["BEFORE"] = fmt.Sprintf(`socket.kept = [socket.create_connection(("localhost", %d), 20) for _ in range(%d)]
assert all(c.recv(1) for c in socket.kept)`, port, connections)
	fn.AllowHosts, fn.Clone, fn.Quota, fn.Min = []string{fmt.Sprint("localhost:", port)}, manifest.New("").Clone, quota, 1
	if limit > 0 {
		fn.ConnectionLimits = map[string]int{fn.AllowHosts[0]: limit}
	}
	cluster := clustertest.Start(t, local.Config{Sites: []int{3}})
	clustertest.Deploy(t, cluster, fn, artifact)
	l.cluster, l.function = cluster, fn.Name
	if len(heldOn) > 0 {
		_, err := cluster.Client().Scale(t.Context(), trial.Hold(fn.Name, 1, heldOn...))
		check(t, err)
	}
	clustertest.Eventually(t, func() error {
		var all []*apiv1.Instance
		for _, node := range cluster.Nodes {
			status, err := node.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
			if err != nil {
				return err
			}
			all = append(all, status.Instances...)
		}
		if len(all) != 1 || !all[0].Ready || len(heldOn) > 0 && all[0].Node != heldOn[0] {
			return fmt.Errorf("the instances are %v", all)
		}
		l.Node = cluster.Node(all[0].Node)
		return nil
	})
	return l
}

func (l *leaver) drain(t *testing.T, within time.Duration) error {
	_, err := l.Client().Drain(t.Context(), &apiv1.DrainRequest{Name: l.Name, Force: true, Within: durationpb.New(within)})
	return err
}

func TestDrainKeepsAnInstanceWhoseSuccessorsFailToStart(t *testing.T) {
	t.Parallel()
	l := newLeaver(t, 6, 1, 0, "s0-n2")
	l.down.Store(true)
	if err := l.drain(t, 8*time.Second); err == nil || !strings.Contains(err.Error(), "still draining") {
		t.Fatalf("with no successor, the drain ended with %v", err)
	}
	check(t, differs(python(t, l.GatewayURL(), "answer = 1"), "1"))
	l.down.Store(false)
	check(t, l.drain(t, 2*time.Minute))
}

func TestDrainEndsAnInstanceWhosePermitsItsSuccessorNeeds(t *testing.T) {
	t.Parallel()
	l := newLeaver(t, 6, 4, 6)
	bug := testenv.KnownBug(t, "J1045")
	err := l.drain(t, 20*time.Second)
	if err != nil && strings.Contains(err.Error(), "still draining") {
		bug.Fatalf("%v", err)
	}
	check(t, err)
	clustertest.Eventually(t, func() error {
		tree, err := l.cluster.Client().Tree(t.Context(), l.function)
		if err == nil && !slices.ContainsFunc(tree.Instances, (*apiv1.Instance).GetReady) {
			return fmt.Errorf("the instances are %v", tree.Instances)
		}
		return err
	})
}

func TestDrainKeepsTheOnlyRightsInstanceWhileItsHostIsDown(t *testing.T) {
	t.Parallel()
	l := newLeaver(t, 1, 1, 0)
	l.host.Close()
	clustertest.Eventually(t, func() error {
		err := l.drain(t, 3*time.Second)
		if err == nil {
			t.Fatal("the drain has ended the last instance")
		} else if strings.Contains(err.Error(), "to be reachable") {
			return nil
		}
		return err
	})
	check(t, differs(python(t, l.GatewayURL(), "answer = 1"), "1"))

	bug := testenv.KnownBug(t, "J1580")
	l.down.Store(true)
	l.listen(t, l.host.Addr().String())
	if l.drain(t, 20*time.Second) == nil {
		bug.Errorf("the drain has ended the last instance while its host took connections, but failed calls")
	}
	l.down.Store(false)
	check(t, l.drain(t, 2*time.Minute))
}

func TestDrainKeepsTheLastInstancesUntilAnotherNodeCanRunThem(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Unruly(t)
	fn.Min = 1
	cluster, _ := startWithOtherPython(t, "s0-n1", "s0-n2")
	clustertest.Deploy(t, cluster, fn, artifact, "s0-n0")
	l := &leaver{Node: cluster.Node("s0-n0")}
	check(t, differs(python(t, l.GatewayURL(), "answer = 1"), "1"))
	clustertest.Eventually(t, func() error {
		err := l.drain(t, 3*time.Second)
		if err == nil {
			t.Fatal("the drain has ended the last instance")
		} else if strings.Contains(err.Error(), "can run "+fn.Name) {
			return nil
		}
		return err
	})
	check(t, differs(python(t, cluster.Node("s0-n1").GatewayURL(), "answer = 1"), "1"))
	clustertest.Deploy(t, cluster, fn, artifact, "s0-n1")
	check(t, l.drain(t, 2*time.Minute))
}

func TestReadinessFailsWhileEveryStartDoes(t *testing.T) {
	t.Parallel()
	l := newLeaver(t, 1, 1, 0)
	l.down.Store(true)
	status, err := l.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
	check(t, err)
	if len(status.Instances) != 1 || status.Instances[0].Pid <= 0 {
		t.Fatalf("the instances are %v", status.Instances)
	}
	check(t, syscall.Kill(int(status.Instances[0].Pid), syscall.SIGKILL))
	buyer := http.Client{Timeout: time.Second} // the function's deadline is long
	refuses := func() error {
		response, err := buyer.Get(l.GatewayURL() + "/function/" + l.function + "/")
		if os.IsTimeout(err) {
			return nil
		}
		check(t, err)
		if response.Body.Close(); response.StatusCode < http.StatusTooManyRequests {
			return fmt.Errorf("a buyer got %s", response.Status)
		}
		return nil
	}
	clustertest.Eventually(t, refuses)
	bug := testenv.KnownBug(t, "J2047")
	for began := time.Now(); time.Since(began) < 8*time.Second; time.Sleep(100 * time.Millisecond) {
		check(t, refuses())
	}
	if response, _ := clustertest.Get(t, l.GatewayURL()+"/readyz?function="+l.function); response.StatusCode == http.StatusOK {
		bug.Errorf("the node is ready, and has answered no buyer for 8 s")
	}
}
