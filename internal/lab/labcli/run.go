package labcli

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/cli"
	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// runFlags are those that bench and sim share.
type runFlags struct {
	trialFlags
	out       string
	outSuffix string // of the default folder
}

// trialFlags choose among the ways to run one scenario, on any test bed.
type trialFlags struct {
	policy      string
	standby     policy.Standby
	runtime     scenario.Runtime
	concurrency string
	seed        uint64
}

func (f *trialFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.policy, "policy", policy.Default, "how to meet the load")
	cmd.Flags().Var(&f.standby, "standby", "what idle nodes hold at the start: on (as shipped), evicted (touched memory alone) or off (nothing)")
	cmd.Flags().Var(&f.runtime, "runtime", "the checkout of functions that name none: wasm, or the ordinary server in node or java")
	cmd.Flags().StringVar(&f.concurrency, "concurrency", "", "requests that an instance of any function takes at once; with \"default\", a function that states none gets the product's default, and not 1")
	cmd.Flags().Uint64Var(&f.seed, "seed", 0, "draw everything from this seed (default: the scenario's)")
}

// apply changes the scenario as the flags say, and returns the policy.
func (f *trialFlags) apply(cmd *cobra.Command, s *scenario.Scenario) (policy.Policy, error) {
	if cmd.Flags().Changed("seed") {
		s.Seed = f.seed
	}
	var forAll, ifUnstated int
	if f.concurrency == "default" {
		ifUnstated = scenario.AsShipped
	} else if cmd.Flags().Changed("concurrency") {
		if forAll, _ = strconv.Atoi(f.concurrency); forAll < 1 || forAll > scenario.MaxConcurrency {
			return policy.Policy{}, fmt.Errorf("--concurrency must be from 1 to %d, or default", scenario.MaxConcurrency)
		}
	}
	for i := range s.Functions {
		fn := &s.Functions[i]
		fn.Runtime, fn.Concurrency = cmp.Or(fn.Runtime, f.runtime), cmp.Or(forAll, fn.Concurrency, ifUnstated)
	}
	return policy.Named(f.policy)
}

func (f *runFlags) register(cmd *cobra.Command, outSuffix string) {
	f.outSuffix = outSuffix
	f.trialFlags.register(cmd)
	cmd.Flags().StringVar(&f.out, "out", "", "the output folder (default out/SCENARIO-POLICY-SEED"+outSuffix+")")
}

// resolve reads the scenario, and fills in the default of out.
func (f *runFlags) resolve(cmd *cobra.Command, path string) (s *scenario.Scenario, p policy.Policy, err error) {
	if s, err = loadScenario(cmd, path); err != nil {
		return nil, p, err
	}
	p, err = f.apply(cmd, s)
	if f.out == "" {
		f.out = filepath.Join("out", fmt.Sprintf("%s-%s-%d%s", filepath.Base(s.Name), f.policy, s.Seed, f.outSuffix))
	}
	return s, p, err
}

func policyList() string {
	var lines []string
	for _, p := range policy.All() {
		lines = append(lines, fmt.Sprintf("  %-14s %s", p.Name, p.Summary))
	}
	return strings.Join(lines, "\n")
}

func summarize(cmd *cobra.Command, result *report.Report, out string) error {
	if err := printIfJSON(cmd, result); err != nil {
		return err
	}
	w := forPeople(cmd)
	fmt.Fprintf(w, "\nreport: %s\n", filepath.Join(out, "report.html"))
	if err := result.WriteSummary(w); err != nil {
		return err
	}
	if result.Err() != nil {
		return cli.Exit(1) // the summary has said why, and its last line must stay last
	}
	return nil
}
