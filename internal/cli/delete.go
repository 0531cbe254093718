package cli

import (
	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/control/api/client"
)

func deleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete FUNCTION",
		Short: "End a function's instances, and remove it with all its revisions",
		Long: `Remove a function, its revisions, its schedule and its stored copies. Its secrets
stay. Requests that have begun are answered, and new ones get 404. The command
returns once no node that answers has an instance left.

A node that is cut off may go on serving it until that node hears from etcd. Till
then the node's share of the quota counts against any new function of that name.`,
		Example: "  forktree delete checkout",
		Args:    cobra.ExactArgs(1),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, cluster *client.Client, args []string) error {
		deleted, err := cluster.DeleteFunction(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		for _, rights := range deleted.Stranded {
			cmd.PrintErrf("warning: %s does not answer, and may run up to %s until it is back; if it is gone for good, run `forktree node remove %[1]s`\n",
				rights.Node, count(int(rights.Count), "instance"))
		}
		return printResult(cmd, *asJSON, deleted, "Deleted %s.", args[0])
	})
	return cmd
}
