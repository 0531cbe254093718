package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

// maxRefreshInput is well below what the API takes.
const maxRefreshInput = 64 << 20

func snapshotCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "snapshot FUNCTION",
		Short: "Refresh a function's data, and publish the result",
		Long: `Run the function's refresh hook in a fresh copy of its warm
instance, and publish the result as a new revision. A node that holds the old
image is sent only what changed. If the hook fails, nothing is published.

A cloned server names that hook under refresh. A cloned Go function adds it with
sdk.OnRefresh, and must have no max_age. Any other function is started afresh from
the files that it was deployed with. Only one with no max_age takes input.`,
		Example: `  forktree snapshot checkout --input prices.txt
  echo "42 9900" | forktree snapshot checkout --input - --traffic 10`,
		Args: cobra.ExactArgs(1),
	}
	path := cmd.Flags().String("input", "", "a `FILE` to pass to the hook, or - for standard input")
	share := trafficFlag(cmd)
	wait := waitFlag(cmd)
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		request := &apiv1.RefreshRequest{Function: args[0]}
		if request.TrafficPercent, err = share(); err != nil {
			return err
		}
		cluster, err := clusterClient()
		if err != nil {
			return err
		}
		// The input may come slowly, and must not replace data that was given later.
		if cluster, err = cluster.Begin(cmd.Context()); err != nil {
			return err
		}
		if request.Input, err = readRefreshInput(cmd, *path); err != nil {
			return err
		}
		steps := newStepPrinter(cmd.ErrOrStderr())
		published, err := cluster.Refresh(cmd.Context(), request, steps.print)
		if steps.endLine(); err != nil {
			return fmt.Errorf("snapshot %s: %w", args[0], err)
		}
		took := time.Since(steps.began)
		awaitTakeover(cmd, cluster, published, steps, *wait)
		steps.endLine()
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), published)
		}
		patch := ""
		if published.PatchBytes > 0 {
			patch = fmt.Sprintf(", with a patch of %d kB", published.PatchBytes>>10)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Published %s as snapshot %s in %.1f s: %s on the wire%s, stored on %s.\n",
			published.Name, shortID(published.Snapshot), took.Seconds(),
			megabytes(published.WireBytes), patch, strings.Join(published.StoredOn, " and "))
		printShare(cmd, published, true)
		return nil
	}
	return cmd
}

func readRefreshInput(cmd *cobra.Command, path string) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	from := cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		from = file
	}
	input, err := io.ReadAll(io.LimitReader(from, maxRefreshInput+1))
	if len(input) > maxRefreshInput {
		return nil, fmt.Errorf("the input is over %s; have the hook fetch its data, or deploy instead", megabytes(maxRefreshInput))
	}
	return input, err
}
