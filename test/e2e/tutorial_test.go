package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// A step is a command of a document, and the lines shown under it.
type step struct {
	command string
	prints  []string
}

func consoleSteps(document string) (steps []step) {
	for _, block := range regexp.MustCompile("(?s)```console\n(.*?)\n```").FindAllStringSubmatch(document, -1) {
		for line := range strings.SplitSeq(block[1], "\n") {
			if command, ok := strings.CutPrefix(line, "$ "); ok {
				steps = append(steps, step{command: command})
			} else {
				steps[len(steps)-1].prints = append(steps[len(steps)-1].prints, line)
			}
		}
	}
	return steps
}

func TestTutorial(t *testing.T) {
	t.Parallel()
	needPostgres(t)
	sh, root := newShell(t), clustertest.Root(t)
	must(t, os.Chmod(sh.dir, 0o755)) // for PostgreSQL's own user
	document, err := os.ReadFile(filepath.Join(root, "docs/tutorial.md"))
	must(t, err)
	steps := consoleSteps(strings.ReplaceAll(string(document), "~/", sh.dir+"/"))
	if len(steps) < 10 {
		t.Fatalf("only %d commands were found", len(steps))
	}
	const separator = "=== next ==="
	script := "set -e -o pipefail; trap 'examples/boxoffice/database.sh delete' EXIT\n"
	for _, s := range steps {
		script += fmt.Sprintf("%s\necho %s\n", s.command, separator)
	}
	var stderr strings.Builder
	cmd := exec.Command("bash", "-c", script)
	cmd.Dir, cmd.Stderr = root, &stderr
	cmd.Env = append(sh.command().Env, "PATH="+filepath.Dir(clustertest.Binary(t))+":"+os.Getenv("PATH"), "BOXOFFICE_DATABASE="+filepath.Join(sh.dir, "db"))
	stdout, err := cmd.Output()
	outputs := strings.Split(string(stdout), separator+"\n")
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", steps[min(len(outputs), len(steps))-1].command, err, outputs[len(outputs)-1], &stderr)
	}
	for i, s := range steps {
		for _, line := range s.prints {
			pattern := regexp.MustCompile(` ?\\\.\\\.\\\. ?`).ReplaceAllString(regexp.QuoteMeta(line), ".*")
			if !regexp.MustCompile("(?m)^" + pattern + "$").MatchString(outputs[i]) {
				t.Errorf("%s did not print %q, but:\n%s", s.command, line, outputs[i])
			}
		}
	}
	sh.mustBeClean(nil)
}
