package panics

import (
	"bytes"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestARecoveredPanicFailsTheTestThatMeetsIt(t *testing.T) {
	const variable = "FORKTREE_TEST_MEETS_A_PANIC"
	if os.Getenv(variable) != "" {
		Report(nil, "a test", "a bug")
		return
	}
	cmd := exec.Command(os.Args[0], "-test.run="+t.Name())
	cmd.Env = append(os.Environ(), variable+"=1")
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "a bug") {
		t.Errorf("the test ended with %v: %s", err, out)
	}
}

func TestARecoveredPanicIsFoundInTheLog(t *testing.T) {
	var text bytes.Buffer
	log := slog.New(slog.NewTextHandler(&text, nil))
	Report(log, "a test", ErrOnPurpose)
	log.Info("http: panic serving 127.0.0.1:1: the node's")
	log.Info("http: panic serving 127.0.0.1:1: a function's", "instance", "n-1")
	if found := InLog(text.String()); len(found) != 2 {
		t.Errorf("found %q", found)
	}
}
