package rehearse

import (
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/rehearsal"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// brief has a deadline that no stall can reach, and with it a lag that the generator cannot exceed.
const brief = "shop --from 100 --to 100 --for 1s --deadline 10m"

func TestLossAgreesWithH2load(t *testing.T) {
	testenv.Tool(t, "h2load")
	s := newShop(t, local.Config{})
	s.deploy("shop", patient)
	s.onOneNode("shop")
	paths, before := []string{"/", "/?status=500", "/?status=201", "/?status=409", "/"}, s.entered("s0-n0", "shop")
	ours := s.rehearse(brief, paths...).end(1)
	if entered := s.entered("s0-n0", "shop") - before; !ours.Valid || ours.RanOut != rehearsal.Errors || ours.Offered != int64(entered) {
		t.Errorf("%d requests came to the gateway, and two in five ended in errors", entered)
	}

	h2load := exec.CommandContext(t.Context(), "h2load", "--h1", "-c1", fmt.Sprint("-n", ours.Offered))
	for _, path := range paths {
		h2load.Args = append(h2load.Args, s.Nodes[0].GatewayURL()+"/function/shop"+path)
	}
	said, err := h2load.CombinedOutput()
	want := fmt.Sprintf("status codes: %d 2xx, 0 3xx, %d 4xx, %d 5xx", ours.Good, ours.Errors["status 409"], ours.Errors["status 500"])
	if err != nil || !strings.Contains(string(said), want) || ours.LostPct != 100*(float64(ours.Offered-ours.Good)/float64(ours.Offered)) {
		t.Errorf("h2load should say %q (%v):\n%s", want, err, said)
	}

	if allowed := s.rehearse(brief+" --accept 409 --max-lost 30", paths...).end(0); !allowed.Passed || allowed.Wrong == 0 {
		t.Error("a loss of one in five should show, and pass")
	}
}

func TestOnlyARehearsalIsMarked(t *testing.T) {
	s := newShop(t, local.Config{})
	s.deploy("fraud", patient)
	s.deploy("shop", patient, "calls: [fraud]", `sample: {path: "/?rehearsed_marks=rehearsalsample"}`)
	s.onOneNode("shop", "fraud")
	call := func(copied, marks string) string {
		return "/?copy=" + copied + "&call=" + url.QueryEscape("http://fraud.forktree.internal/?marks="+marks)
	}
	s.rehearse(brief).end(0)
	s.rehearse(brief, "/?marks=rehearsal",
		call("Forktree-Rehearsal", "rehearsal"), call("Forktree-Request-Id", "rehearsal"), call("", "maybe")).end(0)

	for _, buyer := range []struct {
		path, header, value string
		want                int
	}{
		{"/", "Forktree-Rehearsal", "1", http.StatusForbidden},
		{"/", "forktree-rehearsal", "99999999999.false." + strings.Repeat("0", 64), http.StatusForbidden},
		{"/?marks=", "Forktree_Rehearsal", "1", http.StatusOK},
		{"/?marks=", "Forktree-Maybe-Rehearsal", "1", http.StatusOK},
		{call("Forktree-Rehearsal", ""), "Accept", "*/*", http.StatusOK},
	} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, s.Nodes[0].GatewayURL()+"/function/shop"+buyer.path, nil)
		request.Header[buyer.header] = []string{buyer.value}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != buyer.want {
			t.Errorf("%+v got %s", buyer, response.Status)
		}
	}
}

func TestNodesGenerateTheLoadUntilTheCallerGoesAway(t *testing.T) {
	s := newShop(t, local.Config{})
	s.deploy("shop", patient)
	s.awaitReady(s.Nodes, "shop")
	entered := func() [2]uint64 { return [2]uint64{s.entered("s0-n0", "shop"), s.entered("s0-n1", "shop")} }
	before := entered()
	report := s.rehearse(brief+" --on-nodes", "/?marks=rehearsal&status=409").end(1)
	after := entered()
	first, second := after[0]-before[0], after[1]-before[1]
	if first == 0 || second == 0 || int64(first+second) != report.Offered || report.Wrong == 0 || report.Wrong != report.Errors["status 409"] {
		t.Errorf("the gateways got %d and %d requests, which should all be marked", first, second)
	}

	c := s.rehearse("shop --from 100 --to 100 --for 30m --on-nodes")
	c.awaitProgress(1, func(string) bool { return true })
	if err := c.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	_ = c.Wait()
	time.Sleep(rehearsal.Lease)
	clustertest.Eventually(t, func() error {
		before := entered()
		time.Sleep(time.Second)
		if after := entered(); after != before {
			return fmt.Errorf("the gateways' counts still rise, from %v to %v", before, after)
		}
		return nil
	})
}
