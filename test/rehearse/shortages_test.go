package rehearse

import (
	"encoding/json"
	"net/url"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/losses"
	"github.com/forktree/forktree/internal/control/rehearsal"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// slow lets an instance answer five requests a second.
const slow = "/?sleep=200ms"

// overload rehearses until losses have shown in six readings, however long that takes, and then interrupts.
func (s shop) overload(path string, want rehearsal.Cause, advice string) rehearsal.Finding {
	s.t.Helper()
	s.onOneNode("shop")
	c := s.rehearse("shop --from 10 --to 100 --ramp 500ms --for 10m --deadline 20s", path)
	c.awaitProgress(6, func(line string) bool { return !strings.Contains(line, " 0% lost") })
	if err := c.Process.Signal(os.Interrupt); err != nil {
		s.t.Fatal(err)
	}
	report := c.end(130)
	if report.RanOut != want || report.Passed || !report.Interrupted || !strings.Contains(report.Findings[0].Advice, advice) {
		s.t.Fatalf("it should name %s, and advise %q", want, advice)
	}
	if page, err := os.ReadFile(report.Page); err != nil || !strings.Contains(string(page), report.Findings[0].Title()) {
		s.t.Errorf("the page does not name it (%v)", err)
	}
	s.mustAgree(want)
	return report.Findings[0]
}

// mustAgree has the nodes' own record of the load name the same cause.
func (s shop) mustAgree(want rehearsal.Cause) {
	cmd := exec.CommandContext(s.t.Context(), clustertest.Binary(s.t), "report", "shop", "--rehearsals", "--json")
	cmd.Env = s.environment()
	out, err := cmd.Output()
	var report losses.Report
	if err != nil || json.Unmarshal(out, &report) != nil || report.RanOut != want {
		s.t.Errorf("`forktree report` should name %s too (%v):\n%s", want, err, report.Text())
	}
}

func TestShortOfQuota(t *testing.T) {
	s := newShop(t, local.Config{})
	s.deploy("shop", "quota: 1", "min: 1")
	s.overload(slow, rehearsal.Quota, "forktree set shop --quota")
}

func TestShortOfRoom(t *testing.T) {
	s := newShop(t, local.Config{Args: []string{"--room=1"}})
	s.deploy("shop", "quota: 50", "min: 1")
	s.overload(slow, rehearsal.Room, "--room")
}

func TestShortOfCores(t *testing.T) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	core := 1023
	for !allowed.IsSet(core) {
		core--
	}
	s := newShop(t, local.Config{Customize: func(n *local.NodeSpec) { n.Prefix = []string{"taskset", "-c", strconv.Itoa(core)} }})
	s.deploy("shop", "quota: 8", "min: 1")
	s.overload("/?hashes=100000", rehearsal.Cores, "Add machines")
}

func TestShortOfACalledFunction(t *testing.T) {
	s := newShop(t, local.Config{})
	s.deploy("fraud", "quota: 1", "min: 1")
	s.deploy("shop", "quota: 1", "min: 1", "concurrency: 256", "deadline: 1m", "calls: [fraud]")
	s.onOneNode("fraud")
	first := s.overload("/?call="+url.QueryEscape("http://fraud.forktree.internal"+slow), rehearsal.Callee, "forktree set fraud --quota")
	if first.Function != "fraud" || first.Because != rehearsal.Quota {
		t.Errorf("it names %+v", first)
	}
}
