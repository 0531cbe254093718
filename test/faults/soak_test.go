package faults_test

import (
	"os/exec"
	"testing"

	"github.com/forktree/forktree/internal/clustertest"
	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/testenv"
)

// The long soak is the same command with --for 30m.
func TestShortSoak(t *testing.T) {
	testenv.Need(t, database.Installed(), database.Needs)
	soak := exec.CommandContext(t.Context(), clustertest.Binary(t), "soak", "--seed=3", "--for=45s", "--rps=300", "--out="+t.TempDir())
	if out, err := soak.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
