package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/control/rehearsal"
	"github.com/forktree/forktree/internal/manifest"
)

type rehearseOptions struct {
	plan           rehearsal.Plan
	requests, out  string
	maxLost        float64
	onNodes, queue bool
}

func rehearseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rehearse FUNCTION --to RATE",
		Short: "Send a function a sale's load, and say what ran out",
		Long: `Send a function a sale's load through the cluster's gateways, and say what was
lost, what ran out first and what to change. A request is lost unless it gets a
status below 400 within the deadline, counted from when it was due.

The requests really run. Each has the header Forktree-Rehearsal: 1, which no
buyer can forge. They are the manifest's samples, or those in --requests:

  {"method": "POST", "path": "/order", "body": {"seats": 2, "key": "{{id}}"}}
  {"path": "/seats?show=7", "header": {"Accept": "application/json"}}

The exit code is 1 if more than --max-lost was lost, or if the load generator
itself fell behind. Ctrl-C stops the load, and reports on what was sent.`,
		Example: `  forktree rehearse checkout --from 10 --to 200 --ramp 3s --for 12s
  forktree rehearse checkout --to 2000 --requests orders.jsonl --max-lost 0.5 --json
  forktree rehearse checkout --to 500 --queue --think 5s --requests purchase.jsonl
  forktree rehearse checkout --to 50000 --on-nodes --out report`,
		Args: cobra.ExactArgs(1),
	}
	var o rehearseOptions
	flags := cmd.Flags()
	flags.Float64Var(&o.plan.From, "from", 0, "requests a second at the start")
	flags.Float64Var(&o.plan.To, "to", 0, "requests a second from the end of the ramp on")
	flags.DurationVar(&o.plan.Ramp, "ramp", 3*time.Second, "how long the rate takes to get there")
	flags.DurationVar(&o.plan.For, "for", 12*time.Second, "how long requests are sent, the ramp included")
	flags.StringVar(&o.requests, "requests", "", "a `file` of requests to send in turn, in JSON or YAML; - is standard input")
	flags.DurationVar(&o.plan.Deadline, "deadline", 0, "a later answer is lost (default the manifest's deadline)")
	flags.IntSliceVar(&o.plan.Accept, "accept", nil, "the function's `statuses` from 400 up that are right answers, such as 409 for sold out")
	// This shows whether a waiting room keeps order and keeps buyers in. It is off because the rates then count buyers, and a run
	// lasts until the queue is gone. Use it for a function with waiting_room. See journal/decisions/buyers-who-queue.md.
	flags.BoolVar(&o.queue, "queue", false, "the rates are of buyers, who keep cookies, wait in the waiting room and send all the requests in turn")
	flags.DurationVar(&o.plan.Purchase.Think, "think", time.Second, "with --queue, a buyer's pause between two requests")
	flags.DurationVar(&o.plan.MaxWait, "max-wait", 5*time.Minute, "with --queue, a buyer who is not done so long after coming is lost")
	flags.Float64Var(&o.maxLost, "max-lost", 0.1, "the `percent` of requests that may be lost")
	// Nodes can send far more than one machine, and need no way from here to their gateways. It is off because the load then takes
	// their cores. Turn it on when this machine falls behind. See journal/decisions/rehearsals.md.
	flags.BoolVar(&o.onNodes, "on-nodes", false, "have the nodes generate the load, each at its own gateway")
	flags.StringVar(&o.out, "out", "", "the `folder` for report.html and report.json (default FORKTREE_HOME/rehearsals/FUNCTION)")
	asJSON := jsonFlag(cmd)

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := o.check(cmd); err != nil {
			return usageError{err}
		}
		if err := o.readRequests(cmd); err != nil {
			return err
		}
		cluster, err := clusterClient()
		if err != nil {
			return err
		}
		r, err := prepareRehearsal(cmd, cluster, args[0], o)
		if err != nil {
			return err
		}
		folder, err := o.makeFolder(args[0])
		if err != nil {
			return err
		}
		if err := r.perform(cmd.Context()); err != nil {
			return err
		}
		return deliverReport(cmd, rehearsal.Build(r.run), folder, *asJSON)
	}
	return cmd
}

func (o *rehearseOptions) check(cmd *cobra.Command) error {
	if !(o.maxLost >= 0 && o.maxLost <= 100) {
		return errors.New("--max-lost is a percentage, from 0 to 100")
	}
	if !cmd.Flags().Changed("ramp") {
		o.plan.Ramp = min(o.plan.Ramp, o.plan.For)
	}
	switch {
	case o.queue:
		o.plan.Purchase.Steps = 1 // until the requests are known
	case cmd.Flags().Changed("think") || cmd.Flags().Changed("max-wait"):
		return errors.New("--think and --max-wait need --queue")
	default:
		o.plan.Purchase.Think, o.plan.MaxWait = 0, 0
	}
	plan := o.plan
	plan.Deadline = cmp.Or(plan.Deadline, time.Second) // the manifest's is not known yet
	return plan.Validate()
}

func (o *rehearseOptions) readRequests(cmd *cobra.Command) (err error) {
	switch {
	case !cmd.Flags().Changed("requests"):
		return nil
	case o.requests == "-":
		o.plan.Requests, err = manifest.ReadRequests("standard input", cmd.InOrStdin())
		return err
	}
	file, err := os.Open(o.requests)
	if err != nil {
		return fmt.Errorf("--requests: %w", err)
	}
	defer file.Close()
	o.plan.Requests, err = manifest.ReadRequests(o.requests, file)
	return err
}

func (o *rehearseOptions) makeFolder(function string) (string, error) {
	folder := o.out
	if folder == "" {
		base, err := home()
		if err != nil {
			return "", err
		}
		folder = filepath.Join(base, "rehearsals", function)
		return folder, os.MkdirAll(folder, 0o700)
	}
	return folder, os.MkdirAll(folder, 0o755)
}

// deliverReport prints the result even if it cannot be saved.
func deliverReport(cmd *cobra.Command, report *rehearsal.Report, folder string, asJSON bool) error {
	report.Page = filepath.Join(folder, "report.html")
	err := saveReport(report, folder)
	if err != nil {
		report.Page = ""
	}
	if asJSON {
		err = errors.Join(err, printJSON(cmd.OutOrStdout(), report))
		cmd.PrintErrln(report.Verdict())
	} else {
		err = errors.Join(err, report.WriteText(cmd.OutOrStdout()))
	}
	switch {
	case err != nil:
		return err
	case report.Interrupted:
		return Exit(exitInterrupted)
	case !report.Passed:
		return Exit(exitFailed)
	}
	return nil
}

func saveReport(report *rehearsal.Report, folder string) error {
	page, err := report.HTML()
	if err != nil {
		return err
	}
	figures, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(report.Page, page, 0o644), os.WriteFile(filepath.Join(folder, "report.json"), figures, 0o644))
}
