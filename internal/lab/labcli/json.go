package labcli

import (
	"encoding/json"
	"io"

	"github.com/spf13/cobra"
)

// withJSON gives a command the --json flag that printIfJSON and forPeople obey.
func withJSON(cmd *cobra.Command, result string) *cobra.Command {
	// JSON is for scripts, and is off because people read text more easily. It has no measurement or journal page.
	cmd.Flags().Bool("json", false, "print "+result+" as JSON, and all else to standard error")
	return cmd
}

func wantsJSON(cmd *cobra.Command) bool {
	wanted, _ := cmd.Flags().GetBool("json")
	return wanted
}

func printIfJSON(cmd *cobra.Command, result any) error {
	if !wantsJSON(cmd) {
		return nil
	}
	return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
}

// forPeople is where text goes, so that with --json standard output holds nothing else.
func forPeople(cmd *cobra.Command) io.Writer {
	if wantsJSON(cmd) {
		return cmd.ErrOrStderr()
	}
	return cmd.OutOrStdout()
}
