package fleet

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestRehearsalOnOneMachine(t *testing.T) {
	s, _ := quietRun(t)
	s.Events = []scenario.Event{{At: time.Second, Do: scenario.Kill, Target: scenario.AnyNode, Count: 1}}
	if result := rehearse(t, s); len(result.Events[0].Hit) != 1 {
		t.Errorf("the events were %v", result.Events)
	}
}

func TestRehearsalWithPaymentsAndAWarmedPublish(t *testing.T) {
	s, _ := quietRun(t)
	s.Functions[0].Payment = 10 * time.Millisecond
	s.Events = []scenario.Event{{At: time.Second, Do: scenario.Publish, Function: "checkout", Changed: new(0.5), Warmed: true}}
	s.Functions[0].Traffic.RPS[1].At = 10 * time.Second
	result := rehearse(t, s)
	if p := result.Functions["checkout"].Publishes[0]; p.PublishedS == nil || *p.PublishedS < 0 {
		t.Errorf("the publish failed, or did not wait for its event: %v", p)
	}
	if !strings.Contains(strings.Join(result.Notes, "\n"), "charges were audited") {
		t.Errorf("no charge was audited: %q", result.Notes)
	}
}

func TestRehearsalWithCalls(t *testing.T) {
	s, _ := quietRun(t)
	callee := s.Functions[0]
	callee.Name, callee.Traffic, callee.Payment = "pricing", scenario.Traffic{}, time.Millisecond
	s.Functions[0].Calls = []string{callee.Name}
	s.Functions = append(s.Functions, callee)
	result := rehearse(t, s)
	if result.Functions[callee.Name].ExecutionsPerRequest == 0 || !strings.Contains(strings.Join(result.Notes, "\n"), "charges were audited") {
		t.Errorf("the callee did not run, or its charges were not audited: %q", result.Notes)
	}
}

// rehearse makes each machine an address of its own in 127/8, drawn so that runs do not meet. Each has two nodes.
func rehearse(t *testing.T, s *scenario.Scenario) *report.Report {
	dir, binary := t.TempDir(), clustertest.LabBinary(t)
	layout, network := Layout{Nodes: s.Fleet.Nodes(), Port: 7700}, rand.IntN(1<<14)
	for i := range layout.Nodes {
		layout.Hosts = append(layout.Hosts, fmt.Sprintf("127.%d.%d.%d+%d", 128+network>>8, network&255, i/2+1, i%2))
	}
	token := filepath.Join(dir, "token")
	if err := os.WriteFile(token, []byte(identity.NewToken()), 0o600); err != nil {
		t.Fatal(err)
	}
	machines, ctx := errgroup.WithContext(t.Context())
	var paths []string
	for i, n := range layout.Nodes {
		o := Options{
			Scenario: s, Policy: policy.All()[0], Layout: layout, Node: i, Load: OwnShare(layout, i), Home: true,
			TokenFile: token, Data: filepath.Join(dir, n.Name), Binary: binary, Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
			Patience: 5 * time.Minute, Lead: 8 * time.Second, Settle: 5 * time.Second,
		}
		if i == 1 {
			o.Example = filepath.Join(clustertest.Root(t), "examples/checkout")
		}
		path := o.Data + ".json.gz"
		paths = append(paths, path)
		machines.Go(func() error {
			summary, err := Run(ctx, o)
			if err != nil {
				return err
			}
			return WriteFile(path, summary)
		})
	}
	if err := machines.Wait(); err != nil {
		t.Fatal(err)
	}
	summaries, err := ReadFiles[Summary](paths)
	if err != nil {
		t.Fatal(err)
	}
	result, err := Merge(s, summaries, nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	f := result.Functions["checkout"]
	if len(result.Violations) > 0 || f.Good+f.Late == 0 || f.PeakInstances < 2 {
		t.Errorf("%d answers from %d instances, events %v, violations %q", f.Good+f.Late, f.PeakInstances, result.Events, result.Violations)
	}
	if !strings.Contains(result.TimeTable, "checkout: has a ready instance") || result.Host.CPUMicrosPerRequest.Nodes == 0 {
		t.Errorf("a request cost %+v, and time.md is:\n%s", result.Host.CPUMicrosPerRequest, result.TimeTable)
	}
	// A crowded machine may make the generator lag, but nothing may be missing.
	for _, reason := range result.InvalidBecause {
		if !strings.Contains(reason, "generator fell") {
			t.Error(reason)
		}
	}
	return result
}
