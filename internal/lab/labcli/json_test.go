package labcli

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/lab/fleet"
)

func TestEveryCommandHasJSON(t *testing.T) {
	var check func([]*cobra.Command)
	check = func(commands []*cobra.Command) {
		for _, cmd := range commands {
			if cmd.Hidden {
				continue
			}
			if cmd.Runnable() && cmd.Flags().Lookup("json") == nil {
				t.Errorf("%s has no --json", cmd.CommandPath())
			}
			check(cmd.Commands())
		}
	}
	check(Root().Commands())
}

func TestJSONIsAloneOnStandardOutput(t *testing.T) {
	path := filepath.Join(t.TempDir(), "probe.json.gz")
	if err := fleet.WriteFile(path, fleet.Probe{Near: fleet.Path{Mbit: 1000}, TouchedFillMB: 600}); err != nil {
		t.Fatal(err)
	}
	var stdout, stderr bytes.Buffer
	cmd := fleetCommand()
	cmd.SetArgs([]string{"floor", path, "--wire-mb=500", "--json"})
	cmd.SetOut(&stdout)
	cmd.SetErr(&stderr)
	if err := cmd.Execute(); err != nil {
		t.Fatal(err)
	}
	var floor map[string]any
	if err := json.Unmarshal(stdout.Bytes(), &floor); err != nil || floor["floor_s"] != 4.0 || floor["fresh_fill_s"] != nil {
		t.Errorf("standard output is %s (%v)", &stdout, err)
	}
	if !strings.Contains(stderr.String(), "floor_s=4.00") {
		t.Errorf("standard error is %s", &stderr)
	}
}
