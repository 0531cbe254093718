package faults_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// nineNodes has three sites. The service time is long and spent asleep, so the
// instances are the limit and not the machine.
func nineNodes(t *testing.T, quota int, args ...string) *trial.Trial {
	cluster := fleet(3, 3, 3)
	cluster.Args = append([]string{"--room=4"}, args...)
	return start(t, cluster, trial.Function{Name: checkout, Quota: quota, Service: 200 * time.Millisecond})
}

// sell offers a sale to some nodes, of which under 0.5% may be lost.
func sell(t *testing.T, tr *trial.Trial, rate float64, requests int64, nodes ...string) {
	t.Helper()
	buyers := tr.Offer(checkout, rate, nodes...)
	buyers.AwaitGood(requests)
	records := buyers.Stop()
	lost := 100 - 100*float64(records.Endings()[trial.Correct])/float64(len(records))
	if t.Logf("%.2f%% were lost: %v", lost, records.Endings()); lost >= 0.5 {
		t.Error("the sale should lose under 0.5%")
	}
}

// awaitSplit waits until `forktree status` does or does not warn of a split.
func awaitSplit(t *testing.T, tr *trial.Trial, want bool) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		status := exec.Command(clustertest.Binary(t), "status")
		status.Env = append(os.Environ(), "FORKTREE_HOME="+tr.Home())
		out, _ := status.CombinedOutput() // it fails while a node does not answer
		if !strings.Contains(string(out), "s2-n0") || strings.Contains(string(out), "The fleet is split") != want {
			return fmt.Errorf("status says:\n%s", out)
		}
		return nil
	})
}

func awaitReadiness(t *testing.T, tr *trial.Trial, want int, nodes ...string) {
	t.Helper()
	awaitCheck(t, tr, "/readyz", want, nodes...)
}

func awaitCheck(t *testing.T, tr *trial.Trial, uri string, want int, nodes ...string) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		for _, node := range nodes {
			if response, body := clustertest.Get(t, tr.Node(node).GatewayURL()+uri); response.StatusCode != want {
				return fmt.Errorf("%s answers %s: %s", node, response.Status, body)
			}
		}
		return nil
	})
}

// Those are the first in line to lead. The sale needs twice what is left of its site.
func TestSaleSpillsWhenTheLastNodeOfEverySiteIsDead(t *testing.T) {
	const quota = 36
	dead := []string{"s0-n2", "s1-n2", "s2-n2"}
	tr := nineNodes(t, quota)
	tr.Deploy(checkout, "s0-n0")
	tr.Scale(trial.Hold(checkout, quota))
	tr.Scale(trial.Hold(checkout, 3))
	tr.AwaitRights(checkout)
	stranded := 0
	for _, node := range dead {
		stranded += int(tr.Status(node).Functions[checkout].Rights)
	}
	tr.Kill(dead...)
	sell(t, tr, 80, 800, "s1-n0", "s1-n1")
	awaitSplit(t, tr, false)

	result := tr.TryScale(trial.Hold(checkout, quota))
	if int(result.Ready) != quota-stranded || !strings.Contains(result.Reason, fmt.Sprintf("only %d instances", quota-stranded)) {
		t.Errorf("with %d rights and their room on dead nodes, a request for the quota ended as %v", stranded, result)
	}
}

func TestSiteThatIsCutFromTheLeadSellsThroughAnother(t *testing.T) {
	const quota = 4
	tr := nineNodes(t, quota)
	tr.Deploy(checkout, "s0-n0")
	tr.Scale(trial.Hold(checkout, quota, tr.Names("s2")...))
	awaitSplit(t, tr, false)

	heal := tr.CutApart("s0", "s1")
	awaitSplit(t, tr, true)
	sell(t, tr, 14, 210, tr.Names("s1")...)
	awaitReadiness(t, tr, http.StatusOK, tr.Names()...)

	// The lead still hears of s1, but no instance can be reached from there.
	tr.Scale(trial.Hold(checkout, quota, tr.Names("s0")...), "s0-n0")
	awaitReadiness(t, tr, http.StatusServiceUnavailable, tr.Names("s1")...)
	awaitReadiness(t, tr, http.StatusOK, tr.Names("s0", "s2")...)
	heal()
	awaitReadiness(t, tr, http.StatusOK, tr.Names()...)
	awaitSplit(t, tr, false)
}

func TestOtherSitesSellThroughANodeThatIsCutFromItsOwn(t *testing.T) {
	const quota = 4
	tr := nineNodes(t, quota)
	tr.Deploy(checkout, "s0-n0")
	tr.Scale(trial.Hold(checkout, quota, "s2-n0"))

	heal := tr.CutNodesApart([]string{"s2-n0"}, []string{"s2-n1", "s2-n2"})
	awaitReadiness(t, tr, http.StatusServiceUnavailable, "s2-n1", "s2-n2")
	awaitReadiness(t, tr, http.StatusOK, tr.Names("s0", "s1")...)
	sell(t, tr, 4, 40, tr.Names("s0", "s1")...)
	heal()
	awaitReadiness(t, tr, http.StatusOK, tr.Names()...)
}

