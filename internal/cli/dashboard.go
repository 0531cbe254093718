package cli

import (
	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/control/api/client"
)

func dashboardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "dashboard",
		Short: "Print a link to the dashboard",
		Long: `Print a link to the dashboard. It works once, within ten minutes. The browser that
opens it may then look, and change nothing, until that node restarts.`,
		Example: `  xdg-open "$(forktree dashboard)"`,
		Args:    cobra.NoArgs,
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, cluster *client.Client, _ []string) error {
		link, err := cluster.DashboardLink(cmd.Context())
		if err != nil {
			return err
		}
		return printResult(cmd, *asJSON, map[string]string{"dashboard": link}, "%s", link)
	})
	return cmd
}
