package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// release is the newest released version in CHANGELOG.md. It is written here because the
// toolchain knows no version in a source archive, or in a clone without tags.
const release = "0.2.0"

func version() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return release
	}
	return versionOf(info.Settings)
}

// versionOf adds the commit to the release, if the build recorded one, as
// semantic versioning's build metadata.
func versionOf(build []debug.BuildSetting) string {
	var commit, dirty string
	for _, setting := range build {
		switch {
		case setting.Key == "vcs.revision":
			commit = setting.Value
		case setting.Key == "vcs.modified" && setting.Value == "true":
			dirty = ".dirty"
		}
	}
	if commit == "" {
		return release
	}
	return fmt.Sprintf("%s+%.7s%s", release, commit, dirty)
}

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print the version", Example: "  forktree version --json", Args: cobra.NoArgs}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), map[string]string{"version": version(), "go": runtime.Version(), "arch": runtime.GOARCH})
		}
		_, err := fmt.Fprintf(cmd.OutOrStdout(), "forktree %s, built with %s for %s\n", version(), runtime.Version(), runtime.GOARCH)
		return err
	}
	return cmd
}
