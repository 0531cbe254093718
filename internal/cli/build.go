package cli

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/artifact"
)

func buildCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "build FOLDER FILE",
		Short: "Build a Go function's module, to deploy where there is no Go",
		Long: `Build the Go package in FOLDER as a deploy would, and write the module to FILE.
Name that under module in the manifest. Unlike a module from plain go build, it has
a host name, a process id and random generators of its own in each clone.`,
		Example: "  forktree build hello hello/hello.wasm",
		Args:    cobra.ExactArgs(2),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		module, err := artifact.Build(cmd.Context(), manifest.Folder(args[0]), manifest.New("module"))
		if err != nil {
			return err
		}
		if err := os.WriteFile(args[1], module, 0o666); err != nil {
			return err
		}
		return printResult(cmd, *asJSON, map[string]string{"module": args[1]}, "Built %s.", args[1])
	}
	return cmd
}
