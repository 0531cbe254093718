package faults_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// The long soak is the same command with --for 30m.
func TestShortSoak(t *testing.T) {
	soak(t, "--standby=evicted", "--fencing=false", "--calls=false", "--troubles=false")
}

func TestShortSoakWithFencing(t *testing.T) {
	soak(t, "--standby=evicted", "--fencing", "--calls=false", "--troubles=false")
}

func TestShortSoakWithFencingAndStandby(t *testing.T) { soak(t, "--calls=false", "--troubles=false") }

// The defaults are fencing, standby, calls and troubles together.
func TestShortSoakWithItsDefaults(t *testing.T) { soak(t) }

func TestShortSoakWithStandby(t *testing.T) {
	events, err := os.ReadFile(filepath.Join(soak(t, "--standby=on", "--fencing=false", "--calls=false", "--troubles=false"), "events.jsonl"))
	if n := bytes.Count(events, []byte("overwritten by snapshot")); n == 0 {
		t.Errorf("no image was overwritten (%v)", err)
	} else {
		t.Logf("%d images were overwritten", n)
	}
}

func soak(t *testing.T, flags ...string) (out string) {
	testenv.Need(t, database.Installed(), database.Needs)
	out = t.ArtifactDir()
	soak := exec.CommandContext(t.Context(), clustertest.LabBinary(t), append([]string{"soak", "--seed=3", "--for=45s", "--rps=300", "--out=" + out}, flags...)...)
	if said, err := soak.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	return out
}
