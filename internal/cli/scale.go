package cli

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

func scaleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "scale FUNCTION TOTAL",
		Short: "Ask for a total of ready instances",
		Long: `Ask for a total of ready instances, and hold it as a minimum for a while. The
newest request replaces earlier ones, so a total of 0 lets go. However short
the hold, it lasts until the request has ended. If an outage of etcd leaves it
unknown which of two requests came last, the larger total holds.

The command ends within 30 s, even if the node that took the request dies, and
fails if the total was not reached. Above the quota it fills the quota.

Instances of the function's min move to the nodes of --nodes only through a
spare right, so the request fails if min uses the whole quota, unless the total
runs on those nodes already, with an instance on each.`,
		Example: `  forktree scale checkout 12
  forktree scale checkout 12 --mode lazy --hold 1h
  forktree scale checkout 2 --nodes s0-n1,s1-n1`,
		Args: cobra.ExactArgs(2),
	}
	var request apiv1.ScaleRequest
	cmd.Flags().StringVar(&request.Mode, "mode", apiv1.ModeAuto, "how to fork to other nodes: auto, lazy or full")
	hold := cmd.Flags().Duration("hold", apiv1.DefaultHold, "how long the total stays a minimum")
	cmd.Flags().StringSliceVar(&request.Nodes, "nodes", nil, "put one instance on each of these nodes")
	cmd.Flags().StringVar(&request.Id, "id", "", "name the request; asking again under the same id gives the same result")
	asJSON := jsonFlag(cmd)

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		total, err := strconv.ParseInt(args[1], 10, 32)
		if err != nil {
			return usagef("the total must be a whole number, not %q", args[1])
		}
		request.Function, request.Instances, request.Hold = args[0], int32(total), durationpb.New(*hold)
		if err := request.Validate(); err != nil {
			return usageError{err}
		}
		cluster, err := clusterClient()
		if err != nil {
			return err
		}
		result, err := cluster.Scale(cmd.Context(), &request)
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(cmd.OutOrStdout(), result)
		} else {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), describeScaleOut(result))
		}
		if result.Outcome != apiv1.OutcomeReady {
			return fmt.Errorf("%s is %d short of %d: %s", result.Function, max(0, result.Wanted-result.Ready), result.Wanted, result.Reason)
		}
		if result.Reason != "" {
			return fmt.Errorf("%s is scaled, but %s", result.Function, result.Reason)
		}
		return err
	}
	return cmd
}

func describeScaleOut(result *apiv1.ScaleOut) string {
	if result.Wanted == 0 && result.Outcome == apiv1.OutcomeReady {
		return result.Function + ": no total is held any more; instances end as they fall idle."
	}
	beyond := ""
	if result.Ready > result.Wanted {
		beyond = fmt.Sprintf(", and %d more", result.Ready-result.Wanted)
	}
	return fmt.Sprintf("%s: %d of %s ready after %.2f s%s.",
		result.Function, min(result.Ready, result.Wanted), count(int(result.Wanted), "instance"), result.Took.AsDuration().Seconds(), beyond)
}
