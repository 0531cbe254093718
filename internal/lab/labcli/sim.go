package labcli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/sim"
)

type simFlags struct {
	runFlags
	costs, like string
	trace       bool
}

func simCommand() *cobra.Command {
	var flags simFlags
	cmd := &cobra.Command{
		Use:   "sim SCENARIO.yaml",
		Short: "Run a scenario on a simulated fleet, and check the promises",
		Long: `Plays the scenario with forktree's own decision code on modelled nodes and links.
The same seed always gives the same report. Storing a snapshot is only a delay
here, so published_twice is not checked.

The output folder gets report.json, report.html and costs.yaml, which holds what
was assumed of the hardware; change a copy and pass it to --costs. The last line
printed is lost_pct=<number>. The exit status is 1 if a promise was broken or
the run was invalid.

Policies:
` + policyList(),
		Example: "  forktree-lab sim scenarios/onsale-800.yaml --trace",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return runSim(cmd, args[0], flags) },
	}
	flags.register(cmd, "-sim")
	cmd.Flags().StringVar(&flags.costs, "costs", "fleet", "fleet (a machine for each node), one-machine (as in bench), or a YAML file")
	// This makes a simulated run comparable with a real one, and is off because it needs that run's report.
	// Use it to check the simulator; journal/decisions/simulator.md has such pairs.
	cmd.Flags().StringVar(&flags.like, "like", "", "take the cores that the run of this report.json had; for a fleet's, also fit their speed, in up to four more runs")
	// A trace shows what each site did, and when. It is off because the report is usually enough; its cost was not measured.
	// Use it to explain a loss. See journal/decisions/simulator.md.
	cmd.Flags().BoolVar(&flags.trace, "trace", false, "also write events.jsonl, and trace.csv with each site's state every 100 ms")
	return cmd
}

func runSim(cmd *cobra.Command, path string, flags simFlags) (err error) {
	o := sim.Options{Standby: flags.standby}
	if o.Scenario, o.Policy, err = flags.resolve(cmd, path); err != nil {
		return err
	}
	if o.Policy.Replicas {
		return errors.New("replicas are real processes, so only bench and fleet run them; --policy cold models them")
	}
	if o.Costs, err = loadCosts(cmd.Context(), o, flags); err != nil {
		return err
	}
	if err := o.Costs.For(flags.runtime).Write(filepath.Join(flags.out, "costs.yaml")); err != nil {
		return err
	}
	if o.Policy.Knative {
		checkout, release, err := findExamples(path)
		if err != nil {
			return err
		}
		defer release()
		if o.Decider, err = policy.BuildDecider(cmd.Context(), checkout, flags.out); err != nil {
			return err
		}
		defer os.Remove(o.Decider)
	}
	if flags.trace {
		for name, to := range map[string]*io.Writer{"trace.csv": &o.Trace, "events.jsonl": &o.Events} {
			file, err := os.Create(filepath.Join(flags.out, name))
			if err != nil {
				return err
			}
			defer file.Close()
			*to = file
		}
	}

	debug.SetGCPercent(400) // requests are garbage within milliseconds, and little else is kept
	result, err := sim.Run(cmd.Context(), o)
	if err != nil {
		return err
	}
	if err := result.Write(flags.out); err != nil {
		return fmt.Errorf("write the report: %w", err)
	}
	return summarize(cmd, result, flags.out)
}

func loadCosts(ctx context.Context, o sim.Options, flags simFlags) (sim.Costs, error) {
	costs, err := sim.LoadCosts(flags.costs)
	if err != nil || flags.like == "" {
		return costs, err
	}
	run, err := report.Read(flags.like)
	if err != nil {
		return costs, err
	}
	if o.Costs = costs; run.Testbed == report.ManyMachines {
		return sim.FitFleet(ctx, o, run)
	}
	return costs.Like(run, runtime.NumCPU())
}

func costsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "costs IMAGES/report.json REQUESTS/report.json",
		Short: "Print costs for sim, from bench runs of internal/lab/sim/testdata/calibrate",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			images, imagesErr := report.Read(args[0])
			requests, requestsErr := report.Read(args[1])
			if err := errors.Join(imagesErr, requestsErr); err != nil {
				return err
			}
			costs, err := sim.FleetCosts().Calibrate(images, requests)
			if err != nil {
				return err
			}
			return yaml.NewEncoder(cmd.OutOrStdout()).Encode(costs)
		},
	}
}
