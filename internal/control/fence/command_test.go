package fence

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/plan/fencing"
)

func TestOnlyACommandThatSucceedsCounts(t *testing.T) {
	script := func(text string) string {
		path := filepath.Join(t.TempDir(), "command")
		if err := os.WriteFile(path, []byte("#!/bin/sh\n"+text), 0o700); err != nil {
			t.Fatal(err)
		}
		return path
	}
	commands := Commands{PowerOff: script(`[ "$*" = "edge7 oslo 10.0.0.7" ]`), Confirm: script(`yes | head -c 100000; echo "$1 has power"; exit 1`)}
	victim := catalog.Member{Name: "edge7", Site: "oslo", PeerAddr: "10.0.0.7:7702"}
	if err := commands.run(t.Context(), fencing.PowerOff, victim); err != nil {
		t.Error(err)
	}
	if err := commands.run(t.Context(), fencing.Confirm, victim); err == nil || !strings.HasSuffix(err.Error(), "edge7 has power") || len(err.Error()) > 2*outputKept {
		t.Errorf("a command that fails gives %v", err)
	}
	if commands.Check() != nil || (Commands{Confirm: commands.Confirm + " --flag"}).Check() == nil {
		t.Error("Check does not tell a program from a command line")
	}
}
