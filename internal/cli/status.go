package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/sys/poll"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "List the nodes and functions, and what is wrong with them",
		Long: `List the nodes and functions, and estimate how many instances each function would have, and
how soon, if it needed its whole quota now. It also says what is left if all functions rise
together, or if a site is lost. The command fails if a node, etcd or one of
its voters does not answer, if a node is behind or still serves a replaced revision, or if a
function cannot start, or cannot have its min or its open windows. It also fails once a
scale request, every_site or a function's requests have gone short for about 25 s.`,
		Example: `  forktree status
  forktree status --json | jq -r '.unreachable[].node'`,
		Args: cobra.NoArgs,
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, cluster *client.Client, _ []string) error {
		status, err := settledStatus(cmd.Context(), cluster)
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(cmd.OutOrStdout(), status)
		} else {
			printNodes(cmd.OutOrStdout(), status)
			printFunctions(cmd.OutOrStdout(), status)
			printWaitingRooms(cmd.OutOrStdout(), status)
			printReadiness(cmd.OutOrStdout(), status)
			printTroubles(cmd.OutOrStdout(), status)
			printSplits(cmd.OutOrStdout(), status)
		}
		short := slices.ContainsFunc(status.Shortfalls, func(s *apiv1.Shortfall) bool { return !s.Future })
		if short || lags(status) || len(status.Unreachable) > 0 || status.CatalogError != "" {
			return Exit(exitFailed)
		}
		return err
	})
	return cmd
}

// settleWait is how long nodes get to follow a change that was made just now, and voters to end an election.
const settleWait = 3 * time.Second

func settledStatus(ctx context.Context, cluster *client.Client) (*apiv1.StatusResponse, error) {
	for began := time.Now(); ; {
		status, err := cluster.Status(ctx)
		if err != nil || !lags(status) || time.Since(began) > settleWait || !poll.Sleep(ctx, settleWait/10) {
			return status, err
		}
	}
}

// lags reports whether a node that answers is behind, or its voter is.
func lags(status *apiv1.StatusResponse) bool {
	return len(status.Laggards) > 0 || slices.ContainsFunc(status.VoterFaults, func(v *apiv1.VoterFault) bool { return !v.Removed })
}

func printNodes(w io.Writer, status *apiv1.StatusResponse) {
	answers := map[string]*apiv1.NodeStatusResponse{}
	for _, node := range status.Nodes {
		answers[node.Name] = node
	}
	table := newTable(w)
	defer table.Flush()
	fmt.Fprintln(table, "NODE\tSITE\tGATEWAY\tSTATE\tINSTANCES\tIMAGES\tSTANDBY\tDISK CACHE\tLINKS\tVERSION\tROLES")
	for _, member := range status.Members {
		fmt.Fprintf(table, "%s\t%s\t%s\t", member.Name, member.Site, member.GatewayUrl)
		node := answers[member.Name]
		if node == nil {
			state := "unreachable"
			if member.Fenced {
				state = "fenced"
			}
			fmt.Fprintf(table, "%s\t-\t-\t-\t-\t-\t-\t\n", state)
			continue
		}
		used, free := node.Depot.GetSlotsUsed(), node.Depot.GetSlotsFree()
		state := "up"
		if node.Draining {
			state = "draining"
		} else if node.Unconfirmed {
			state = "forwarding"
		}
		fmt.Fprintf(table, "%s\t%d/%d\t%d\t%d/%s\t%d/%s\t%d/%d\t%s\t%s\n", state, len(node.Instances), member.Room, len(node.Images),
			node.StandbyBytes>>20, megabytes(node.StandbyLimitBytes), node.CacheBytes>>20, megabytes(node.CacheLimitBytes),
			used, used+free, cmp.Or(node.Version, "0.2"), roles(node))
	}
}

func roles(node *apiv1.NodeStatusResponse) string {
	var roles []string
	if node.LeadsPlanners {
		roles = append(roles, "lead planner")
	} else if node.Planner == node.Name {
		roles = append(roles, "planner")
	}
	if node.LeadsEtcd {
		roles = append(roles, "etcd leader")
	}
	return strings.Join(roles, ", ")
}

