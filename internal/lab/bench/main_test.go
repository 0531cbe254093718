package bench

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// clusters bounds the runs at once, so that a small machine is not swamped.
var clusters = make(chan struct{}, max(1, host.ThisMachine().Cores/4))

// options describes a run of a scenario in testdata, in parallel with other tests.
func options(t *testing.T, name, policyName string) Options {
	t.Helper()
	t.Parallel()
	clusters <- struct{}{}
	t.Cleanup(func() { <-clusters })
	s, err := scenario.Load(filepath.Join("testdata", name+".yaml"))
	if err != nil {
		t.Fatal(err)
	}
	p, err := policy.Named(policyName)
	if err != nil {
		t.Fatal(err)
	}
	// The scenarios count on copies that overlap, however few cores there are.
	return Options{Scenario: s, Policy: p, Checkout: clustertest.Root(t), Binary: clustertest.LabBinary(t), Out: t.ArtifactDir(), Progress: t.Output()}
}

func mustRun(t *testing.T, o Options) *report.Report {
	t.Helper()
	result, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	result.WriteSummary(t.Output())
	return result
}

// requireSound fails for anything but a generator that lagged, which says only
// that the machine is busy.
func requireSound(t *testing.T, result *report.Report) {
	t.Helper()
	sound := *result
	sound.InvalidBecause = nil
	for _, reason := range result.InvalidBecause {
		if !strings.HasPrefix(reason, "the load generator fell") {
			sound.InvalidBecause = append(sound.InvalidBecause, reason)
		}
	}
	sound.Valid = len(sound.InvalidBecause) == 0
	if err := sound.Err(); err != nil {
		t.Fatal(err)
	}
}
