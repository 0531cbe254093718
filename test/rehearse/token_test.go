package rehearse

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/control/rehearsal"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestARehearsalAndItsPassEndWithTheirToken(t *testing.T) {
	s := newShop(t, local.Config{})
	s.deploy("shop", patient)
	node := s.Nodes[0]
	run := func(token, args string) (string, error) {
		cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), strings.Fields(args)...)
		cmd.Env = append(s.environment(), "FORKTREE_API="+node.ControlURL(), "FORKTREE_API_TOKEN="+token)
		out, err := cmd.Output()
		return strings.TrimSpace(string(out)), err
	}
	token, err := run(s.APIToken(), "token create ci --role deployer")
	if err != nil {
		t.Fatal(err)
	}
	plan, _ := json.Marshal(rehearsal.Plan{From: 1, To: 1, For: 20 * time.Minute, Deadline: time.Second})
	var begun *apiv1.BeginRehearsalResponse
	clustertest.Eventually(t, func() (err error) {
		begun, err = client.New(token, node.ControlURL()).BeginRehearsal(t.Context(), &apiv1.BeginRehearsalRequest{Function: "shop", PlanJson: plan})
		return err
	})
	passGets := func(want int) func() error {
		return func() error {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, node.GatewayURL()+"/function/shop/", nil)
			request.Header.Set(abi.RehearsalHeader, begun.Pass)
			response, err := http.DefaultClient.Do(request)
			if err == nil && response.Body.Close() == nil && response.StatusCode != want {
				err = fmt.Errorf("the pass gets %s", response.Status)
			}
			return err
		}
	}
	clustertest.Eventually(t, passGets(http.StatusOK))

	before, report := s.entered(node.Name, "shop"), make(chan string, 1)
	go func() {
		said, _ := run(token, "rehearse shop --json --from 10 --to 10 --for 20m")
		report <- said
	}()
	clustertest.Eventually(t, func() error {
		if s.entered(node.Name, "shop") == before {
			return fmt.Errorf("the gateway has had only %d requests", before)
		}
		return nil
	})
	if _, err := run(s.APIToken(), "token revoke ci"); err != nil {
		t.Fatal(err)
	}
	clustertest.Eventually(t, passGets(http.StatusForbidden))
	select {
	case said := <-report:
		if !strings.Contains(said, "its token no longer works") {
			t.Errorf("the report is %s", said)
		}
	case <-time.After(2 * time.Minute):
		t.Error("the command goes on")
	}
}