func printFunctions(w io.Writer, status *apiv1.StatusResponse) {
	if len(status.Functions) == 0 {
		fmt.Fprintln(w, "\nNo function is deployed.")
		return
	}
	instances, inMemory, cached := map[string]int{}, map[string]int{}, map[string]int{}
	for _, node := range status.Nodes {
		for _, instance := range node.Instances {
			instances[instance.Function]++
		}
		for _, image := range node.Images {
			if image.Whole {
				inMemory[image.Snapshot]++
			}
		}
		for _, id := range node.Cached {
			cached[id]++
		}
	}
	table := newTable(w)
	defer table.Flush()
	fmt.Fprintln(table, "\nFUNCTION\tSNAPSHOT\tMEMORY\tINSTANCES\tCONCURRENCY\tQUOTA\tMIN\tPRIORITY\tIN MEMORY\tCACHED\tSTORED ON")
	for _, fn := range status.Functions {
		spec := specOf(fn)
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t", fn.Name, shortID(fn.Snapshot), megabytes(memoryOf(fn)), instances[fn.Name], spec.Lanes())
		for _, key := range manifest.SettableKeys {
			fmt.Fprint(table, describeSetting(spec, fn.Declared, key), "\t")
		}
		fmt.Fprintf(table, "%d\t%d\t%s\n", inMemory[fn.Snapshot], cached[fn.Snapshot], strings.Join(fn.StoredOn, ", "))
	}
}

// printWaitingRooms goes by the node that knows of the longest queue.
func printWaitingRooms(w io.Writer, status *apiv1.StatusResponse) {
	heading := "\nWaiting rooms:\n"
	for _, fn := range status.Functions {
		var room *apiv1.WaitingRoom
		for _, node := range status.Nodes {
			if heard := node.Functions[fn.Name].GetWaitingRoom(); room == nil || heard.GetWaiting() > room.Waiting {
				room = heard
			}
		}
		if room == nil {
			continue
		}
		fmt.Fprintf(w, "%s  %s: %d wait, %d are in, and %.0f a minute are admitted.", heading, fn.Name, room.Waiting, room.Active, 60*room.AdmittedPerSecond)
		if opens := specOf(fn).WaitingRoom.Opens; time.Now().Before(opens) {
			fmt.Fprintf(w, " It opens at %s.", opens.Local().Format(time.RFC3339))
		} else if room.WaitSeconds > 0 {
			fmt.Fprintf(w, " A newcomer waits about %v.", time.Duration(room.WaitSeconds)*time.Second)
		}
		fmt.Fprintln(w)
		heading = ""
	}
}

func printReadiness(w io.Writer, status *apiv1.StatusResponse) {
	if len(status.Readiness) > 0 {
		fmt.Fprintln(w, "\nInstances, if the sale opened now:")
	}
	for _, r := range status.Readiness {
		fmt.Fprintf(w, "  %s: %s\n", r.Function, r.Text)
		if r.LostSite != nil {
			fmt.Fprintf(w, "    %s\n", r.LostSite.Text)
		}
	}
}

func printTroubles(w io.Writer, status *apiv1.StatusResponse) {
	if status.CatalogError != "" {
		fmt.Fprintf(w, "\netcd does not answer: %s\nFunctions keep serving, but nothing can be deployed and no quota can move.\n", status.CatalogError)
	}
	if len(status.Unreachable)+len(status.Shortfalls)+len(status.Laggards)+len(status.VoterFaults) > 0 {
		fmt.Fprintln(w)
	}
	for _, shortfall := range status.Shortfalls {
		fmt.Fprintf(w, "%s.\n", shortfall.Text)
	}
	for _, node := range status.Unreachable {
		fmt.Fprintf(w, "%s does not answer: %s\n", node.Node, node.Error)
	}
	for _, laggard := range status.Laggards {
		fmt.Fprintf(w, "%s.\n", laggard.Text)
	}
	for _, voter := range status.VoterFaults {
		fmt.Fprintf(w, "%s.\n", voter.Text)
	}
	for _, node := range status.Nodes {
		if node.Unconfirmed {
			fmt.Fprintf(w, "%s started without etcd, and only forwards requests until it reaches it.\n", node.Name)
		} else if node.WithoutEtcd && status.CatalogError == "" {
			fmt.Fprintf(w, "%s does not reach etcd, so no quota moves to or from it. If the voters have new addresses, restart it with those.\n", node.Name)
		}
		if reason := node.Depot.GetLazyUnsupported(); reason != "" {
			fmt.Fprintf(w, "%s makes only full forks: %s\n", node.Name, reason)
		}
	}
	for _, fn := range status.Functions {
		if lowering := describeLowering(fn); lowering != "" {
			fmt.Fprintf(w, "%s: %s.\n", fn.Name, lowering)
		}
	}
	for _, rights := range status.Stranded {
		fmt.Fprintf(w, "%s strands %d of %s's quota, until it restarts or you run `forktree node remove %[1]s`.\n", rights.Node, rights.Count, rights.Function)
	}
}
