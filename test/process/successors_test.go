package process_test

import (
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestDrainKeepsAnInstanceWhoseSuccessorsFailToStart(t *testing.T) {
	t.Parallel()
	prices, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer prices.Close()
	var down atomic.Bool
	go func() {
		for conn, err := prices.Accept(); err == nil; conn, err = prices.Accept() {
			if !down.Load() {
				fmt.Fprint(conn, 1)
			}
			conn.Close()
		}
	}()
	port := prices.Addr().(*net.TCPAddr).Port
	fn, artifact := processtest.Unruly(t)
	fn.Env["BEFORE"] = fmt.Sprintf(`assert socket.create_connection(("localhost", %d), 20).recv(1)`, port)
	fn.AllowHosts, fn.Clone, fn.Quota, fn.Min = []string{fmt.Sprint("localhost:", port)}, manifest.New("").Clone, 6, 1
	cluster := clustertest.Start(t, local.Config{Sites: []int{3}})
	clustertest.Deploy(t, cluster, fn, artifact)
	leaving := cluster.Node("s0-n2")
	_, err = cluster.Client().Scale(t.Context(), trial.Hold(fn.Name, 1, leaving.Name))
	check(t, err)
	clustertest.Eventually(t, func() error {
		for _, node := range cluster.Nodes {
			status, err := node.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
			if err != nil || len(status.Instances) > 0 != (node == leaving) {
				return fmt.Errorf("%s has %v, %v", node.Name, status.GetInstances(), err)
			}
		}
		return nil
	})
	drain := func(within time.Duration) error {
		_, err := leaving.Client().Drain(t.Context(), &apiv1.DrainRequest{Name: leaving.Name, Force: true, Within: durationpb.New(within)})
		return err
	}

	down.Store(true)
	if err := drain(8 * time.Second); err == nil || !strings.Contains(err.Error(), "still draining") {
		t.Fatalf("with no successor, the drain ended with %v", err)
	}
	check(t, differs(python(t, leaving.GatewayURL(), "answer = 1"), "1"))
	down.Store(false)
	check(t, drain(2*time.Minute))
}
