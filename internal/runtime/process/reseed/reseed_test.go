package reseed

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestBuiltAgentsAreThoseOfTheirSources(t *testing.T) {
	check := exec.Command("sha256sum", "--check", "--quiet", "built/SHA256SUMS")
	check.Dir = "agents"
	if output, err := check.CombinedOutput(); err != nil {
		t.Errorf("%v: %srun make generate-agents", err, output)
	}
}

func TestNodeAgentLeavesResultsAndErrorsAsTheyWere(t *testing.T) {
	testenv.Tool(t, "node")
	root, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	if err := Install(root, map[string]string{}); err != nil {
		t.Fatal(err)
	}
	run := func(flags ...string) string {
		output, err := exec.Command("node", append(flags, "testdata/calls.cjs")...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return string(output)
	}
	if with, without := run("--require", filepath.Join(root.Name(), Dir, "node.cjs")), run(); with != without {
		t.Errorf("with the agent:\n%s\nwithout it:\n%s", with, without)
	}
}
