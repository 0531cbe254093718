package cli

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/api/apiv1"
	"github.com/forktree/forktree/internal/api/client"
	"github.com/forktree/forktree/internal/poll"
)

const (
	// movePatience is the default wait for the nodes to follow a change of traffic.
	movePatience = 30 * time.Second
	movePoll     = 100 * time.Millisecond
)

func waitFlag(cmd *cobra.Command) *time.Duration {
	return cmd.Flags().Duration("wait", movePatience, "how long to wait for the nodes to follow; 0 returns at once")
}

// lingers reports whether a revision still answers though it has no share of the traffic.
func lingers(r *apiv1.Revision) bool { return r.Percent == 0 && r.Instances > 0 }

// awaitTakeover waits until the revisions that a publish replaced have no
// instance left, so that the author's next request meets the new code. The
// publish stands whatever happens here, so giving up is only a warning.
func awaitTakeover(cmd *cobra.Command, cluster *client.Client, published *apiv1.Function, steps *stepPrinter, wait time.Duration) {
	if wait <= 0 || published.Revision == 1 {
		return
	}
	steps.print("taking over", 0, 0)
	ctx, cancel := context.WithTimeout(cmd.Context(), wait)
	defer cancel()
	for ctx.Err() == nil {
		if list, err := cluster.Revisions(ctx, published.Name); err == nil && tookOver(list.Revisions, published.Revision) {
			return
		}
		poll.Sleep(ctx, movePoll)
	}
	steps.endLine()
	cmd.PrintErrf("Older revisions may still answer; `forktree tree %s` shows where they run.\n", published.Name)
}

// tookOver is false for a list from a node that has not yet heard of the revision.
func tookOver(list []*apiv1.Revision, number int32) bool {
	heard := slices.ContainsFunc(list, func(r *apiv1.Revision) bool { return r.Number >= number })
	return heard && !slices.ContainsFunc(list, lingers)
}
