package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestStatusAndScheduleGiveTheQuotaThatSurvivesASite(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up(3, 1, "--room", "6")
	sh.run("deploy", sh.unruly("shop", "deadline: 5s", "quota: 12", "priority: 1"))
	sh.run("deploy", sh.unruly("reports", "deadline: 5s", "quota: 12"))
	clustertest.Eventually(t, func() error {
		said := sh.run("status")
		for _, want := range []string{
			"a peak of 8 survives the loss of site s0 (one of 12 would need a quota of 18)\n",
			"; room for 6 if all functions rise together\n",
			"would need a quota of 18); without that site, room for 4 if all functions rise together\n",
		} {
			if !strings.Contains(said, want) {
				return fmt.Errorf("status lacks %q:\n%s", want, said)
			}
		}
		return nil
	})

	schedule := func(instances string) string {
		_, stderr := sh.exits(0, "schedule", "add", "shop", instances, "--at", "2099-01-01T10:00:00Z", "--id", "tour")
		return stderr
	}
	if said := schedule("8"); said != "" {
		t.Errorf("a window that would survive got:\n%s", said)
	}
	mustContain(t, schedule("10"), "shop's window tour has no margin for a lost site", "one of 10 would need a quota of 15")
}
