package labcli

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/lab/backoffice"
	"github.com/forktree/forktree/internal/lab/bench"
	"github.com/forktree/forktree/internal/lab/scenario"
)

type benchFlags struct {
	runFlags
	extras  []string
	profile []float64
}

func benchCommand() *cobra.Command {
	var flags benchFlags
	cmd := &cobra.Command{
		Use:   "bench SCENARIO.yaml",
		Short: "Run a scenario on real processes, and check the promises",
		Long: `Starts a cluster of its own on this machine, offers the scenario's load, carries
out its events and checks every promise. It needs Go.

The output folder gets report.json, report.html, the nodes' logs and their
events. The last line printed is lost_pct=<number>. The exit status is 1 if a
promise was broken, an answer was wrong or the run was invalid.

Policies:
` + policyList(),
		Example: "  forktree-lab bench scenarios/onsale-16.yaml --policy cold",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return runBench(cmd, args[0], flags) },
	}
	flags.register(cmd, "")
	extrasFlag(cmd, &flags.extras)
	// A profile shows where the CPU went. It is off because taking it disturbs the run, by how much was not measured. Use it
	// to explain a loss, as in journal/decisions/chunks.md.
	cmd.Flags().Float64SliceVar(&flags.profile, "cpu-profile", nil, "profile every node between these two seconds, as in 5,10")
	return cmd
}

func extrasFlag(cmd *cobra.Command, extras *[]string, defaults ...string) {
	// Extras make the checkout more like a real one. A bench run has none, so that its figures compare with earlier ones.
	// Add them to see what such work costs: timers lost nothing, and orders 15 to 31%. See journal/decisions/scheduler.md.
	cmd.Flags().StringSliceVar(extras, "extras", defaults, "more work for each checkout, from "+strings.Join(backoffice.All, ", ")+"; the last two need PostgreSQL")
}

func runBench(cmd *cobra.Command, path string, flags benchFlags) (err error) {
	o := bench.Options{Standby: flags.standby, Extras: flags.extras, Progress: cmd.ErrOrStderr()}
	if o.Scenario, o.Policy, err = flags.resolve(cmd, path); err != nil {
		return err
	}
	if len(o.Extras) > 0 && slices.ContainsFunc(o.Scenario.Runtimes(), scenario.Runtime.IsServer) {
		return errors.New("--extras is only for --runtime wasm")
	}
	o.Out = flags.out
	if p := flags.profile; len(p) == 2 && 0 <= p[0] && p[0] < p[1] && p[1] <= o.Scenario.Duration().Seconds() {
		o.Profile = scenario.Window{From: time.Duration(p[0] * float64(time.Second)), To: time.Duration(p[1] * float64(time.Second))}
	} else if p != nil {
		return errors.New("--cpu-profile takes two rising seconds within the scenario, as in 5,10")
	}
	var release func()
	if o.Checkout, release, err = findExamples(path); err != nil {
		return err
	}
	defer release()

	result, err := bench.Run(cmd.Context(), o)
	if err != nil {
		return err
	}
	return summarize(cmd, result, o.Out)
}
