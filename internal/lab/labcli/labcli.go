// Package labcli holds the commands that measure forktree: bench, soak, sim,
// fleet, demo, and the hidden ones that a run starts as its nodes and its load generator.
package labcli

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/cli"
	"github.com/forktree/forktree/internal/lab/labnode"
	"github.com/forktree/forktree/internal/lab/load"
)

// Root returns the forktree-lab program.
func Root() *cobra.Command {
	root := cli.NewProgram("forktree-lab", "Measure forktree, and check its promises under faults")
	lab := &cobra.Command{Use: "lab", Short: "Processes that a bench run starts", Hidden: true}
	lab.AddCommand(nodeCommand(), loadCommand(), costsCommand())
	root.AddCommand(
		withJSON(benchCommand(), "the report"), withJSON(soakCommand(), "the verdict"), withJSON(simCommand(), "the report"),
		fleetCommand(), withJSON(demoCommand(), "both reports"), lab,
	)
	return root
}

func nodeCommand() *cobra.Command {
	var settings labnode.Settings
	cmd := cli.NodeCommand(settings.Apply)
	cmd.Short = "Run a node with a rival's policy, fault hooks or a planted bug"
	cmd.Flags().Var(&settings, labnode.FlagName, "the lab's settings")
	return cmd
}

func loadCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "load",
		Short: "Offer the load of the job on standard input",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return load.Main(cmd.Context(), os.Stdin, os.Stdout) },
	}
}
