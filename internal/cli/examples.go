package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree"
)

func examplesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "examples FOLDER",
		Short: "Write the example functions and scenarios into a new folder",
		Long: `Write examples/ and scenarios/ into FOLDER, with the SDK that they need. Commands
that the documents give for the top of the repository then work in FOLDER.`,
		Example: "  forktree examples tour && cd tour && forktree deploy examples/checkout",
		Args:    cobra.ExactArgs(1),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir := args[0]
		if entries, err := os.ReadDir(dir); len(entries) > 0 {
			return fmt.Errorf("%s is not empty; name another folder", dir)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := forktree.WriteExamples(dir); err != nil {
			return err
		}
		return printResult(cmd, *asJSON, map[string]string{"folder": dir},
			"Wrote the examples. Next:\n  cd %s\n  forktree deploy examples/checkout", dir)
	}
	return cmd
}

// firstDeploy returns a command that works in the present folder.
func firstDeploy() string {
	if _, err := os.Stat("examples/checkout"); err == nil {
		return "forktree deploy examples/checkout"
	}
	return "forktree new hello && forktree deploy hello"
}
