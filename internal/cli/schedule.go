package cli

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // a server often has no zone files

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/plan/calendar"
)

func scheduleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "schedule",
		Short: "Get ready for on-sales whose time is known",
		Long: `A window copies a function's image to the nodes ahead of an on-sale, and raises its
minimum number of instances while the on-sale lasts. It makes no new revision and
outlives deploys and restarts. Once the nodes have heard of it, it needs no etcd.`,
		Example: `  forktree schedule add checkout 64 --at "2030-03-01 10:00" --zone Europe/London --for 30m
  forktree schedule list
  forktree schedule remove checkout big-tour`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return usagef("say add, list or remove") },
	}
	cmd.AddCommand(addWindowCommand(), listWindowsCommand(), removeWindowCommand())
	return cmd
}

func addWindowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add FUNCTION TOTAL --at TIME",
		Short: "Have a total of instances ready for a window of time",
		Long: `Have a total of instances ready from ten seconds before TIME until the window ends.
Demand can raise it further. Windows that overlap add up, as far as the quota allows.`,
		Example: `  forktree schedule add checkout 64 --at "2030-03-01 10:00" --zone Europe/London --id big-tour
  forktree schedule add checkout 64 --at 2030-03-01T10:00:00-05:00 --for 2h --stage 1h`,
		Args: cobra.ExactArgs(2),
	}
	at := cmd.Flags().String("at", "", `when the on-sale opens: "YYYY-MM-DD HH:MM[:SS]" with --zone, RFC 3339, or "now"`)
	zone := cmd.Flags().String("zone", "", "the time zone, such as America/New_York")
	lasts := cmd.Flags().Duration("for", 30*time.Minute, "how long the window lasts")
	stage := cmd.Flags().Duration("stage", calendar.DefaultStage, "how long before it the image is copied")
	id := cmd.Flags().String("id", "", "name the window; adding the same id again replaces it")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		total, err := strconv.ParseInt(args[1], 10, 32)
		if err != nil {
			return usagef("the total must be a whole number, not %q", args[1])
		}
		start, err := parseMoment(*at, *zone)
		if err != nil {
			return err
		}
		w := calendar.Window{ID: cmp.Or(*id, strings.ToLower(rand.Text()[:8])), Instances: int(total), Start: start, End: start.Add(*lasts), Stage: *stage}
		if err := w.Validate(); err != nil {
			return usageError{err}
		}
		cluster, err := clusterClient()
		if err != nil {
			return err
		}
		added, err := cluster.AddWindow(cmd.Context(), &apiv1.Window{
			Id: w.ID, Function: args[0], Instances: int32(total), Zone: *zone,
			Start: timestamppb.New(w.Start), End: timestamppb.New(w.End), Stage: durationpb.New(w.Stage),
		})
		if err != nil {
			return err
		}
		for _, warning := range added.Warnings {
			cmd.PrintErrln("warning:", warning)
		}
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), added)
		}
		return printWindows(cmd, added)
	}
	return cmd
}

// parseMoment never guesses: not the zone, and not which side of a change of
// clocks is meant.
func parseMoment(text, zone string) (time.Time, error) {
	location, err := time.LoadLocation(zone)
	if err != nil || zone == "Local" {
		return time.Time{}, usagef("%q is not a time zone; use a name such as Europe/London or UTC", zone)
	}
	if text == "now" {
		return time.Now(), nil
	}
	if moment, err := time.Parse(time.RFC3339, text); err == nil {
		return moment, nil
	}
	for _, layout := range []string{time.DateTime, "2006-01-02 15:04"} {
		written, err := time.Parse(layout, strings.Replace(text, "T", " ", 1))
		if err != nil {
			continue
		}
		if zone == "" {
			return time.Time{}, usagef("say with --zone where it will be %s", text)
		}
		clock := written.Format(time.DateTime)
		moment, _ := time.ParseInLocation(time.DateTime, clock, location)
		reads := func(shift time.Duration) bool { return moment.Add(shift).Format(time.DateTime) == clock }
		if !reads(0) || reads(-time.Hour) || reads(time.Hour) || reads(-time.Hour/2) || reads(time.Hour/2) {
			return time.Time{}, usagef("the clocks change in %s, so %s comes twice or never; give the time with its offset, as in 2030-10-27T01:30:00+01:00", zone, text)
		}
		return moment, nil
	}
	return time.Time{}, usagef(`--at takes a time such as "2030-03-01 10:00", not %q`, text)
}

func listWindowsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list [FUNCTION]",
		Short:   "List the scheduled windows",
		Example: `  forktree schedule list checkout`,
		Args:    cobra.MaximumNArgs(1),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, cluster *client.Client, args []string) error {
		list, err := cluster.Windows(cmd.Context(), cmp.Or(args...))
		warnOutOfDate(cmd, list.GetCatalogError())
		switch {
		case err != nil:
			return err
		case *asJSON:
			return printJSON(cmd.OutOrStdout(), list)
		case len(list.Windows) == 0:
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "Nothing is scheduled; `forktree schedule add` adds a window.")
			return err
		}
		return printWindows(cmd, list.Windows...)
	})
	return cmd
}

func removeWindowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "remove FUNCTION ID",
		Short:   "Cancel a window, whether or not it has opened",
		Example: `  forktree schedule remove checkout big-tour`,
		Args:    cobra.ExactArgs(2),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, cluster *client.Client, args []string) error {
		if err := cluster.RemoveWindow(cmd.Context(), args[0], args[1]); err != nil {
			return err
		}
		return printResult(cmd, *asJSON, map[string]string{"function": args[0], "removed": args[1]}, "Removed window %s of %s.", args[1], args[0])
	})
	return cmd
}

func printWindows(cmd *cobra.Command, windows ...*apiv1.Window) error {
	table := newTable(cmd.OutOrStdout())
	fmt.Fprintln(table, "FUNCTION\tID\tINSTANCES\tOPENS\tZONE\tLASTS\tSTAGED AHEAD\tPHASE")
	for _, w := range windows {
		location, err := time.LoadLocation(w.Zone)
		if err != nil {
			location = time.UTC
		}
		start := w.Start.AsTime()
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%v\t%v\t%s\n", w.Function, w.Id, w.Instances,
			start.In(location).Format(time.DateTime), location, w.End.AsTime().Sub(start), w.Stage.AsDuration(), w.Phase)
	}
	return table.Flush()
}
