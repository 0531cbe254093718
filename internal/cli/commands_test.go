package cli

import (
	"context"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestEveryCommandHasHelpExamplesAndJSON(t *testing.T) {
	var check func(cmd *cobra.Command)
	check = func(cmd *cobra.Command) {
		path := cmd.CommandPath()
		if cmd.Short == "" || !strings.Contains(cmd.Example, "forktree") {
			t.Errorf("%s lacks a summary or an example", path)
		}
		if cmd.Runnable() && cmd.Args == nil {
			t.Errorf("%s does not check its arguments", path)
		}
		if cmd.Runnable() && !cmd.HasSubCommands() && cmd.Flags().Lookup("json") == nil {
			t.Errorf("%s has no --json", path)
		}
		for _, child := range cmd.Commands() {
			check(child)
		}
	}
	check(Root())
}

// Each example's flags must exist, so that help cannot go stale.
func TestExamplesUseRealCommandsAndFlags(t *testing.T) {
	root := Root()
	var check func(cmd *cobra.Command)
	check = func(cmd *cobra.Command) {
		for line := range strings.Lines(cmd.Example) {
			for _, rest := range strings.Split(" "+line, " forktree ")[1:] {
				if end := strings.IndexAny(rest, "|&#)"); end >= 0 {
					rest = rest[:end]
				}
				named, words, err := root.Find(strings.Fields(rest))
				if err != nil {
					t.Errorf("%s: %v", cmd.CommandPath(), err)
					continue
				}
				for _, word := range words {
					flag, isFlag := strings.CutPrefix(word, "--")
					if flag, _, _ = strings.Cut(flag, "="); isFlag && flag != "" && named.Flags().Lookup(flag) == nil {
						t.Errorf("the help of %s uses %s --%s", cmd.CommandPath(), named.CommandPath(), flag)
					}
				}
			}
		}
		for _, child := range cmd.Commands() {
			check(child)
		}
	}
	check(root)
}

func TestInterruptedCommandSaysThatItMayHaveTakenEffect(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	root := Root()
	root.AddCommand(&cobra.Command{Use: "change", RunE: func(*cobra.Command, []string) error {
		interrupt()
		return ctx.Err()
	}})
	var said strings.Builder
	root.SetErr(&said)
	root.SetArgs([]string{"change"})
	if status := execute(ctx, root); status != exitInterrupted || !strings.Contains(said.String(), "may have been made") {
		t.Errorf("it exits with %d, and says %q", status, &said)
	}
}
