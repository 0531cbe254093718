package cli

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/cli/scaffold"
	"github.com/forktree/forktree/internal/manifest"
)

func newCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "new FOLDER",
		Short: "Start a function that is ready to deploy",
		Long: `Write a small function, and its manifest, into FOLDER. One in Go also gets a test and its
own copy of the SDK, in ` + scaffold.SDKDir + `, so it builds with no network.`,
		Example: `  forktree new hello && forktree deploy hello
  forktree new --language node shop
  forktree new --update-sdk hello`,
		Args: cobra.ExactArgs(1),
	}
	name := cmd.Flags().String("name", "", "the function's name (default: the folder's)")
	languages := strings.Join(scaffold.Languages, ", ")
	language := cmd.Flags().String("language", scaffold.Languages[0], "one of "+languages)
	// This gives a project the SDK's fixes. It is off because it overwrites that project's copy. Use it after an upgrade.
	// Nothing was measured; see journal/bugs/bug-g18-earlier-sdk.md.
	update := cmd.Flags().Bool("update-sdk", false, "only replace an existing project's SDK with this program's")
	cmd.MarkFlagsMutuallyExclusive("name", "update-sdk")
	cmd.MarkFlagsMutuallyExclusive("language", "update-sdk")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir, err := filepath.Abs(args[0])
		if err != nil {
			return err
		}
		if *update {
			dir = manifest.Folder(dir)
			if err := scaffold.UpdateSDK(dir); err != nil {
				return err
			}
			return printResult(cmd, *asJSON, map[string]string{"folder": dir}, "Updated the SDK in %s.", args[0])
		}
		function := cmp.Or(*name, filepath.Base(dir))
		if err := manifest.New(function).Validate(); err != nil {
			return usagef("%w; give one with --name", err)
		}
		if !slices.Contains(scaffold.Languages, *language) {
			return usagef("--language %q is unknown; use one of %s", *language, languages)
		}
		if err := scaffold.Create(dir, function, *language); err != nil {
			return err
		}
		return printResult(cmd, *asJSON, map[string]string{"folder": dir, "name": function},
			"Created %s. Next:\n  forktree deploy %[1]s\n  forktree invoke %s", args[0], function)
	}
	return cmd
}

func schemaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "schema",
		Short:   "Print the JSON Schema of " + manifest.FileName + ", for editors and linters",
		Example: "  forktree schema > forktree.schema.json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := cmd.OutOrStdout().Write(manifest.Schema)
			return err
		},
	}
	jsonFlag(cmd) // it is JSON either way
	return cmd
}
