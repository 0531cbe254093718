package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
)

func revisionsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revisions FUNCTION",
		Short: "List a function's revisions and their shares of the traffic",
		Long: `List the revisions that may be given traffic: those in use, the one that a
rollback would return to, and the last two others. Each is stored on two nodes.`,
		Example: `  forktree revisions checkout`,
		Args:    cobra.ExactArgs(1),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, cluster *client.Client, args []string) error {
		revisions, err := cluster.Revisions(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		return printRevisions(cmd, revisions, *asJSON)
	})
	return cmd
}

func trafficCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "traffic FUNCTION REVISION=PERCENT [REVISION=PERCENT]",
		Short: "Give a function's traffic to one revision, or split it between two",
		Long: `Give a function's traffic to one revision, or split it between two. They share the
function's quota. A revision with 0% has its image brought to the nodes, so that it
can take over at once.

A node goes on serving as before until it has a revision's image and instances.
The command returns when no other revision has an instance left. It fails, and names
the node, if one is still behind after --wait, or may run instances and does not answer.`,
		Example: `  forktree traffic checkout 4=90 5=10
  forktree traffic checkout 5=100`,
		Args: cobra.RangeArgs(2, 3),
	}
	move := moveFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		percents, total := map[int32]int32{}, int32(0)
		for _, pair := range args[1:] {
			left, right, _ := strings.Cut(pair, "=")
			number, badNumber := strconv.ParseUint(left, 10, 31)
			percent, badPercent := strconv.ParseUint(strings.TrimSuffix(right, "%"), 10, 8)
			if _, repeated := percents[int32(number)]; badNumber != nil || badPercent != nil || repeated {
				return usagef("write each revision once, as REVISION=PERCENT, not %q", pair)
			}
			percents[int32(number)] = int32(percent)
			total += int32(percent)
		}
		if total != 100 {
			return usagef("the percentages add up to %d, not 100", total)
		}
		cluster, err := clusterClient()
		if err != nil {
			return err
		}
		return move(cluster, args[0], percents)
	}
	return cmd
}

func rollbackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rollback FUNCTION [REVISION]",
		Short: "Give all of a function's traffic back to an earlier revision",
		Long: `Give all of a function's traffic back to the code that had it before, as that was
last refreshed, or to the revision named. Its code and settings come back
with it; quota, min, priority, idle, every_site, hosts, private, rate_limit and the
schedule stay as they are. Replicas load today's data. Clones have that of their
snapshot, and the command says how old it is.

To undo only a refresh, name the revision before it. A function that has never had
other code goes back to that one by itself.

The command returns when no other revision has an instance left. It fails, and names
the node, if one is still behind after --wait, or may run instances and does not answer.`,
		Example: `  forktree rollback checkout
  forktree rollback checkout 3`,
		Args: cobra.RangeArgs(1, 2),
	}
	move := moveFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var number uint64
		if len(args) == 2 {
			if number, _ = strconv.ParseUint(args[1], 10, 31); number == 0 {
				return usagef("a revision is a number from 1, not %q", args[1])
			}
		}
		cluster, err := clusterClient()
		if err != nil {
			return err
		}
		if number == 0 {
			return move(cluster, args[0], nil)
		}
		return move(cluster, args[0], map[int32]int32{int32(number): 100})
	}
	return cmd
}

