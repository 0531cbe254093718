package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/sys/version"
)

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print the version", Example: "  forktree version --json", Args: cobra.NoArgs}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), map[string]string{"version": version.String(), "go": runtime.Version(), "arch": runtime.GOARCH})
		}
		_, err := fmt.Fprintf(cmd.OutOrStdout(), "forktree %s, built with %s for %s\n", version.String(), runtime.Version(), runtime.GOARCH)
		return err
	}
	return cmd
}
