package reseed

import (
	"os/exec"
	"testing"
)

func TestBuiltAgentsAreThoseOfTheirSources(t *testing.T) {
	check := exec.Command("sha256sum", "--check", "--quiet", "built/SHA256SUMS")
	check.Dir = "agents"
	if output, err := check.CombinedOutput(); err != nil {
		t.Errorf("%v: %srun make generate-agents", err, output)
	}
}