// moveFlags adds the flags of a command that moves traffic, and returns the move.
// With no percents, that is a rollback.
func moveFlags(cmd *cobra.Command) func(cluster *client.Client, function string, percents map[int32]int32) error {
	wait := waitFlag(cmd)
	asJSON := jsonFlag(cmd)
	return func(cluster *client.Client, function string, percents map[int32]int32) (err error) {
		var revisions *apiv1.RevisionsResponse
		if percents == nil {
			revisions, err = cluster.Rollback(cmd.Context(), function)
		} else {
			revisions, err = cluster.SetTraffic(cmd.Context(), function, percents)
		}
		if err != nil {
			return err
		}
		for _, r := range revisions.Revisions {
			if r.Percent > 0 {
				cmd.PrintErrln(describeData(function, r, time.Now()))
			}
		}
		wait := patience(cmd, *wait, startPatience(revisions))
		revisions, lost := awaitMove(cmd.Context(), revisions, wait, func(ctx context.Context) (*apiv1.RevisionsResponse, error) {
			return cluster.Revisions(ctx, function)
		})
		if err := printRevisions(cmd, revisions, *asJSON); err != nil || wait <= 0 || moved(revisions) {
			return err
		}
		if lost != nil {
			return fmt.Errorf("the change is recorded, but it is not known whether the nodes have followed: %w", lost)
		}
		return fmt.Errorf("the change is recorded, but after %v other revisions may still run%s", wait.Round(time.Second), where(revisions))
	}
}

func printRevisions(cmd *cobra.Command, list *apiv1.RevisionsResponse, asJSON bool) error {
	warnOutOfDate(cmd, list.CatalogError)
	printLaggards(cmd, list)
	if asJSON {
		return printJSON(cmd.OutOrStdout(), list)
	}
	table := newTable(cmd.OutOrStdout())
	fmt.Fprintln(table, "REVISION\tTRAFFIC\tINSTANCES\tSNAPSHOT\tPUBLISHED\tSTORED ON\tNOTE")
	for _, r := range list.Revisions {
		traffic := "-"
		if r.InUse {
			traffic = fmt.Sprint(r.Percent, "%")
		}
		var notes []string
		if r.RefreshedFrom != "" {
			notes = append(notes, fmt.Sprintf("refreshed from %s, with the code of revision %d", shortID(r.RefreshedFrom), r.Code))
		} else if r.Code != 0 && r.Code != r.Number {
			notes = append(notes, fmt.Sprintf("refreshed, with the code of revision %d", r.Code))
		}
		if !r.Cloned {
			notes = append(notes, "replicas")
		} else if r.StartTime != nil && isPastMaxAge(r, time.Now()) {
			notes = append(notes, "past its max_age")
		} else if r.StartTime != nil {
			notes = append(notes, "replicas until it has a new snapshot")
		}
		if r.Number == list.RollbackTo {
			notes = append(notes, "rollback returns here")
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\t%s\t%s\t%s\n", r.Number, traffic, r.Instances, shortID(r.Snapshot),
			r.Published.AsTime().Local().Format(time.DateTime), strings.Join(r.StoredOn, ","), strings.Join(notes, "; "))
	}
	return table.Flush()
}

func warnOutOfDate(cmd *cobra.Command, catalogError string) {
	if catalogError != "" {
		cmd.PrintErrf("warning: etcd does not answer, so this list may be out of date: %s\n", catalogError)
	}
}

// trafficFlag adds --traffic. The function that it returns gives nil if the flag is absent.
func trafficFlag(cmd *cobra.Command) func() (*int32, error) {
	percent := cmd.Flags().Int32("traffic", 100, "the new revision's `PERCENT` of the traffic; the main revision keeps the rest")
	return func() (*int32, error) {
		if *percent < 0 || *percent > 100 {
			return nil, usagef("--traffic must be from 0 to 100, not %d", *percent)
		}
		if !cmd.Flags().Changed("traffic") {
			return nil, nil
		}
		return percent, nil
	}
}

// printShare says what became of a new revision, and how to take it back. A plain
// rollback would undo more than a refresh, and a first deploy has nothing before it.
func printShare(cmd *cobra.Command, published *apiv1.Function, refreshed bool) {
	if published.Before == 0 {
		return
	}
	undo := published.Name
	if refreshed {
		undo += fmt.Sprint(" ", published.Before)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Revision %d gets %d%% of the traffic; `forktree rollback %s` takes it back.\n",
		published.Revision, published.TrafficPercent, undo)
}
