package faults_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// deployFeed gives a function an instance on each of two nodes, and fills each with a stream.
func deployFeed(t *testing.T, cluster *local.Cluster, name string, streamGrace time.Duration) {
	fn, artifact := wasmtest.Unruly(t)
	fn.Name, fn.Quota, fn.Concurrency, fn.StreamGrace = name, 2, 1, streamGrace
	fn.Deadline, fn.Timeout = 5*time.Second, time.Minute
	clustertest.Deploy(t, cluster, fn, artifact)
	runOnBoth(t, cluster, name)
	for _, node := range cluster.Nodes {
		clustertest.Eventually(t, func() error {
			response, err := http.Get(fmt.Sprintf("http://%s/function/%s/roll-call?name=s&n=100000000", node.GatewayAddr, name))
			if err != nil {
				return err
			}
			t.Cleanup(func() { response.Body.Close() })
			if response.StatusCode != http.StatusOK {
				return errors.New(response.Status)
			}
			go io.Copy(io.Discard, response.Body)
			return nil
		})
	}
}

func runOnBoth(t *testing.T, cluster *local.Cluster, function string) {
	t.Helper()
	if result, err := cluster.Client().Scale(t.Context(), trial.Hold(function, 2, "s0-n0", "s0-n1")); err != nil || result.Ready != 2 {
		t.Fatalf("the scale request ended with %v, %v", result, err)
	}
}

func setQuota(ctx context.Context, cluster *local.Cluster, function string, quota int64) error {
	_, err := cluster.Client().Set(ctx, &apiv1.SetRequest{Function: function, Quota: &quota})
	return err
}

func TestDeleteAndALoweredQuotaWaitForTheGraceOfStreams(t *testing.T) {
	t.Parallel()
	cluster, grace := clustertest.Start(t, local.Config{Sites: []int{2}}), manifest.New("").StreamGrace
	deployFeed(t, cluster, "gone", grace)
	deployFeed(t, cluster, "less", grace)
	lowered := make(chan error)
	go func() { lowered <- setQuota(t.Context(), cluster, "less", 1) }()
	_, err := cluster.Client().DeleteFunction(t.Context(), "gone")
	if err := errors.Join(err, <-lowered); err != nil {
		t.Error(err)
	}
}

func TestRaisedQuotaTakesBackTheRightsThatWaitForStreams(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	deployFeed(t, cluster, "feed", 10*time.Minute)
	go setQuota(t.Context(), cluster, "feed", 1)
	clustertest.Eventually(t, func() error {
		for _, node := range cluster.Nodes {
			status, _ := node.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
			retired := slices.ContainsFunc(status.GetInstances(), func(in *apiv1.Instance) bool { return !in.Ready })
			if retired && status.Functions["feed"].GetRightsLeaving() > 0 {
				return nil
			}
		}
		return errors.New("no instance is retired for a right that is set aside")
	})
	if err := setQuota(t.Context(), cluster, "feed", 2); err != nil {
		t.Fatal(err)
	}
	runOnBoth(t, cluster, "feed")
}

func TestRepeatedScaleRequestUndoesNoLaterOneWhileEtcdIsDown(t *testing.T) {
	tr := start(t, fleet(2, 2), trial.Function{Name: checkout, Quota: 16})
	tr.Deploy(checkout)
	tr.AwaitRights(checkout)
	defer stopEtcd(t, tr)()
	morning := func() *apiv1.ScaleRequest {
		request := trial.Hold(checkout, 4, tr.Names()...) // so every node hears of it
		request.Id = "morning"
		return request
	}
	tr.Scale(morning(), "s0-n0")
	tr.Scale(trial.Hold(checkout, 8), "s0-n0")
	for _, via := range []string{"s0-n0", "s1-n1"} {
		if _, err := tr.Client(via).Scale(t.Context(), morning()); err != nil {
			t.Fatal(err)
		}
		if held := tr.Status(via).Functions[checkout].Held; held != 8 {
			t.Fatalf("after a repeat through %s, %d are held", via, held)
		}
	}
}

func TestRepeatedScaleRequestIsKnownToANodeThatRestartedWhileEtcdIsDown(t *testing.T) {
	const via = "s0-n4"
	tr := start(t, fleet(5), trial.Function{Name: checkout, Quota: 20})
	tr.Deploy(checkout)
	tr.AwaitRights(checkout)
	defer stopEtcd(t, tr)()
	restart := tr.Kill(via)
	morning := trial.Hold(checkout, 2)
	morning.Id = "morning"
	tr.Scale(proto.CloneOf(morning), "s0-n0")
	tr.Scale(trial.Hold(checkout, 4), "s0-n0")
	restart()
	if _, err := tr.Client(via).Scale(t.Context(), morning); err != nil {
		t.Fatal(err)
	}
	if held := tr.Status(via).Functions[checkout].Held; held != 4 {
		t.Errorf("after the repeat, %d are held", held)
	}
}
