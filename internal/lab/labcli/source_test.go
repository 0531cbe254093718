package labcli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/manifest"
)

func TestARunNeedsNoRepository(t *testing.T) {
	t.Chdir(t.TempDir())
	cmd := &cobra.Command{}
	cmd.SetErr(io.Discard)
	if s, err := loadScenario(cmd, "./scenarios/onsale-16.yaml"); err != nil || s.Fleet.NodeCount() != 16 {
		t.Errorf("got %+v, %v", s, err)
	}
	if _, err := loadScenario(cmd, "scenarios/none.yaml"); err == nil || !strings.Contains(err.Error(), "forktree examples") {
		t.Errorf("a scenario that is nowhere gives %v", err)
	}
	dir, release, err := findExamples()
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	if _, err := manifest.Load(filepath.Join(dir, "examples/checkout")); err != nil {
		t.Error(err)
	}
	if _, err := os.Stat(filepath.Join(dir, "go.mod")); err != nil {
		t.Error(err)
	}
}
