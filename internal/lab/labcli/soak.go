package labcli

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/cli"
	"github.com/forktree/forktree/internal/lab/backoffice"
	"github.com/forktree/forktree/internal/lab/bench"
	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/soak"
)

type soakFlags struct {
	seed     uint64
	length   time.Duration
	rate     float64
	out      string
	extras   []string
	standby  policy.Standby
	fencing  bool
	calls    bool
	troubles bool
}

func soakCommand() *cobra.Command {
	flags := soakFlags{standby: policy.StandbyOn}
	cmd := &cobra.Command{
		Use:   "soak",
		Short: "Strike real processes with random faults, and check the promises",
		Long: `Runs two functions on nine nodes under load. Every 15 seconds brings a spike, a
publish, a scale request and six or seven overlapping faults, and then a calm.
The seed fixes all of it, and a shorter run is the beginning of a longer one.
With --standby on, a third function has buyers only now and then. With --calls,
two more call each other and the second, and the functions have priorities.

Each checkout pays, and writes its order to a PostgreSQL that the soak starts,
unless --extras "" is given. No order or charge may be doubled, none that was
confirmed may be lost, and no warm-up may make one.

It needs what bench needs, and writes the same files. The exit status is 1 if a
promise was broken, an answer was wrong, or the fleet did not come back whole.`,
		Example: "  forktree-lab soak --seed 7 --for 30m",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return runSoak(cmd, flags) },
	}
	cmd.Flags().Uint64Var(&flags.seed, "seed", 1, "draw everything from this seed")
	cmd.Flags().DurationVar(&flags.length, "for", 2*time.Minute, "how long the load lasts")
	cmd.Flags().Float64Var(&flags.rate, "rps", 3000, "the mean requests a second")
	cmd.Flags().StringVar(&flags.out, "out", "", "the output folder (default out/soak-SEED)")
	cmd.Flags().Var(&flags.standby, "standby", "what idle nodes hold: on (one image, which they keep overwriting), evicted (touched memory alone) or off (nothing)")
	cmd.Flags().BoolVar(&flags.fencing, "fencing", true, "let the fleet power off silent nodes, and add a drain and a failure at a full quota to each round")
	cmd.Flags().BoolVar(&flags.calls, "calls", true, "add priorities, calls between functions, and a publish of a callee to each round")
	cmd.Flags().BoolVar(&flags.troubles, "troubles", true, "add buyers' retries, and a slow payment provider and failing instances to each round")
	extrasFlag(cmd, &flags.extras, backoffice.Payments)
	return cmd
}

func runSoak(cmd *cobra.Command, flags soakFlags) (err error) {
	if !(flags.rate >= 1 && flags.rate <= 1e6) || flags.length <= 0 || flags.length > 24*time.Hour {
		return errors.New("--rps takes 1 to 1000000, and --for up to 24h")
	}
	o := bench.Options{Scenario: soak.Draw(flags.seed, flags.length, flags.rate), Extras: flags.extras, Out: flags.out, Progress: cmd.ErrOrStderr()}
	if o.Standby = flags.standby; o.Standby == policy.StandbyOn {
		soak.AddStandby(o.Scenario)
	}
	if flags.fencing {
		soak.AddFencing(o.Scenario)
	}
	if flags.calls {
		soak.AddCalls(o.Scenario)
	}
	if flags.troubles {
		soak.AddTroubles(o.Scenario)
	}
	if o.Out == "" {
		o.Out = filepath.Join("out", fmt.Sprint("soak-", flags.seed))
	}
	if o.Policy, err = policy.Named(policy.Default); err != nil {
		return err
	}
	var release func()
	if o.Checkout, release, err = findExamples(); err != nil {
		return err
	}
	defer release()
	report, err := bench.Run(cmd.Context(), o)
	if err != nil {
		return err
	}
	result := soak.Judge(report)
	if err := printIfJSON(cmd, result); err != nil {
		return err
	}
	fmt.Fprintf(forPeople(cmd), "\nreport: %s\n", filepath.Join(o.Out, "report.html"))
	result.Write(forPeople(cmd))
	if len(result.Failures) > 0 {
		return cli.Exit(1)
	}
	return nil
}
