package labcli

import (
	"testing"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/lab/scenario"
)

func TestConcurrencyFlag(t *testing.T) {
	for flag, want := range map[string][2]int{
		"--seed=1":              {0, 8},
		"--concurrency=3":       {3, 3},
		"--concurrency=default": {scenario.AsShipped, 8},
		"--concurrency=0":       {},
		"--concurrency=many":    {},
	} {
		var flags trialFlags
		cmd := &cobra.Command{}
		flags.register(cmd)
		if err := cmd.ParseFlags([]string{flag}); err != nil {
			t.Fatal(err)
		}
		s := &scenario.Scenario{Functions: []scenario.Function{{}, {Concurrency: 8}}}
		var got [2]int
		if _, err := flags.apply(cmd, s); err == nil {
			got = [2]int{s.Functions[0].Concurrency, s.Functions[1].Concurrency}
		}
		if got != want {
			t.Errorf("%s gives %v, want %v", flag, got, want)
		}
	}
}
