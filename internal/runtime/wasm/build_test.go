package wasm_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestBuildFailsOnAGoWhoseSourceTheEditsDoNotFit(t *testing.T) {
	dir := t.TempDir()
	script, err := os.ReadFile("goprocess.sh")
	if err != nil {
		t.Fatal(err)
	}
	// It has the first of the two lines that are edited.
	for name, text := range map[string][]byte{"goprocess.sh": script, "proc.go": []byte("func goready(gp *g) {\n}\n")} {
		if err := os.WriteFile(filepath.Join(dir, name), text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	compile := exec.CommandContext(t.Context(), "/bin/sh", filepath.Join(dir, "goprocess.sh"), "true", filepath.Join(dir, "proc.go"))
	compile.Env = append(compile.Environ(), "TOOLEXEC_IMPORTPATH=runtime")
	if output, err := compile.CombinedOutput(); err == nil || !strings.Contains(string(output), "this Go's runtime/proc.go") {
		t.Errorf("got %v, and the output %q", err, output)
	}
}