// Of four sites that serve, one is not among the three nearest.
func TestGatewaySellsThroughAnySiteThatItAloneReaches(t *testing.T) {
	const gateway, patience = "s0-n1", 5 * time.Second
	tr := start(t, fleet(2, 1, 1, 1, 1), trial.Function{Name: checkout, Quota: 4})
	sellers := tr.Names("s1", "s2", "s3", "s4")
	tr.Deploy(checkout, "s0-n0")
	tr.Scale(trial.Hold(checkout, len(sellers), sellers...))
	for i, reached := range sellers {
		awaitReadiness(t, tr, http.StatusOK, tr.Names()...)
		heal := tr.CutNodesApart([]string{gateway}, slices.Delete(slices.Clone(sellers), i, i+1))
		time.Sleep(patience)
		response, _ := clustertest.Get(t, tr.Node(gateway).GatewayURL()+"/readyz")
		if heal(); response.StatusCode != http.StatusOK {
			t.Errorf("%s reaches %s, and its check gives %s", gateway, reached, response.Status)
			return
		}
	}
}

// The sale needs its own site's room and more, and that site has no copy.
func TestSiteThatIsCutFromAHolderFetchesFromAnother(t *testing.T) {
	tr := nineNodes(t, 36, noStandby)
	stored := tr.Deploy(checkout, "s0-n0").StoredOn
	site := "s1"
	if slices.ContainsFunc(stored, func(node string) bool { return tr.Node(node).Site == site }) {
		site = "s2"
	}
	tr.AwaitRights(checkout)
	tr.CutApart("s0", site)
	awaitSplit(t, tr, true)
	sell(t, tr, 80, 800, tr.Names(site)...)
	if len(tr.Instances(checkout, tr.Names(site)...)) == 0 {
		t.Errorf("%s runs no instance", site)
	}
}

func TestOnlyANodeThatCanServeNobodyIsUnready(t *testing.T) {
	const quota = 2
	tr := start(t, fleet(3, 2), trial.Function{Name: checkout, Quota: quota, Service: 200 * time.Millisecond, Deadline: time.Second})
	tr.Deploy(checkout, "s0-n0")
	tr.Scale(trial.Hold(checkout, quota, "s0-n0", "s1-n0"))
	overload := tr.Offer(checkout, 100)
	for range 8 {
		overload.AwaitGood(5)
		for _, node := range tr.Names() {
			if response, body := clustertest.Get(t, tr.Node(node).GatewayURL()+"/readyz"); response.StatusCode != http.StatusOK {
				t.Fatalf("under overload %s answers %s", node, body)
			}
		}
	}
	if overload.Stop().Endings()["overloaded"] == 0 {
		t.Error("there was no overload")
	}

	heal, healOther := tr.Partition(false, "s0-n2"), tr.Partition(false, "s1-n0")
	awaitReadiness(t, tr, http.StatusServiceUnavailable, "s0-n2")
	awaitReadiness(t, tr, http.StatusOK, "s0-n0", "s0-n1", "s1-n0", "s1-n1")
	heal()
	healOther()
	awaitReadiness(t, tr, http.StatusOK, tr.Names()...)
}

func TestCheckThatNamesAFunctionFailsWhereOnlyOthersCanBeServed(t *testing.T) {
	const other, lone = "other", "s0-n2"
	tr := start(t, fleet(3), trial.Function{Name: checkout, Quota: 1}, trial.Function{Name: other, Quota: 1})
	tr.Deploy(checkout, "s0-n0")
	tr.Deploy(other, "s0-n0")
	tr.Scale(trial.Hold(checkout, 1, "s0-n0"))
	tr.Scale(trial.Hold(other, 1, lone))

	heal := tr.Partition(false, lone)
	awaitCheck(t, tr, "/readyz?function="+checkout, http.StatusServiceUnavailable, lone)
	awaitCheck(t, tr, "/readyz?function="+checkout, http.StatusOK, "s0-n0", "s0-n1")
	awaitCheck(t, tr, "/readyz?function="+other, http.StatusOK, lone)
	awaitCheck(t, tr, "/readyz?function=unheard-of", http.StatusNotFound, lone)
	awaitReadiness(t, tr, http.StatusOK, tr.Names()...)
	heal()
	awaitCheck(t, tr, "/readyz?function="+checkout+"&function="+other, http.StatusOK, tr.Names()...)
}
