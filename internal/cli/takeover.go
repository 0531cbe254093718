package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// movePatience is the default wait for the nodes to follow a change of traffic.
	movePatience = 30 * time.Second
	movePoll     = 100 * time.Millisecond
	// silencePatience is how long a publish waits when only silent nodes are left. It can only warn of them.
	silencePatience = 5 * time.Second
)

func waitFlag(cmd *cobra.Command) *time.Duration {
	return cmd.Flags().Duration("wait", movePatience, "how long to wait for the nodes to follow, by default with time for replicas to start; 0 returns at once")
}

// patience is --wait, to which the default adds the time for replicas.
func patience(cmd *cobra.Command, wait, forReplicas time.Duration) time.Duration {
	if cmd.Flags().Changed("wait") {
		return wait
	}
	return wait + forReplicas
}

// lingers reports whether a revision still answers though it has no share of the traffic.
func lingers(r *apiv1.Revision) bool { return r.Percent == 0 && r.Instances > 0 }

// moved reports whether every node that could serve is known to follow the list.
func moved(list *apiv1.RevisionsResponse) bool {
	return list.CatalogError == "" && !slices.ContainsFunc(list.Revisions, lingers) && !slices.ContainsFunc(list.Laggards, (*apiv1.Laggard).GetMayServe)
}

// awaitMove asks until the nodes have followed a change, or the wait is over. It returns
// the last list that it got, and the error of its last attempt.
func awaitMove(ctx context.Context, list *apiv1.RevisionsResponse, wait time.Duration,
	ask func(context.Context) (*apiv1.RevisionsResponse, error),
) (_ *apiv1.RevisionsResponse, err error) {
	for deadline := time.Now().Add(wait); !moved(list) && time.Now().Before(deadline); {
		if !poll.Sleep(ctx, movePoll) {
			return list, ctx.Err()
		}
		var next *apiv1.RevisionsResponse
		if next, err = ask(ctx); err == nil {
			list = next
		}
	}
	return list, err
}

// awaitTakeover waits until the revisions that a publish replaced have no
// instance left, so that the author's next request meets the new code. The
// publish stands whatever happens here, so giving up is only a warning.
func awaitTakeover(cmd *cobra.Command, cluster *client.Client, published *apiv1.Function, steps *stepPrinter, wait time.Duration) {
	if wait <= 0 {
		return
	}
	fn := specOf(published)
	needsReplica := !fn.Cloned() && fn.Min > 0 && published.TrafficPercent == 100
	if !fn.Cloned() {
		wait = patience(cmd, wait, 2*fn.Start.Took)
	}
	if published.Revision > 1 {
		steps.print("taking over", 0, 0)
	} else if needsReplica {
		steps.print("starting the first replica", 0, 0)
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), wait)
	defer cancel()
	last, done := &apiv1.RevisionsResponse{Function: published.Name}, false
	for began := time.Now(); ctx.Err() == nil; poll.Sleep(ctx, movePoll) {
		list, err := cluster.Revisions(ctx, published.Name)
		if err != nil {
			continue
		}
		last = list
		working := slices.ContainsFunc(list.Laggards, func(l *apiv1.Laggard) bool { return !l.Silent })
		if working || !tookOver(list.Revisions, published.Revision) || needsReplica && awaitsInstance(list, published.Revision) {
			continue
		}
		done = published.Revision == 1 || !slices.ContainsFunc(list.Laggards, (*apiv1.Laggard).GetMayServe)
		if done || time.Since(began) > silencePatience {
			break
		}
	}
	steps.endLine()
	printLaggards(cmd, last)
	if needsReplica && awaitsInstance(last, published.Revision) {
		cmd.PrintErrf("No replica is ready after %v; `forktree status` says why.\n", wait.Round(time.Second))
	}
	if !done && published.Revision > 1 {
		cmd.PrintErrf("Older revisions may still answer%s.\n", where(last))
	}
}

// awaitsInstance reports whether a revision has all the traffic, and no instance for it.
func awaitsInstance(list *apiv1.RevisionsResponse, number int32) bool {
	return slices.ContainsFunc(list.Revisions, func(r *apiv1.Revision) bool {
		return r.Number == number && r.Percent == 100 && r.Instances == 0
	})
}

// where ends a sentence about the revisions that may still run.
func where(list *apiv1.RevisionsResponse) string {
	var nodes []string
	for _, laggard := range list.Laggards {
		if laggard.MayServe {
			nodes = append(nodes, laggard.Node)
		}
	}
	if len(nodes) == 0 {
		return fmt.Sprintf("; `forktree revisions %s` shows where", list.Function)
	}
	return " on " + strings.Join(nodes, ", ")
}

func printLaggards(cmd *cobra.Command, list *apiv1.RevisionsResponse) {
	for _, laggard := range list.Laggards {
		cmd.PrintErrf("%s.\n", laggard.Text)
	}
}

// tookOver is false for a list from a node that has not yet heard of the revision.
func tookOver(list []*apiv1.Revision, number int32) bool {
	heard := slices.ContainsFunc(list, func(r *apiv1.Revision) bool { return r.Number >= number })
	return heard && !slices.ContainsFunc(list, lingers)
}
