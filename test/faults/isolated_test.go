package faults_test

import (
	"crypto/rand"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestCutOffNodeMisleadsNeitherABalancerNorANewToken(t *testing.T) {
	const pricing, lone = "pricing", "s0-n2"
	private := trial.Function{Name: pricing, Quota: 1, Adjust: func(fn *manifest.Function) { fn.Private = true }}
	tr := start(t, fleet(3), trial.Function{Name: checkout, Quota: 1}, private)
	tr.Deploy(checkout, "s0-n0")
	tr.Deploy(pricing, "s0-n0")
	tr.Scale(trial.Hold(checkout, 1, "s0-n0"))
	tr.Scale(trial.Hold(pricing, 1, lone))

	defer tr.Partition(false, lone)()
	var token []byte
	clustertest.Eventually(t, func() (err error) { // etcd may have lost its leader
		create := exec.Command(clustertest.Binary(t), "token", "create", "ci-"+rand.Text()[:8], "--role=viewer")
		create.Env = append(os.Environ(), "FORKTREE_HOME="+tr.Home())
		token, err = create.Output()
		return err
	})
	pipeline := client.New(strings.TrimSpace(string(token)), tr.Node(lone).ControlURL(), tr.Node("s0-n0").ControlURL())
	t.Run("token", func(t *testing.T) {
		clustertest.Eventually(t, func() error {
			_, err := pipeline.Tree(t.Context(), checkout)
			return err
		})
	})
	awaitReadiness(t, tr, http.StatusServiceUnavailable, lone)
	awaitCheck(t, tr, "/readyz?function="+pricing, http.StatusNotFound, lone)
}

func TestScaleIsNotJudgedByACutOffNodeThatComesFirstInTheLogin(t *testing.T) {
	const pricing, lone = "pricing", "s0-n3"
	tr := start(t, fleet(4), trial.Function{Name: checkout, Quota: 1}, trial.Function{Name: pricing, Quota: 1})
	tr.Deploy(checkout, "s0-n0")
	tr.Scale(trial.Hold(checkout, 1, "s0-n0"))
	defer tr.Partition(false, lone)()
	tr.Deploy(pricing, "s0-n0")

	login := client.New(tr.APIToken(), tr.Node(lone).ControlURL(), tr.Node("s0-n0").ControlURL())
	for _, function := range []string{pricing, checkout} {
		if result, err := login.Scale(t.Context(), trial.Hold(function, 1)); err != nil || result.Outcome != apiv1.OutcomeReady {
			t.Errorf("the scale of %s ended with %v, %v", function, result, err)
		}
	}
	if _, err := client.New(tr.APIToken(), tr.Node(lone).ControlURL()).Scale(t.Context(), trial.Hold(pricing, 1)); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("by itself, the node says %v", err)
	}
}
