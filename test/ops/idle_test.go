package ops

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/bytecodealliance/wasmtime-go/v48"
	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// answering returns a module whose every answer has that status.
func answering(status int) ([]byte, error) {
	return wasmtime.Wat2Wasm(fmt.Sprintf(`(module
	  (import "forktree" "take" (func $take (param i32)))
	  (import "forktree" "respond" (func $respond (param i32 i32)))
	  (memory (export "memory") 1)
	  (data (i32.const 0) "\%02x\00\00\00" "\00\00\00\00" "\00\00\00\00")
	  (func (export "forktree_handle") (param i32)
	    (call $take (i32.const 16))
	    (call $respond (i32.const 0) (i32.const 12))))`, status))
}

// There are too many functions for one step of planning, or for whole messages. Each is known by its status code.
func TestManyIdleFunctionsFollowCommandsAndFaults(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{3, 2}, Args: []string{"--reserve-mb=0", "--room=32"}})
	api, statuses := cluster.Client(), map[string]int{}
	kinds := []func(string) manifest.Function{manifest.NewCloned, manifest.New}
	deploy := func(i, status int) error {
		module, err := answering(status)
		if err == nil {
			via := client.New(cluster.APIToken(), cluster.Nodes[i%len(cluster.Nodes)].ControlURL())
			_, err = via.Deploy(t.Context(), kinds[i%2](fmt.Sprint("f", i)), module, nil)
		}
		return err
	}
	var deploys errgroup.Group
	deploys.SetLimit(10)
	for i := range 40 {
		statuses[fmt.Sprint("f", i)] = 210 + i
		deploys.Go(func() error { return deploy(i, 210+i) })
	}
	must(t, deploys.Wait())
	replicasRun := func() {
		t.Helper()
		clustertest.Eventually(t, func() error {
			tree, err := api.Tree(t.Context(), "")
			for i := 1; i < 40 && err == nil; i += 2 {
				if !slices.ContainsFunc(tree.Instances, func(in *apiv1.Instance) bool { return in.Ready && in.Function == fmt.Sprint("f", i) }) {
					err = fmt.Errorf("f%d has no instance", i)
				}
			}
			return err
		})
	}
	replicasRun()

	planner := cluster.Node("s0-n0")
	must(t, planner.Kill())
	replicasRun()
	clustertest.Restart(t, planner)
	must(t, api.Drain(t.Context(), "s0-n2", patience)) // the lead
	replicasRun()

	scaled, err := api.Scale(t.Context(), &apiv1.ScaleRequest{Function: "f2", Instances: 6})
	if must(t, err); scaled.Ready < 6 {
		t.Errorf("the scale request ended with %v", scaled)
	}
	statuses["f3"] = 255
	must(t, deploy(3, 255))
	_, err = api.DeleteFunction(t.Context(), "f4")
	must(t, err)
	statuses["f4"] = http.StatusNotFound
	for name, want := range statuses {
		for _, node := range []*local.Node{planner, cluster.Node("s1-n1")} {
			clustertest.Eventually(t, func() error {
				response, body := clustertest.Get(t, node.GatewayURL()+"/function/"+name+"/")
				if response.StatusCode != want {
					return fmt.Errorf("%s answers %d through %s, want %d: %s", name, response.StatusCode, node.Name, want, body)
				}
				return nil
			})
		}
	}
}
