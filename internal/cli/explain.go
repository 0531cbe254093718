package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/telemetry/event"
)

func explainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "explain [FUNCTION | NODE | INSTANCE]...",
		Short: "Show why forks went where they did",
		Long: `Show why recent forks went where they did: the need, when each candidate was
predicted to serve and how many requests it would save, the parents, the mode,
and how long the chosen node then took. Where room or memory is short, it also shows
how they were divided between the functions. Name a function, a node, both, or an
instance. Nodes keep their latest events in memory, so old reasons are forgotten.`,
		Example: `  forktree explain checkout
  forktree explain checkout s1-n0
  forktree explain "$(forktree tree checkout --json | jq -r '.instances[0].id')"`,
		Args: cobra.MaximumNArgs(2),
	}
	var request apiv1.ExplainRequest
	cmd.Flags().StringVar(&request.Function, "function", "", "only this function's forks")
	cmd.Flags().StringVar(&request.Node, "node", "", "only forks to this node")
	cmd.Flags().StringVar(&request.Instance, "instance", "", "only the fork behind this instance")
	last := cmd.Flags().Int("last", 10, "print this many of the newest decisions; 0 prints all")
	asJSON := jsonFlag(cmd)

	cmd.RunE = withCluster(func(cmd *cobra.Command, cluster *client.Client, names []string) error {
		functions, err := cluster.Functions(cmd.Context())
		if err != nil {
			return err
		}
		members, err := cluster.Members(cmd.Context())
		if err != nil {
			return err
		}
		for _, name := range names {
			switch {
			case slices.ContainsFunc(functions, func(f *apiv1.Function) bool { return f.Name == name }):
				request.Function = name
			case slices.ContainsFunc(members.Members, func(m *apiv1.Member) bool { return m.Name == name }):
				request.Node = name
			default:
				request.Instance = name
			}
		}
		response, err := cluster.Explain(cmd.Context(), &request)
		if err != nil {
			return err
		}
		warnUnreachable(cmd, response.Unreachable)
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), response)
		}
		printExplanation(cmd.OutOrStdout(), response, *last)
		return nil
	})
	return cmd
}

func printExplanation(w io.Writer, response *apiv1.ExplainResponse, last int) {
	if instance := response.Instance; instance != nil && instance.Mode == event.ModeLocal {
		fmt.Fprintf(w, "%s is a local fork: %s already had the image.\n\n", instance.Id, instance.Node)
	} else if instance != nil && instance.Mode == event.ModeCold {
		fmt.Fprintf(w, "%s is a replica: it started itself on %s.\n\n", instance.Id, instance.Node)
	} else if instance != nil {
		fmt.Fprintf(w, "%s is a %s fork from %s to %s.\n\n", instance.Id, instance.Mode, instance.ParentNode, instance.Node)
	}
	events, outcomes := pairOutcomes(response.Events)
	if len(events) == 0 {
		fmt.Fprintln(w, "No node remembers such a placement. A node that stores the snapshot needs none.")
	}
	if last > 0 && len(events) > last {
		fmt.Fprintf(w, "The newest %d of %d; --last 0 prints all.\n\n", last, len(events))
		events = events[len(events)-last:]
	}
	for _, e := range events {
		at := e.Time.AsTime().Local().Format(clockLayout)
		if e.Kind == string(event.Refused) {
			fmt.Fprintf(w, "%s  %s: refused at %s: %s\n\n", at, e.Function, e.Subject(), e.Reason)
			continue
		}
		if e.Kind == string(event.Allotted) {
			fmt.Fprintf(w, "%s  %s is allotted %d instances by %s, as %s\n", at, e.Function, e.Ready, e.Why.GetPlanner(), e.Why.GetNeed())
			fmt.Fprintf(w, "  %s\n\n", strings.ReplaceAll(e.Reason, "; ", "\n  "))
			continue
		}
		as := e.Mode + " fork"
		if e.Mode == event.ModeStandby || e.Mode == event.ModeCached {
			as = e.Mode + " copy"
		}
		fmt.Fprintf(w, "%s  %s goes to %s as a %s, chosen by %s\n", at, e.Function, e.Subject(), as, e.Why.GetPlanner())
		if e.Why != nil {
			printWhy(w, e.Why)
		}
		if predicted := e.Predicted.AsDuration().Seconds(); outcomes[e] != nil {
			fmt.Fprintf(w, "  serving:  predicted after %.2f s, and took %.2f s\n", predicted, outcomes[e].Took.AsDuration().Seconds())
		} else if predicted > 0 {
			fmt.Fprintf(w, "  serving:  predicted after %.2f s; its planner has not seen the copy end\n", predicted)
		}
		fmt.Fprintln(w)
	}
}

// pairOutcomes takes events in order of time. It returns the decisions, and for each
// placement the event that says how it ended.
func pairOutcomes(events []*apiv1.Event) (decisions []*apiv1.Event, outcomes map[*apiv1.Event]*apiv1.Event) {
	outcomes = map[*apiv1.Event]*apiv1.Event{}
	latest := map[[2]string]*apiv1.Event{}
	for _, e := range events {
		key := [2]string{e.Snapshot, e.Subject()}
		if e.Kind == string(event.Serving) {
			outcomes[latest[key]] = e
			continue
		}
		if decisions = append(decisions, e); e.Kind == string(event.Placed) {
			latest[key] = e
		}
	}
	return decisions, outcomes
}

func printWhy(w io.Writer, why *apiv1.Why) {
	fmt.Fprintf(w, "  need:     %s\n  mode:     %s\n", why.Need, why.Mode)
	if len(why.Parents) > 0 {
		fmt.Fprintf(w, "  parents:  %s\n", strings.Join(slices.Compact(slices.Clone(why.Parents)), ", "))
	}
	if why.LazyParent != "" {
		fmt.Fprintf(w, "  faults:   %s\n", why.LazyParent)
	}
	if len(why.Candidates) == 0 {
		return
	}
	var names []string // of terms, in the order in which they first appear
	values := map[[2]string]float64{}
	for _, candidate := range why.Candidates {
		for _, term := range candidate.Terms {
			if !slices.Contains(names, term.Name) {
				names = append(names, term.Name)
			}
			values[[2]string{candidate.Node, term.Name}] = term.Value
		}
	}
	table := newTable(w)
	defer table.Flush()
	row := func(title string, cell func(*apiv1.Rating) string) {
		fmt.Fprint(table, "  ", title)
		for _, candidate := range why.Candidates {
			fmt.Fprint(table, "\t", cell(candidate))
		}
		fmt.Fprintln(table)
	}
	row("heat:", func(r *apiv1.Rating) string { return r.Node })
	for _, name := range names {
		row("  "+name, func(r *apiv1.Rating) string { return fmt.Sprintf("%.3g", values[[2]string{r.Node, name}]) })
	}
	row("  requests saved", func(r *apiv1.Rating) string { return fmt.Sprintf("%.0f", r.Score) })
}
