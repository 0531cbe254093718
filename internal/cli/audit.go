package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit [FUNCTION]",
		Short: "Show who changed what, and who was refused",
		Long: `Show the newest entries of the audit log, oldest first.

The outcome is done, failed or refused. While a change is under way, or if its node was
lost meanwhile, it is begun, or applied once the catalog has it.`,
		Example: `  forktree audit
  forktree audit checkout --since 7d
  forktree audit --token ci --last 0 --json`,
		Args: cobra.MaximumNArgs(1),
	}
	request := &apiv1.AuditRequest{}
	cmd.Flags().Int32VarP(&request.Last, "last", "n", 100, "how many entries to show; 0 for all that are kept")
	cmd.Flags().StringVar(&request.Token, "token", "", "only those of the token with this name")
	since := cmd.Flags().String("since", "", "only those of this last stretch of time, as in 12h or 7d")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		request.Function = cmp.Or(args...)
		if request.Last < 0 {
			return usagef("--last cannot be negative")
		}
		if *since != "" {
			span, err := parseSpan(*since)
			if err != nil {
				return usagef("--since: %v", err)
			}
			request.Within = durationpb.New(span)
			if !cmd.Flags().Changed("last") {
				request.Last = 0
			}
		}
		cluster, err := clusterClient()
		if err != nil {
			return err
		}
		log, err := cluster.Audit(cmd.Context(), request)
		if err != nil {
			return err
		}
		for _, node := range log.Unreachable {
			cmd.PrintErrf("warning: %s may have entries that have yet to reach etcd (%s)\n", node.Node, node.Error)
		}
		if err := printAudit(cmd, *asJSON, log); err != nil || log.CatalogError == "" {
			return err
		}
		return fmt.Errorf("only the entries that wait for etcd could be read: %s", log.CatalogError)
	}
	return cmd
}

func printAudit(cmd *cobra.Command, asJSON bool, log *apiv1.AuditResponse) error {
	if asJSON || len(log.Entries) == 0 {
		return printResult(cmd, asJSON, log, "No entry was found.")
	}
	table := newTable(cmd.OutOrStdout())
	fmt.Fprintln(table, "TIME\tTOKEN\tFROM\tACTION\tFUNCTION\tOUTCOME\tDETAILS")
	for _, e := range log.Entries {
		details := cmp.Or(e.Details, e.Reason)
		if e.Details != "" && e.Reason != "" {
			details += ": " + e.Reason
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			e.Time.AsTime().Local().Format(time.DateTime), e.Token, e.From, e.Action, e.Function, e.Outcome, details)
	}
	return table.Flush()
}
