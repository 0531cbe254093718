package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestBrowsersReachAStarvedFleet(t *testing.T) {
	trial, err := host.NewRation()
	testenv.Need(t, err == nil, fmt.Sprintf("cgroups that it may write to (%v)", err))
	trial.Remove()
	o := options(t, "browsers", policy.Default)
	var groups []string
	o.spoil = func(r *run) {
		for _, n := range r.cluster.Nodes {
			folder := r.rations[n.Name].Folder
			if own, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", n.PID())); !strings.Contains(string(own), filepath.Base(folder)) {
				t.Errorf("%s is not in %s, but in:\n%s", n.Name, folder, own)
			}
			groups = append(groups, folder)
		}
	}
	result := mustRun(t, o)
	requireSound(t, result)
	for name, f := range result.Functions {
		if f.Good+f.Late == 0 || f.Failed > 0 {
			t.Errorf("%s gave %d correct answers, and %d requests failed", name, f.Good+f.Late, f.Failed)
		}
	}
	if _, err := os.Stat(filepath.Join(o.Out, "time.md")); err != nil {
		t.Error(err)
	}
	for _, folder := range groups {
		if _, err := os.Stat(folder); err == nil {
			t.Errorf("%s was left behind", folder)
		}
	}
}
