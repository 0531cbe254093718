package labcli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/lab/bench"
	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

func demoCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:     "demo",
		Short:   "Run an on-sale with cold starts and with forks, side by side",
		Example: "  forktree-lab demo --out out/demo",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return runDemo(cmd, out) },
	}
	cmd.Flags().StringVar(&out, "out", filepath.Join("out", "demo"), "the folder for the reports")
	return cmd
}

func runDemo(cmd *cobra.Command, out string) error {
	checkout, release, err := findExamples()
	if err != nil {
		return err
	}
	defer release()
	machine := host.ThisMachine()
	s, err := demoScenario(machine)
	if err != nil {
		return err
	}
	w, f := forPeople(cmd), s.Functions[0]
	fmt.Fprintf(w, "An on-sale, sized for %s: %d nodes in %d sites run a checkout with a %d MB heap.\n", machine, s.Fleet.NodeCount(), len(s.Fleet.Sites), f.HeapMB)
	fmt.Fprintf(w, "Traffic jumps from %.0f to %.0f requests a second in 3 s. A checkout is lost unless it is answered within %v.\n", f.Traffic.Rate(0), f.Traffic.PeakRate(), s.Deadline)

	var results []*report.Report
	for _, part := range []struct{ policy, title string }{
		{"cold", fmt.Sprintf("1 of 2: new instances start cold, in %v", f.ColdStart)},
		{policy.Default, "2 of 2: new instances are forked from warm ones"},
	} {
		fmt.Fprintf(w, "\n%s\n", part.title)
		p, err := policy.Named(part.policy)
		if err != nil {
			return err
		}
		result, err := bench.Run(cmd.Context(), bench.Options{Scenario: s, Policy: p, Checkout: checkout, Out: filepath.Join(out, p.Name), Progress: w})
		if err != nil {
			return err
		}
		results = append(results, result)
	}
	return errors.Join(showDemo(w, out, results), printIfJSON(cmd, map[string]any{"reports": results}))
}

func showDemo(w io.Writer, out string, results []*report.Report) error {
	var chart bytes.Buffer
	err := errors.Join(
		report.WriteComparison(w, results...),
		report.WriteLoadChart(&chart, results...),
		os.WriteFile(filepath.Join(out, "load.svg"), chart.Bytes(), 0o644),
	)
	fmt.Fprintln(w)
	for _, result := range results {
		fmt.Fprintf(w, "%-9s lost %5.2f%% of the checkouts   %s\n", result.Policy, result.LostPct, filepath.Join(out, result.Policy, "report.html"))
	}
	for _, result := range results {
		// A busy laptop can hold the generator up, which blurs the figures but
		// is no failure of the demo. A broken promise is.
		judged := *result
		judged.Valid = true
		if failure := judged.Err(); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", result.Policy, failure))
		}
		for _, reason := range result.InvalidBecause {
			fmt.Fprintf(w, "Take the figures for %s with care: %s.\n", result.Policy, reason)
		}
	}
	return err
}

// demoScenario is the on-sale, cut down to what the machine can carry.
func demoScenario(m host.Machine) (*scenario.Scenario, error) {
	const (
		heapMB      = 600
		nodeMB      = 1200 // an image, its compressed chunks, the node and its instances
		spareMB     = 2400 // the warm-up and everything else
		rpsPerCore  = 400
		jump        = 22.5
		mostRPS     = 18000
		utilisation = 0.55 // of the quota, at the peak
	)
	sites := []int{4, 4, 4, 4}
	for _, smaller := range [][]int{{3, 3, 3}, {2, 2, 2}, {2, 2}, {2, 1}} {
		if nodes := (scenario.Fleet{Sites: sites}).NodeCount(); nodes*nodeMB+spareMB > m.MemoryMB || nodes > m.Cores {
			sites = smaller
		}
	}
	nodes := (scenario.Fleet{Sites: sites}).NodeCount()
	if need := nodes*nodeMB + spareMB; need > m.MemoryMB {
		return nil, fmt.Errorf("the demo needs %d MB of memory and this machine has %d; try `forktree-lab bench` on a scenario with a smaller heap_mb", need, m.MemoryMB)
	}
	// Fewer buyers each hold an instance for longer, as if waiting for a
	// payment provider, so that a small machine still needs many instances.
	peak := min(mostRPS, float64(rpsPerCore*max(1, m.Cores-1))) // one core is for moving images
	quota := 6 * nodes
	service := time.Duration(utilisation * float64(quota) / peak * float64(time.Second)).Round(time.Millisecond)
	steady := math.Round(peak / jump)
	return &scenario.Scenario{
		Name: "demo", Seed: 1, Deadline: 250 * time.Millisecond,
		Score: scenario.Window{From: 2 * time.Second, To: 12 * time.Second},
		Fleet: scenario.Fleet{
			Sites: slices.Clone(sites), SiteLinkMbit: 10000, NodeLinkMbit: 10000, LinkSlots: 16, InstancesPerNode: 8,
			MinSiteRTT: 10 * time.Millisecond, MaxSiteRTT: 60 * time.Millisecond, NodeRTT: 200 * time.Microsecond,
		},
		Functions: []scenario.Function{{
			Name: "checkout", HeapMB: heapMB, Incompressible: 0.3, ColdStart: 4 * time.Second,
			Service: service, Lookups: 20, Writes: 2, Quota: quota,
			Start: scenario.Start{Instances: len(sites), Where: scenario.Spread},
			Traffic: scenario.Traffic{
				RPS: []scenario.Point{
					{At: 0, Rate: steady}, {At: 2 * time.Second, Rate: steady},
					{At: 5 * time.Second, Rate: peak}, {At: 12 * time.Second, Rate: peak},
				},
				KeySkew: 1.1, SiteSkew: 0.8, HotSetMovesAt: []time.Duration{2 * time.Second},
			},
		}},
	}, nil
}
